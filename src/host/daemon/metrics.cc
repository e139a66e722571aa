#include "host/daemon/metrics.h"

#include <fmt/format.h>

#include "host/daemon/names.h"

namespace baton::host {
namespace {

prometheus::Family<prometheus::Counter>& counters(prometheus::Registry& registry, const std::string& name,
                                                  const std::string& help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
}

prometheus::Histogram& pause_histogram(prometheus::Registry& registry) {
  return prometheus::BuildHistogram()
      .Name("baton_host_pause_seconds")
      .Help("The last pause of each attempt that left this host, as the source saw it.")
      .Register(registry)
      .Add({}, prometheus::Histogram::BucketBoundaries{0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.3, 1});
}

}  // namespace

Metrics::Metrics(const std::string& address)
    : attempts_(
          prometheus::BuildGauge().Name("baton_host_attempts").Help("Attempts under way here.").Register(*registry_)),
      events_(
          counters(*registry_, "baton_host_events_total", "Things that the agent thought worth a line in its log.")),
      requests_(counters(*registry_, "baton_host_requests_total", "Requests for an acknowledgment.").Add({})),
      acks_(counters(*registry_, "baton_host_acks_total", "Acknowledgments received. A stale one is ignored.")),
      sent_bytes_(counters(*registry_, "baton_host_sent_bytes_total", "State sent by attempts that are over.").Add({})),
      peers_refused_(counters(*registry_, "baton_host_peers_refused_total", "Connections turned away.").Add({})),
      pauses_(pause_histogram(*registry_)) {
  // A series that is there from the start shows its first change as one.
  for (const char* answer : {"fresh", "stale"}) acks_.Add({{"answer", answer}});
  for (const Role role : {Role::kSource, Role::kDestination}) {
    for (int phase = v1::Phase_MIN; phase <= v1::Phase_MAX; ++phase) attempts_in(role, static_cast<v1::Phase>(phase));
  }
  if (address.empty()) return;
  try {
    exposer_.emplace(address, /*num_threads=*/1).RegisterCollectable(registry_);
  } catch (const std::exception&) {
    throw std::runtime_error(fmt::format("cannot serve metrics on {}; give --metrics a free IP:PORT", address));
  }
}

void Metrics::on_phase(const Subject& subject, v1::Phase phase) {
  leave_phase(subject);
  prometheus::Gauge& gauge = attempts_in(subject.role, phase);
  gauge.Increment();
  counted_in_[{subject.vm, subject.attempt}] = &gauge;
}

void Metrics::on_request(const Subject& /*subject*/, uint32_t /*device*/, uint64_t /*request*/) {
  requests_.Increment();
}

void Metrics::on_ack(const Subject& /*subject*/, uint32_t /*device*/, uint64_t /*request*/, bool accepted) {
  acks_.Add({{"answer", accepted ? "fresh" : "stale"}}).Increment();
}

void Metrics::on_attempt_over(const Subject& subject, const v1::Tally& tally) {
  leave_phase(subject);
  sent_bytes_.Increment(Bytes{tally.sent_bytes()}.real());
  if (tally.pause_us() > 0) pauses_.Observe(to_seconds(from_us(tally.pause_us())));
}

void Metrics::on_note(const Subject& /*subject*/, std::string_view event, std::string_view /*detail*/) {
  events_.Add({{"event", std::string{event}}}).Increment();
}

prometheus::Gauge& Metrics::attempts_in(Role role, v1::Phase phase) {
  return attempts_.Add({{"role", std::string{name_of(role)}}, {"phase", std::string{name_of(phase)}}});
}

void Metrics::leave_phase(const Subject& subject) {
  if (const auto entry = counted_in_.extract({subject.vm, subject.attempt})) entry.mapped()->Decrement();
}

}  // namespace baton::host
