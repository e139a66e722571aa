// A pass visits the hosts in the window and a bounded number of those that wait, whatever the size of the fleet.
#include "control/rollout/reconciler.h"

#include "control/drain/start.h"
#include "control/migrations/schedule.h"
#include "control/rollout/rehearsal.h"
#include "control/rollout/steps.h"
#include "control/state/keys.h"
#include "control/status/reboot_safety.h"

namespace baton::control {
namespace {

using v1::RolloutHost;

// A host waits for a pass at each of its steps. A pass visits the whole window, so a wider one has fewer.
constexpr Duration kShortestRest = 10ms;
constexpr Duration kRestForEachHost = 250us;
constexpr Duration kLongestRest = 250ms;
// At four keys a host, that is within the 128 operations that a stock etcd allows.
constexpr size_t kMostBegunAtOnce = 24;
constexpr size_t kMostErasedAtOnce = 100;
constexpr size_t kMostLookedAt = 256;
// A host that turns out to have no room costs the most, since a search for moves that would make some comes first.
constexpr size_t kMostTriedInVain = 32;
// At a few migrations each, that is about the fleet's default limit.
constexpr size_t kMostEmptying = 1000;

size_t left_of(size_t limit, size_t used) {
  return limit - std::min(limit, used);
}

// `sorted` is not empty.
auto next_in_turn(const auto& sorted, const std::string& last) {
  const auto next = sorted.upper_bound(last);
  return next == sorted.end() ? sorted.begin() : next;
}

std::string why_left_behind(const v1::Drain& drain) {
  if (drain.state() == v1::Drain::CANCELLED) return fmt::format("its drain, {}, was cancelled", drain.name());
  if (drain.blockers().empty()) return fmt::format("it holds VMs, though its drain, {}, is over", drain.name());
  return why_blocked(drain.blockers(0).vm(), drain.blockers(0).failure(), drain.vms_blocked());
}

}  // namespace

RolloutReconciler::RolloutReconciler(Context& context, Helpers helpers)
    : context_(context), helpers_(helpers), alarm_(context.timers, [this] { pass(); }) {
  context.fleet.add_listener(*this);
}

void RolloutReconciler::on_rollout() {
  alarm_.ring_by(next_pass_);
}

void RolloutReconciler::pass() {
  const Fleet& fleet = context_.fleet;
  if (fleet.rollouts().empty()) return last_host_by_rack_.clear();
  alarm_.ring_within(kLongestRest);
  next_pass_ = context_.now() + kLongestRest;
  if (!helpers_.membership.planning() || !fleet.ready()) return;
  int64_t out = 0;
  for (const auto& [name, rollout] : fleet.rollouts()) {
    out += static_cast<int64_t>(rollout.hosts_out());
  }
  next_pass_ = context_.now() + std::clamp(kRestForEachHost * out, kShortestRest, kLongestRest);
  // Nothing but a pass notices that a host has become safe to reboot.
  const auto is_emptying = [](const auto& entry) { return !entry.second.hosts_in[RolloutHost::EMPTYING].empty(); };
  if (in_flight_ > 0 || std::ranges::any_of(fleet.rollouts(), is_emptying)) alarm_.ring_by(next_pass_);
  if (in_flight_ > 0) return;
  for (const auto& [name, rollout] : fleet.rollouts()) {
    if (rollout.revision == 0) continue;
    for (const auto state : {RolloutHost::EMPTYING, RolloutHost::READY}) {
      for (const std::string& host : rollout.hosts_in[state]) review(rollout, fleet.hosts().at(host));
    }
    if (rollout.is_over()) erase_if_old(rollout);
    if (rollout.state() != v1::Rollout::RUNNING) continue;
    begin_hosts(rollout);
    finish_if_done(rollout);
  }
}

void RolloutReconciler::review(const Rollout& rollout, const Host& host) {
  const RolloutStep& step = rollout.step(host.name);
  // Its drain and its cordon may not have arrived yet.
  if (context_.fleet.caught_up() < step.revision) return;
  const Drain* drain = context_.fleet.drain(step.record.drain());
  if (!drain || !has_cordon(host, drain->name))
    return block(rollout, host, "an operator has lifted its cordon", Retry::kOnResume);
  // Once a worker has had it, it may be in any condition, so only a report returns it to service.
  if (!step.record.lease().empty()) return;
  if (host.record.removed()) return release(rollout, host, std::nullopt);
  if (rollout.is_over()) return release(rollout, host, cluster::RolloutStepRecord{});
  if (host.record.fenced()) return block(rollout, host, "it is fenced", Retry::kByItself);
  const bool emptied = drain->stored().state() == v1::Drain::FINISHED && host.owned == 0;
  if (is_over(drain->stored()) && !emptied)
    return block(rollout, host, why_left_behind(drain->stored()), Retry::kOnResume);

  store::Transaction transaction;
  const bool safe = emptied && reboot_hazard(host, context_, helpers_.reports) == RebootHazard::kNone;
  cluster::RolloutStepRecord next = step.record;
  next.set_state(safe ? RolloutHost::READY : RolloutHost::EMPTYING);
  if (next.state() != step.record.state()) put_step(transaction, rollout, host.name, next);
  // A restore has paused both the drain and the rollout, and an operator has resumed the rollout.
  if (!emptied && rollout.state() == v1::Rollout::RUNNING &&
      drain->record.generation() != rollout.record.generation()) {
    cluster::DrainRecord resumed = drain->record;
    resumed.mutable_drain()->set_state(v1::Drain::RUNNING);
    resumed.set_generation(rollout.record.generation());
    swap_in(transaction, keys::kDrain + drain->name, drain->revision, resumed);
  }
  if (!transaction.puts.empty()) commit(rollout, std::move(transaction));
}

void RolloutReconciler::begin_hosts(const Rollout& rollout) {
  const size_t out = rollout.hosts_out() + hosts_not_back(rollout, context_.fleet).size();
  const size_t most =
      std::min({left_of(rollout.stored().limits().max_hosts(), out),
                left_of(kMostEmptying, rollout.hosts_in[RolloutHost::EMPTYING].size()), kMostBegunAtOnce});
  if (most == 0 || context_.now() < next_search_) return;
  std::vector<const Host*> hosts = next_candidates(rollout, most);
  while (!hosts.empty() && !has_room_for(rollout, hosts)) hosts.resize(hosts.size() / 2);
  if (!hosts.empty()) return start_drains(rollout, hosts);
  // A search in vain costs the most.
  next_search_ = context_.now() + kLongestRest;
}

std::vector<const Host*> RolloutReconciler::next_candidates(const Rollout& rollout, size_t most) {
  const uint32_t per_rack = rollout.stored().limits().max_per_rack();
  std::vector<const Host*> hosts;
  std::set<const Host*> looked_at;
  std::map<std::string, size_t> also_out_in_rack;
  for (const Host* host : hosts_not_back(rollout, context_.fleet)) ++also_out_in_rack[host->spec().rack()];
  for (size_t looks = 0; looks < kMostLookedAt && hosts.size() < most && !rollout.waiting_by_rack.empty(); ++looks) {
    if (looked_at.size() - hosts.size() == kMostTriedInVain) break;
    const auto& [rack, waiting] = *next_in_turn(rollout.waiting_by_rack, last_rack_);
    last_rack_ = rack;
    if (per_rack != 0 && rollout.hosts_out(rack) + also_out_in_rack[rack] >= per_rack) continue;
    std::string& name = last_host_by_rack_[rack];
    name = *next_in_turn(waiting, name);
    const Host& host = context_.fleet.hosts().at(name);
    if (!looked_at.insert(&host).second || !can_be_tried(rollout, host)) continue;
    hosts.push_back(&host);
    ++also_out_in_rack[rack];
  }
  return hosts;
}

// Whether it could be emptied if no other host were. If not, this records why.
bool RolloutReconciler::can_be_tried(const Rollout& rollout, const Host& host) {
  const cluster::RolloutStepRecord& step = rollout.step(host.name).record;
  if (host.record.removed()) {
    release(rollout, host, std::nullopt);
    return false;
  }
  if (step.awaits_resume() && step.round() == rollout.record.round()) return false;
  if (!host.up() || !helpers_.placement.rehearse({host.name}, {}).empty()) {
    block_if_no_room_will_come(rollout, host);
    return false;
  }
  if (vm_not_yet_due(host, rollout, context_)) return false;
  return helpers_.spare_room.percent_without({host.name}) >= rollout.stored().limits().reserve_percent();
}

// The hosts that are out bring their room back, so until then a lack of it is only a wait.
void RolloutReconciler::block_if_no_room_will_come(const Rollout& rollout, const Host& host) {
  if (!host.up())
    return block(rollout, host, host.record.fenced() ? "it is fenced" : "it is unreachable", Retry::kByItself);
  const Placement::Unplaced unplaced = helpers_.placement.rehearse({host.name}, {});
  for (const auto& [vm, failure] : unplaced) {
    if (rollout.hosts_out() > 0 && failure.reason() != v1::REASON_INCOMPATIBLE) continue;
    return block(rollout, host, why_blocked(vm->name, failure, unplaced.size()), Retry::kByItself);
  }
}

bool RolloutReconciler::has_room_for(const Rollout& rollout, const std::vector<const Host*>& more) const {
  Names hosts = rollout.hosts_in[RolloutHost::EMPTYING];
  Names landing;
  for (const Host* host : more) {
    hosts.insert(host->name);
    for (const Vm* vm : host->vms) {
      if (vm->record.attempt().destination() == host->name) landing.insert(vm->name);
    }
  }
  return helpers_.spare_room.percent_without(hosts) >= rollout.stored().limits().reserve_percent() &&
         helpers_.placement.rehearse(hosts, landing).empty();
}

void RolloutReconciler::start_drains(const Rollout& rollout, const std::vector<const Host*>& hosts) {
  // Every write that begins a host puts this key. So this one fails unless the mirror had all of those when the
  // limits were checked, whichever planner sent them and however late they arrived.
  const std::string window = keys::kTopic + "rollout-window";
  store::Transaction transaction{.conditions = {context_.fleet.no_new_decisions(window)}, .puts = {{window, "begun"}}};
  for (const Host* host : hosts) {
    v1::StartDrainRequest request;
    request.mutable_selector()->add_hosts(host->name);
    *request.mutable_settings() = rollout.stored().settings();
    if (rollout.stored().has_overrides()) *request.mutable_overrides() = rollout.stored().overrides();
    request.set_reason("rollout " + rollout.name);
    absl::StatusOr<NewDrain> drain =
        plan_drain(request, Caller{"rollout:" + rollout.name}, context_, rollout.record.started_at());
    // There are too many drains for now.
    if (!drain.ok()) return;
    std::ranges::move(drain->transaction.conditions, std::back_inserter(transaction.conditions));
    std::ranges::move(drain->transaction.puts, std::back_inserter(transaction.puts));
    cluster::RolloutStepRecord step;
    step.set_state(RolloutHost::EMPTYING);
    step.set_drain(drain->name);
    put_step(transaction, rollout, host->name, step);
  }
  commit(rollout, std::move(transaction));
}

void RolloutReconciler::block(const Rollout& rollout, const Host& host, const std::string& reason, Retry retry) {
  const cluster::RolloutStepRecord& before = rollout.step(host.name).record;
  if (before.state() == RolloutHost::BLOCKED && before.reason() == reason) return;
  cluster::RolloutStepRecord step;
  step.set_state(RolloutHost::BLOCKED);
  step.set_reason(retry == Retry::kOnResume ? reason + " (`baton rollout resume` tries it again)" : reason);
  step.set_round(rollout.record.round());
  step.set_awaits_resume(retry == Retry::kOnResume);
  release(rollout, host, step);
}

void RolloutReconciler::release(const Rollout& rollout, const Host& host,
                                const std::optional<cluster::RolloutStepRecord>& next) {
  const RolloutStep& step = rollout.step(host.name);
  store::Transaction transaction;
  return_to_service(transaction, step, context_.fleet, helpers_.views);
  if (next) {
    put_step(transaction, rollout, host.name, *next);
  } else {
    transaction.conditions.push_back({.key = step_key(rollout, host.name), .revision = step.revision});
    transaction.erases.push_back({step_key(rollout, host.name)});
  }
  commit(rollout, std::move(transaction));
}

void RolloutReconciler::finish_if_done(const Rollout& rollout) {
  if (rollout.hosts_out() > 0 || !rollout.waiting_by_rack.empty()) return;
  if (!hosts_not_back(rollout, context_.fleet).empty()) return;
  const bool all_done = rollout.hosts_in[RolloutHost::FAILED].empty();
  const cluster::RolloutRecord record =
      last_record(rollout, all_done ? v1::Rollout::FINISHED : v1::Rollout::INCOMPLETE, context_);
  commit(rollout, {.puts = {{keys::kRollout + rollout.name, record.SerializeAsString()}}});
}

// The steps go first, so that a new rollout of this name finds none.
void RolloutReconciler::erase_if_old(const Rollout& rollout) {
  const Duration age = context_.clock.since(rollout.record.finished().cluster_ms());
  if (rollout.hosts_out() > 0 || age < context_.options.keep_receipts) return;
  const auto keeps_cordon = [&](const std::string& host) {
    return context_.fleet.cordon(rollout.step(host).record.drain()) != nullptr;
  };
  if (std::ranges::any_of(rollout.hosts_in[RolloutHost::FAILED], keeps_cordon)) return;
  store::Transaction transaction;
  for (const auto& [host, step] : rollout.steps) {
    transaction.erases.push_back({step_key(rollout, host)});
    if (transaction.erases.size() == kMostErasedAtOnce) break;
  }
  if (rollout.steps.empty()) transaction.erases.push_back({keys::kRollout + rollout.name});
  commit(rollout, std::move(transaction));
}

void RolloutReconciler::commit(const Rollout& rollout, store::Transaction transaction) {
  transaction.conditions.push_back(helpers_.membership.term());
  transaction.conditions.push_back(unchanged(rollout));
  ++in_flight_;
  context_.commit(std::move(transaction), [this](const store::Outcome&) { --in_flight_; });
}

}  // namespace baton::control
