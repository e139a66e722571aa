// Finds the host and the rack that need longest, and then looks for what holds them back: first among the things that
// operators have set or declared, and only then by inference.
#include "control/drain_forecast.h"

#include <fmt/core.h>

#include "base/bit_rate.h"
#include "control/allocator.h"

namespace baton::control {
namespace {

using v1::Bottleneck;

// A cap or a capacity accounts for a rate that reaches this share of it. Probes and handovers leave gaps.
constexpr double kNearlyFull = 0.8;
// Times that differ by less than this factor are taken to be the same, since shares are never exact.
constexpr double kClearlyLonger = 1.1;
// A host that shares an uplink has been seen to need up to this much longer than its rack, at its present rate.
constexpr double kFarLonger = 1.3;
// A rate beside tenants' TCP stays within this factor of its mean.
constexpr double kWidestSwing = 1.25;
// With this many sources for each destination, it is the destinations that they compete for.
constexpr size_t kSendersInACrowd = 2;

Rate within(Rate rate, Rate cap) {
  return cap.known() ? std::min(rate, payload_of(cap)) : rate;
}

bool fills(Rate sent, Rate on_the_wire) {
  return on_the_wire.known() && sent.bytes_per_s >= kNearlyFull * payload_of(on_the_wire).bytes_per_s;
}

bool reaches(size_t count, size_t limit) {
  return limit > 0 && count >= limit;
}

struct Place {
  std::string host;
  std::string rack;
};

Bottleneck named(Bottleneck::Kind kind, const Place& place, Rate sent, const std::string& what) {
  const Rate on_the_wire{sent.bytes_per_s / payload_of(Rate{1}).bytes_per_s};
  Bottleneck bottleneck;
  bottleneck.set_kind(kind);
  bottleneck.set_host(place.host);
  bottleneck.set_rack(place.rack);
  bottleneck.set_bytes_per_s(on_the_wire.in(1s).count());
  bottleneck.set_description(fmt::format("{}; migrations get {}", what, format_rough_bit_rate(on_the_wire)));
  return bottleneck;
}

Bottleneck inferred(Bottleneck::Kind kind, const Place& place, Rate sent, const std::string& what) {
  Bottleneck bottleneck = named(kind, place, sent, "probably " + what);
  bottleneck.set_inferred(true);
  return bottleneck;
}

}  // namespace

DrainForecast::DrainForecast(const Context& context, const Reports& reports, const Drain& drain)
    : context_(context),
      reports_(reports),
      drain_(drain),
      began_(context.now() - context.clock.since(drain.record.created().cluster_ms())) {}

void DrainForecast::Group::add(const Group& host) {
  work.left += host.work.left;
  work.moving += host.work.moving;
  work.queued += host.work.queued;
  sent.bytes_per_s += host.sent.bytes_per_s;
  sent_while_idle.bytes_per_s += host.sent_while_idle.bytes_per_s;
  sent_while_waiting_for_destinations.bytes_per_s += host.sent_while_waiting_for_destinations.bytes_per_s;
  sent_while_competing.bytes_per_s += host.sent_while_competing.bytes_per_s;
  usually_sent.bytes_per_s += host.usually_sent.bytes_per_s;
  possible = std::max(possible, host.possible);
  hosts_with_work += host.hosts_with_work;
  senders += host.senders;
  longest_load = std::max(longest_load, host.longest_load);
}

// The longer mean is the steadier, unless something has changed.
Rate DrainForecast::Group::expected() const {
  const auto [lower, higher] = std::minmax(sent, usually_sent);
  return higher.bytes_per_s > kWidestSwing * lower.bytes_per_s ? sent : usually_sent;
}

double DrainForecast::Group::seconds() const {
  return possible.known() ? work.left.real() / possible.bytes_per_s : 0;
}

void DrainForecast::add_host(const Host& host, const Work& work) {
  const SendRates::Recent recent = reports_.present_rates().of(host.name, context_.now(), began_);
  const SendRates::Recent usual = reports_.usual_rates().of(host.name, context_.now(), began_);
  if (work.left.none() && !recent.mean.known()) return;
  const cluster::Backlog& backlog = reports_.of_host(host.name).backlog;
  const Rate possible = recent.peak.known() ? recent.peak : reports_.link_rate(host.name);
  const Group group{.work = work,
                    .sent = recent.mean,
                    .sent_while_idle = recent.idle ? recent.mean : Rate{},
                    .sent_while_waiting_for_destinations = usual.waits_for_destinations ? recent.mean : Rate{},
                    .sent_while_competing = usual.competing ? recent.mean : Rate{},
                    .usually_sent = usual.mean,
                    .possible = possible,
                    .hosts_with_work = work.left.none() ? 0U : 1U,
                    .senders = work.moving > 0 ? 1U : 0U,
                    .longest_load = from_ms(backlog.longest_load_ms())};
  racks_[host.spec().rack()].add(group);
  all_.add(group);
  hosts_.emplace_back(&host, group);
  best_peak_ = std::max(best_peak_, recent.peak);
  const bool idle = reports_.of_host(host.name).traffic.limit() == cluster::Traffic::IDLE;
  if (idle && backlog.attempts() > 0 && backlog.unsent_attempts() == 0) {
    longest_last_load_ = std::max(longest_last_load_, group.longest_load);
  }
}

void DrainForecast::add_progress(Bytes done, Bytes sent) {
  done_ += done;
  sent_ += sent;
}

bool DrainForecast::is_at_its_limit_of_migrations() const {
  return all_.work.queued > 0 && (reaches(all_.work.moving, drain_.stored().limits().parallel()) ||
                                  reaches(context_.fleet.running_migrations(), context_.options.fleet_limit));
}

bool DrainForecast::destinations_are_crowded() const {
  return !destinations_.empty() && all_.senders >= kSendersInACrowd * destinations_.size();
}

// A host that is slower than the others either has a slower link or is losing to them, and then it will catch up. Its
// link is blamed only if its rate is steady, and shares, which make a rack's hosts finish together, do not explain it.
Rate DrainForecast::possible_rate(const Host& host, const Group& group) const {
  const bool steady = group.sent.bytes_per_s >= kNearlyFull * group.possible.bytes_per_s;
  const Group& rack = racks_.at(host.spec().rack());
  const bool far_behind = group.seconds() > kFarLonger * to_seconds(rack.expected().time_for(rack.work.left));
  Rate rate = steady && far_behind ? group.possible : std::max(group.possible, best_peak_);
  if (destinations_are_crowded()) {
    // No source has yet shown what it can do. Its link is taken to be like a destination's.
    const Rate of_a_destination{all_.expected().bytes_per_s / static_cast<double>(destinations_.size())};
    rate = std::max({rate, best_peak_, of_a_destination});
  }
  return within(rate, context_.fleet.host_cap(host));
}

DrainForecast::Slowest DrainForecast::find_slowest() const {
  Slowest slowest{.of_drain = all_};
  for (auto [host, group] : hosts_) {
    group.possible = possible_rate(*host, group);
    if (slowest.host && group.seconds() <= slowest.of_host.seconds()) continue;
    slowest.host = host;
    slowest.of_host = group;
  }
  // Racks then take turns, and what one has lately sent says little about what it could.
  const bool take_turns = is_at_its_limit_of_migrations() || destinations_are_crowded();
  slowest.of_drain.possible = within(std::max(all_.possible, all_.expected()), Fleet::drain_cap(drain_));
  for (auto [name, rack] : racks_) {
    rack.possible = std::max({rack.possible, rack.expected(), take_turns ? all_.expected() : Rate{}});
    rack.possible = within(rack.possible, context_.fleet.rack_cap(name));
    if (!slowest.rack.empty() && rack.seconds() <= slowest.of_rack.seconds()) continue;
    slowest.rack = name;
    slowest.of_rack = rack;
  }
  return slowest;
}

std::optional<Bottleneck> DrainForecast::operators_limit(const Slowest& slowest) const {
  const auto& [host, of_host, rack, of_rack, of_drain] = slowest;
  if (const Rate cap = Fleet::drain_cap(drain_); fills(of_drain.sent, cap)) {
    return named(Bottleneck::DRAIN_CAP, {}, of_drain.sent, "the drain's cap of " + format_bit_rate(cap));
  }
  const bool host_is_slower = of_host.seconds() > kClearlyLonger * of_rack.seconds();
  if (const Rate cap = context_.fleet.rack_cap(rack); fills(of_rack.sent, cap) && !host_is_slower) {
    return named(Bottleneck::RACK_CAP, {.rack = rack}, of_rack.sent,
                 fmt::format("the cap of {} on rack {}", format_bit_rate(cap), rack));
  }
  const bool rack_is_slower = of_rack.seconds() > kClearlyLonger * of_host.seconds();
  if (const Rate cap = context_.fleet.host_cap(*host); fills(of_host.sent, cap) && !rack_is_slower) {
    return named(Bottleneck::HOST_CAP, {.host = host->name}, of_host.sent,
                 fmt::format("the cap of {} on host {}", format_bit_rate(cap), host->name));
  }

  // A limit on migrations matters only while it leaves links with nothing to carry.
  const v1::DrainLimits& limits = drain_.stored().limits();
  const auto starves_links = [](const Group& group) {
    return group.work.queued > 0 && (group.senders < group.hosts_with_work || group.mostly(group.sent_while_idle));
  };
  if (is_at_its_limit_of_migrations() && starves_links(of_drain)) {
    const bool own = reaches(of_drain.work.moving, limits.parallel());
    return named(Bottleneck::MIGRATION_LIMIT, {}, of_drain.sent,
                 fmt::format("the {} limit on migrations at once, which is {}", own ? "drain's" : "fleet's",
                             own ? limits.parallel() : context_.options.fleet_limit));
  }
  if (reaches(of_rack.work.moving, limits.per_rack()) && starves_links(of_rack)) {
    return named(Bottleneck::MIGRATION_LIMIT, {.rack = rack}, of_rack.sent,
                 fmt::format("the limit on migrations at once from rack {}, which is {}", rack, limits.per_rack()));
  }
  if (reaches(of_host.work.moving, limits.per_host()) && starves_links(of_host)) {
    return named(
        Bottleneck::MIGRATION_LIMIT, {.host = host->name}, of_host.sent,
        fmt::format("the limit on migrations at once from host {}, which is {}", host->name, limits.per_host()));
  }
  return std::nullopt;
}

std::optional<Bottleneck> DrainForecast::declared_capacity(const Slowest& slowest) const {
  const auto& [host, of_host, rack, of_rack, of_drain] = slowest;
  // A rate far above a declared capacity shows that the declaration is wrong.
  const auto explains = [](Rate capacity, Rate sent) {
    return fills(sent, capacity) && kNearlyFull * sent.bytes_per_s <= capacity.bytes_per_s;
  };
  const bool host_is_slower = of_host.seconds() > kClearlyLonger * of_rack.seconds();
  const Rate link = context_.fleet.link_capacity(*host);
  const bool link_is_full = explains(link, of_host.sent);
  const Rate uplink = context_.fleet.uplink_capacity(rack);
  if (explains(uplink, of_rack.sent) && !(host_is_slower && link_is_full)) {
    return named(Bottleneck::RACK_UPLINK, {.rack = rack}, of_rack.sent,
                 fmt::format("the {} uplink of rack {}", format_bit_rate(uplink), rack));
  }
  if (link_is_full) {
    return named(Bottleneck::HOST_LINK, {.host = host->name}, of_host.sent,
                 fmt::format("the {} link of host {}", format_bit_rate(link), host->name));
  }
  Rate links;
  for (const Host* destination : destinations_) {
    const Rate capacity = context_.fleet.link_capacity(*destination);
    if (!capacity.known()) return std::nullopt;
    links.bytes_per_s += capacity.bytes_per_s;
  }
  if (!explains(links, of_drain.sent)) return std::nullopt;
  return named(Bottleneck::DESTINATIONS, {}, of_drain.sent,
               fmt::format("the destinations' links, which are {} together", format_bit_rate(links)));
}

Bottleneck DrainForecast::likeliest_cause(const Slowest& slowest) const {
  const auto& [host, of_host, rack, of_rack, of_drain] = slowest;
  const bool one_host = of_host.seconds() > kClearlyLonger * of_rack.seconds() || of_rack.hosts_with_work == 1;
  const Group& group = one_host ? of_host : of_rack;
  const Place place = one_host ? Place{.host = host->name} : Place{.rack = rack};
  const std::string name = one_host ? "host " + host->name : "rack " + rack;
  if (group.mostly(group.sent_while_idle)) {
    return inferred(Bottleneck::DEVICE_LOADS, place, group.sent,
                    fmt::format("device loads, which take up to {}, since {} mostly has nothing to send",
                                to_string(group.longest_load), name));
  }
  if (group.mostly(group.sent_while_competing) && !destinations_are_crowded()) {
    return inferred(Bottleneck::OTHER_TRAFFIC, place, group.sent, "other traffic that shares the path from " + name);
  }
  if (group.mostly(group.sent_while_waiting_for_destinations) || destinations_are_crowded()) {
    return inferred(Bottleneck::DESTINATIONS, {}, of_drain.sent, "the destinations' links");
  }
  if (one_host) {
    return inferred(Bottleneck::HOST_LINK, place, group.sent,
                    fmt::format("the link of {}, or something beyond it", name));
  }
  return inferred(Bottleneck::RACK_UPLINK, place, group.sent,
                  fmt::format("the uplink of {}, or else its hosts' own links", name));
}

void DrainForecast::write_to(v1::Drain& view) const {
  if (hosts_.empty()) return;
  const Slowest slowest = find_slowest();
  const double sent_for_each_byte = sent_.none() || done_.none() ? 1 : sent_.real() / done_.real();
  const double seconds =
      sent_for_each_byte * std::max({slowest.of_host.seconds(), slowest.of_rack.seconds(), slowest.of_drain.seconds()});
  // Bytes do not tell when a load will end.
  const bool loading = to_seconds(longest_last_load_) > seconds;
  if (seconds > 0 && !loading) view.set_seconds_left(seconds);
  if (view.state() != v1::Drain::RUNNING || all_.work.moving == 0) return;

  std::optional<Bottleneck> bottleneck;
  if (loading) {
    bottleneck = named(Bottleneck::DEVICE_LOADS, {}, all_.sent,
                       "device loads, which take up to " + to_string(longest_last_load_));
  } else if (all_.sent.known()) {
    bottleneck = operators_limit(slowest);
    if (!bottleneck) bottleneck = declared_capacity(slowest);
    if (!bottleneck) bottleneck = likeliest_cause(slowest);
  }
  if (bottleneck) *view.mutable_bottleneck() = std::move(*bottleneck);
}

}  // namespace baton::control
