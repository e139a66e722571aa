// Batches gossip.
#include "control/hosts/gossiper.h"

#include "control/hosts/reports.h"

namespace baton::control {
namespace {

constexpr Duration kEvery = 100ms;
constexpr Duration kAtMostEvery = 5ms;
constexpr Duration kForConsolesAtMostEvery = 20ms;
constexpr Duration kGuestsEvery = 1s;
// After an outage of the whole store, whoever notices its return first should not be sent every host.
constexpr Duration kSteadyAfter = 1s;
// A controller that is late calls no host unreachable, so one that stays late must leave its racks to another.
constexpr Duration kLongestLateness = 10s;
// With one more heartbeat of the largest size, it still fits a message. So one host cannot get the others' news lost.
constexpr Bytes kLargestBatch = 1_MiB;

// Events come only once.
void drop_routine_progress(cluster::HostHeartbeat& heartbeat) {
  for (auto& vm : *heartbeat.mutable_vms()) {
    if (vm.progress().events().empty()) vm.clear_progress();
  }
}

// It says only how the host's migrations are getting on.
bool is_routine(const cluster::HostHeartbeat& heartbeat) {
  const auto has_news = [](const cluster::HostHeartbeat::VmReport& vm) {
    return !vm.has_progress() || !vm.progress().events().empty() || vm.has_claim_obstacle() || !vm.warning().empty() ||
           !vm.started_from().empty() || !vm.trouble().empty();
  };
  return (heartbeat.has_traffic() || heartbeat.received_bytes_per_s() > 0) &&
         std::ranges::none_of(heartbeat.vms(), has_news);
}

}  // namespace

void drop_progress(cluster::Gossip& gossip) {
  for (auto& report : *gossip.mutable_reports()) {
    for (auto& vm : *report.mutable_heartbeat()->mutable_vms()) vm.clear_progress();
  }
}

Gossiper::Gossiper(Context& context, Membership& membership, const Barrier& barrier, const Sessions& sessions)
    : context_(context),
      membership_(membership),
      barrier_(barrier),
      sessions_(sessions),
      alarm_(context.timers, [this] { send(); }) {}

void Gossiper::pass_on(const Host& host, const cluster::HostHeartbeat& heartbeat, bool urgent) {
  if (membership_.colleagues().empty()) return;
  auto& report = *unsent_.add_reports();
  report.set_host(host.name);
  *report.mutable_heartbeat() = heartbeat;
  pass_on_to_others(report, urgent);
  unsent_bytes_ += Bytes{report.ByteSizeLong()};
  if (unsent_bytes_ > kLargestBatch) return send();
  if (urgent) hurry();
}

// They need progress only to show it. The first routine report after another kind may say that a trouble is over.
void Gossiper::pass_on_to_others(const cluster::Gossip::Report& report, bool urgent) {
  Reporter& reporter = reporters_[report.host()];
  const bool has_progress =
      std::ranges::any_of(report.heartbeat().vms(), [](const auto& vm) { return vm.has_progress(); });
  const bool has_turn = has_progress && ++reporter.progress_reports % reports_for_each_heeded(context_.fleet) == 0;
  const bool routine = is_routine(report.heartbeat());
  const bool is_old_news = std::exchange(reporter.was_routine, routine) && routine;
  if (is_old_news && !has_turn && !urgent && only_planner_hears_traffic(context_)) return;
  cluster::Gossip::Report& copy = *reports_for_others_.Add() = report;
  if (!has_turn) drop_routine_progress(*copy.mutable_heartbeat());
}

void Gossiper::pass_on_forecast(const v1::Drain& drain) {
  v1::Drain& forecast = *unsent_.add_forecasts();
  forecast.set_name(drain.name());
  if (drain.has_seconds_left()) forecast.set_seconds_left(drain.seconds_left());
  if (drain.has_bottleneck()) *forecast.mutable_bottleneck() = drain.bottleneck();
  unsent_bytes_ += Bytes{forecast.ByteSizeLong()};
  if (unsent_bytes_ > kLargestBatch) send();
}

void Gossiper::pass_on_for_console(const cluster::Gossip& part, bool urgent) {
  unsent_.MergeFrom(part);
  unsent_bytes_ += Bytes{part.ByteSizeLong()};
  if (unsent_bytes_ > kLargestBatch) return send();
  if (urgent) alarm_.ring_by(sent_ + kForConsolesAtMostEvery);
}

void Gossiper::pass_on(const cluster::RefusedAgent& agent) {
  const auto same = [&](const auto& other) {
    return other.host() == agent.host() && other.holds_vms() == agent.holds_vms();
  };
  if (std::ranges::any_of(unsent_.refused_agents(), same)) return;
  *unsent_.add_refused_agents() = agent;
}

void Gossiper::pass_on(const cluster::Gossip::Weight& weight) {
  *unsent_.add_weights() = weight;
  hurry();
}

void Gossiper::ask_to_listen_for(const Host& host) {
  if (std::ranges::count(unsent_.listen_for(), host.name) == 0) unsent_.add_listen_for(host.name);
}

void Gossiper::hurry() {
  alarm_.ring_by(sent_ + kAtMostEvery);
}

void Gossiper::send() {
  sent_ = context_.now();
  alarm_.ring_within(kEvery);
  cluster::Gossip gossip;
  gossip.Swap(&unsent_);
  unsent_bytes_ = {};
  gossip.set_from(context_.options.name);
  if (barrier_.prompt_for() > 0s || !context_.fleet.ready()) prompt_at_ = sent_;
  membership_.stand_aside(sent_ > prompt_at_ + kLongestLateness);
  const bool has_room = sessions_.size() < context_.options.most_hosts;
  gossip.set_healthy(has_room && barrier_.prompt_for() > 0s && context_.healthy_for() >= kSteadyAfter);
  gossip.set_takes_standbys(sessions_.takes_standbys());
  gossip.set_stamp(membership_.stamp());
  if (sent_ >= guests_due_) {
    guests_due_ = sent_ + kGuestsEvery;
    std::vector<std::string> guests = sessions_.hosts_to_vouch_for();
    gossip.mutable_guests()->Add(guests.begin(), guests.end());
    if (context_.healthy()) membership_.vouch_for(std::move(guests));
  }
  const auto tell = [&](const Membership::Colleague& colleague) {
    gossip.clear_echo();
    if (colleague.stamp) gossip.set_echo(*colleague.stamp);
    context_.network.gossip(colleague.address, gossip);
  };
  const Membership::Colleague* planner = find(membership_.colleagues(), context_.fleet.planner().value);
  if (planner) tell(*planner);
  *gossip.mutable_reports() = std::exchange(reports_for_others_, {});
  // One that looks dead may only have lost the store, and needs to hear where to send its hosts.
  for (const auto& [name, colleague] : membership_.colleagues()) {
    if (&colleague != planner) tell(colleague);
  }
}

}  // namespace baton::control
