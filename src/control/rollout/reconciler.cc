// A pass visits the hosts that something has happened to, and a bounded number of others, whatever the size of the
// fleet and of the window.
#include "control/rollout/reconciler.h"

#include "control/drain/start.h"
#include "control/migrations/recovery.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "control/rollout/holds.h"
#include "control/rollout/rehearsal.h"
#include "control/rollout/steps.h"
#include "control/state/keys.h"
#include "control/status/reboot_safety.h"

namespace baton::control {
namespace {

using v1::RolloutHost;

constexpr Duration kShortestRest = 10ms;
constexpr Duration kLongestRest = 250ms;
// After a search, for each host that it had to rehearse. That takes about a tenth of this.
constexpr Duration kRestForEachHost = 250us;
// Of each state. Nothing announces that an agent's word has grown too old, so the window is also visited in turn.
constexpr size_t kSweptAtOnce = 16;
// At four keys a host, that is within the 128 operations that a stock etcd allows.
constexpr size_t kMostBegunAtOnce = 24;
constexpr size_t kMostErasedAtOnce = 100;
constexpr size_t kMostLookedAt = 256;
// A host that turns out to have no room costs the most, since a search for moves that would make some comes first.
constexpr size_t kMostTriedInVain = 32;
// At a few migrations each, that is about the fleet's default limit.
constexpr size_t kMostEmptying = 1000;
// So that one or two stubborn VMs halt nothing.
constexpr size_t kFewestHostsJudged = 5;
constexpr char kFenced[] = "it is fenced";
constexpr char kUnreachable[] = "it is unreachable";

size_t left_of(size_t limit, size_t used) {
  return limit - std::min(limit, used);
}

bool has_unplaced_vms(const Host& host) {
  return std::ranges::any_of(host.vms, [&](const Vm* vm) { return host_to_run(vm->record) == host.name; });
}

bool lacked_only_room(const v1::Drain& drain) {
  const auto lacked_room = [](const auto& blocker) { return blocker.failure().reason() == v1::REASON_NO_CAPACITY; };
  return drain.state() == v1::Drain::INCOMPLETE && !drain.blockers().empty() &&
         std::ranges::all_of(drain.blockers(), lacked_room);
}

// For a host that waits. Its step names a drain only if that ran out of room.
bool may_be_tried_again(const Rollout& rollout, const RolloutStep& step) {
  if (step.record.round() != rollout.record.round()) return true;
  return !step.record.awaits_resume() && (step.record.drain().empty() || rollout.last_done > step.revision);
}

// Whether most of the latest window of hosts to be reported or given up had VMs that failed to move. The cause is then
// hardly those VMs, and each further host's would be disturbed for nothing.
bool migrations_keep_failing(const Rollout& rollout) {
  const v1::RolloutLimits& limits = rollout.stored().limits();
  const size_t judged = std::max<size_t>(limits.max_hosts(), kFewestHostsJudged);
  const Names& blocked = rollout.hosts_in[RolloutHost::BLOCKED];
  if (2 * blocked.size() <= judged) return false;
  std::vector<uint64_t> failed;
  for (const std::string& host : blocked) {
    const cluster::RolloutStepRecord& step = rollout.step(host).record;
    if (step.reported_at() != 0 && step.round() == rollout.record.round()) failed.push_back(step.reported_at());
  }
  auto times = rollout.report_times;
  times.insert(failed.begin(), failed.end());
  const uint64_t since = times.size() >= judged ? *std::prev(times.end(), static_cast<ptrdiff_t>(judged)) : 0;
  const auto lately = static_cast<size_t>(std::ranges::count_if(failed, [since](uint64_t at) { return at >= since; }));
  return 2 * lately > judged && failed.size() >= limits.max_failures();
}

// Its lease is from a backup, and has ended. It runs VMs, so it was reported done since, and must be emptied afresh.
bool was_returned_unrecorded(const Rollout& rollout, const Host& host, const Context& context) {
  const RolloutStep& step = rollout.step(host.name);
  const auto runs_there = [&](const Vm* vm) { return vm->owner == &host && context.is_current(vm->record); };
  return rollout.state() == v1::Rollout::RUNNING && !step.record.lease().empty() &&
         lease_left(step, context.clock) == 0s && std::ranges::any_of(host.vms, runs_there);
}

// A worker has had it, so it may be in any condition, and stays out of service until it is tried again.
bool is_kept_empty(const RolloutStep& step, const Host& host) {
  return !step.record.worker().empty() && has_cordon(host, step.record.drain()) && host.owned == 0;
}

bool rack_has_place(const Rollout& rollout, const std::string& rack, size_t chosen) {
  const uint32_t per_rack = rollout.stored().limits().max_per_rack();
  return per_rack == 0 || rollout.places_taken(rack) + chosen < per_rack;
}

// Every write that gives a host a place in the window puts this key. So one fails unless the mirror had all of those
// when the limits were checked, whichever planner sent them and however late they arrived.
store::Transaction change_of_window(const Fleet& fleet) {
  const std::string window = keys::kTopic + "rollout-window";
  return {.conditions = {fleet.no_new_decisions(window)}, .puts = {{window, "begun"}}};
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
  reviews_whole_window_ = true;
  alarm_.ring_by(next_pass_);
}

void RolloutReconciler::on_drain(const Drain& drain) {
  if (drain.hosts.size() == 1) reconsider(context_.fleet.hosts().at(*drain.hosts.begin()));
}

void RolloutReconciler::reconsider(const Host& host) {
  if (host.cordoned()) review_soon(host);
}

void RolloutReconciler::review_soon(const Host& host) {
  if (context_.fleet.rollouts().empty() || !helpers_.membership.planning()) return;
  to_review_.insert(&host);
  alarm_.ring_by(next_pass_);
}

void RolloutReconciler::pass() {
  const Fleet& fleet = context_.fleet;
  if (fleet.rollouts().empty()) return void(queue_ = {});
  alarm_.ring_within(kLongestRest);
  next_pass_ = context_.now() + kShortestRest;
  if (!helpers_.membership.planning() || !fleet.ready()) return void(reviews_whole_window_ = true);
  if (std::exchange(reviews_whole_window_, false)) {
    unplaced_.clear();
    sweep(fleet.hosts().size());
  }
  if (context_.now() >= next_sweep_) sweep(kSweptAtOnce);
  for (const Host* host : std::exchange(to_review_, {})) {
    unplaced_.erase(host->name);
    for (const auto& [name, rollout] : fleet.rollouts()) review(rollout, *host);
  }
  for (const auto& [name, rollout] : fleet.rollouts()) {
    if (rollout.revision == 0 || rollout.state() != v1::Rollout::RUNNING || writing_.contains(nullptr)) continue;
    begin_hosts(rollout);
    finish_if_done(rollout);
  }
  for (const auto& [name, rollout] : fleet.rollouts()) {
    if (rollout.is_over() && !writing_.contains(nullptr)) erase_if_old(rollout);
  }
}

void RolloutReconciler::sweep(size_t most) {
  next_sweep_ = context_.now() + kLongestRest;
  for (const auto& [name, rollout] : context_.fleet.rollouts()) {
    for (const auto state : {RolloutHost::EMPTYING, RolloutHost::READY, RolloutHost::BLOCKED, RolloutHost::FAILED}) {
      const Names& hosts = rollout.hosts_in[state];
      auto next = hosts.upper_bound(last_swept_[state]);
      for (size_t left = std::min(hosts.size(), state == RolloutHost::BLOCKED ? kSweptAtOnce : most); left > 0;
           --left, ++next) {
        if (next == hosts.end()) next = hosts.begin();
        to_review_.insert(&context_.fleet.hosts().at(last_swept_[state] = *next));
      }
    }
  }
}

void RolloutReconciler::review(const Rollout& rollout, const Host& host) {
  const RolloutStep& step = rollout.step(host.name);
  const bool is_emptying = step.record.state() == RolloutHost::EMPTYING;
  if (is_emptying && has_unplaced_vms(host)) unplaced_.insert(host.name);
  if (rollout.revision == 0 || writing_.contains(&host)) return;
  if (step.record.state() == RolloutHost::BLOCKED) return unblock_if_mended(rollout, host);
  if (step.record.awaits_retry() && !rollout.selects(host)) return call_off_retry(rollout, host);
  if (step.record.awaits_retry() && rollout.state() == v1::Rollout::RUNNING && !is_kept_empty(step, host)) {
    if (context_.fleet.caught_up() < step.revision) return review_soon(host);
    return release(rollout, host, cluster::RolloutStepRecord{});
  }
  if (!is_emptying && step.record.state() != RolloutHost::READY) {
    // A report of failure cancels the drain itself, unless a controller of an earlier version took it.
    store::Transaction cancellation;
    cancel_drain_of(cancellation, step, context_.fleet, helpers_.views);
    return cancellation.puts.empty() ? void() : commit(rollout, &host, std::move(cancellation));
  }
  // Its drain and its cordon may not have arrived yet.
  if (context_.fleet.caught_up() < step.revision) return review_soon(host);
  const Drain* drain = context_.fleet.drain(step.record.drain());
  if (!drain || !has_cordon(host, drain->name))
    return block(rollout, host, "an operator has lifted its cordon", Retry::kOnResume);
  if (was_returned_unrecorded(rollout, host, context_)) return drain_again(rollout, host);
  // Once a worker has had it, it may be in any condition, so only a report returns it to service.
  if (!step.record.lease().empty()) return;
  if (!rollout.selects(host)) return release(rollout, host, std::nullopt);
  if (rollout.is_over()) return release(rollout, host, cluster::RolloutStepRecord{});
  if (host.record.fenced()) return block(rollout, host, kFenced, Retry::kByItself);
  const bool emptied = drain->stored().state() == v1::Drain::FINISHED && host.owned == 0;
  if (is_over(drain->stored()) && !emptied) {
    // The backup has it as emptied, and it has returned to service since.
    if (drain->stored().state() == v1::Drain::FINISHED && rollout.state() == v1::Rollout::RUNNING &&
        drain->record.generation() != context_.store.position().generation()) {
      return drain_again(rollout, host);
    }
    // Others took the room that was foreseen. A host that is done brings more, and so pays for one more try.
    const Retry for_room = rollout.last_done > step.revision ? Retry::kByItself : Retry::kOnceAnotherIsDone;
    const Retry otherwise =
        drain->stored().state() == v1::Drain::INCOMPLETE ? Retry::kOnResumeAfterFailure : Retry::kOnResume;
    const Retry retry = lacked_only_room(drain->stored()) ? for_room : otherwise;
    return block(rollout, host, why_left_behind(drain->stored()), retry);
  }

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
  if (!transaction.puts.empty()) commit(rollout, &host, std::move(transaction));
}

void RolloutReconciler::drain_again(const Rollout& rollout, const Host& host) {
  absl::StatusOr<NewDrain> again = plan_drain_of(rollout, host.name, context_);
  if (!again.ok()) return;
  cluster::RolloutStepRecord emptying;
  emptying.set_state(RolloutHost::EMPTYING);
  emptying.set_drain(again->name);
  return_to_service(again->transaction, rollout.step(host.name), context_.fleet, helpers_.views);
  put_step(again->transaction, rollout, host.name, emptying);
  commit(rollout, &host, std::move(again->transaction));
}

void RolloutReconciler::call_off_retry(const Rollout& rollout, const Host& host) {
  cluster::RolloutStepRecord failed = rollout.step(host.name).record;
  failed.clear_awaits_retry();
  store::Transaction transaction;
  put_step(transaction, rollout, host.name, failed);
  commit(rollout, &host, std::move(transaction));
}

// Its turn may be far off, and until then it must not be shown with a reason that no longer holds.
void RolloutReconciler::unblock_if_mended(const Rollout& rollout, const Host& host) {
  const cluster::RolloutStepRecord& step = rollout.step(host.name).record;
  if (rollout.is_over() || !host.up() || !may_be_tried_again(rollout, rollout.step(host.name))) return;
  const bool was_away = step.reason() == kFenced || step.reason() == kUnreachable;
  if (was_away || vms_without_room({host.name}, {}).empty()) release(rollout, host, cluster::RolloutStepRecord{});
}

void RolloutReconciler::begin_hosts(const Rollout& rollout) {
  const size_t most =
      std::min({left_of(rollout.stored().limits().max_hosts(), rollout.places_taken()),
                left_of(kMostEmptying, rollout.hosts_in[RolloutHost::EMPTYING].size()), kMostBegunAtOnce});
  if (most == 0) return;
  if (context_.now() < next_search_ || context_.fleet.caught_up() < written_at_)
    return alarm_.ring_by(std::max(next_search_, next_pass_));
  if (retry_a_host(rollout) || helpers_.spare_room.is_anothers_turn(SpareRoom::Booker::kRollout)) return;
  helpers_.recovery_room.update();
  std::vector<const Host*> hosts = next_candidates(rollout, most);
  while (!hosts.empty() && !has_room_for(rollout, hosts)) hosts.resize(hosts.size() / 2);
  // A search in vain costs the most.
  next_search_ = context_.now() + (hosts.empty() ? kLongestRest : kRestForEachHost * std::ssize(unplaced_));
  if (!hosts.empty()) migrations_keep_failing(rollout) ? halt(rollout) : start_drains(rollout, hosts);
}

// It gets a lease that nobody has and that has ended, so that only a report returns it to service.
bool RolloutReconciler::retry_a_host(const Rollout& rollout) {
  for (const std::string& name : rollout.awaiting_retry) {
    const Host& host = context_.fleet.hosts().at(name);
    const RolloutStep& failed = rollout.step(name);
    if (!is_kept_empty(failed, host) || !rack_has_place(rollout, host.spec().rack(), 0)) continue;
    if (reboot_hazard(host, context_, helpers_.reports) != RebootHazard::kNone) continue;
    cluster::RolloutStepRecord ready;
    ready.set_state(RolloutHost::READY);
    ready.set_drain(failed.record.drain());
    ready.set_worker(failed.record.worker());
    ready.set_lease(new_lease(context_));
    ready.set_retries(failed.record.retries() + 1);
    store::Transaction transaction = change_of_window(context_.fleet);
    put_step(transaction, rollout, name, ready);
    const Cordon& cordon = *context_.fleet.cordon(ready.drain());
    transaction.conditions.push_back({.key = keys::kCordon + cordon.name, .revision = cordon.revision});
    commit(rollout, nullptr, std::move(transaction));
    return true;
  }
  return false;
}

std::vector<const Host*> RolloutReconciler::next_candidates(const Rollout& rollout, size_t most) {
  std::vector<const Host*> hosts;
  std::set<const Host*> looked_at;
  std::map<std::string, size_t> chosen_in_rack;
  for (size_t looks = 0; looks < kMostLookedAt && hosts.size() < most && !rollout.waiting_by_rack.empty(); ++looks) {
    if (looked_at.size() - hosts.size() == kMostTriedInVain) break;
    const std::string& rack = queue_.next_rack(rollout);
    if (!rack_has_place(rollout, rack, chosen_in_rack[rack])) continue;
    const Host& host = queue_.next_host(rollout, context_.fleet);
    if (!looked_at.insert(&host).second || writing_.contains(&host) || !can_be_tried(rollout, host)) continue;
    hosts.push_back(&host);
    ++chosen_in_rack[rack];
  }
  return hosts;
}

// Whether it could be emptied if no other host were. If not, this records why.
bool RolloutReconciler::can_be_tried(const Rollout& rollout, const Host& host) {
  if (!may_be_tried_again(rollout, rollout.step(host.name))) return false;
  if (const Cordon* hold = bare_hold_on(host)) {
    const std::string why =
        fmt::format("a worker of {1} may still have it; once that has ended, `baton host uncordon {0} --owner {1}`",
                    host.name, hold->stored().owner());
    block(rollout, host, why, Retry::kOnResume);
    return false;
  }
  if (!host.up() || !vms_without_room({host.name}, {}).empty()) {
    block_if_no_room_will_come(rollout, host);
    return false;
  }
  // A cordon would take back the room that a VM has been promised there.
  if (helpers_.placement.holds_room_on(host)) return false;
  if (vm_not_yet_due(host, rollout, context_)) return false;
  return helpers_.spare_room.percent_without({host.name}) >=
         reserve_of(rollout.record, helpers_.percent_for_restarts());
}

// The hosts that are out bring their room back, so until then a lack of it is only a wait.
void RolloutReconciler::block_if_no_room_will_come(const Rollout& rollout, const Host& host) {
  if (!host.up()) return block(rollout, host, host.record.fenced() ? kFenced : kUnreachable, Retry::kByItself);
  const Placement::Unplaced unplaced = vms_without_room({host.name}, {});
  for (const auto& [vm, failure] : unplaced) {
    if (rollout.hosts_out() > 0 && failure.reason() != v1::REASON_INCOMPATIBLE) continue;
    return block(rollout, host, why_blocked(vm->name, failure, unplaced.size()), Retry::kByItself);
  }
}

// One that no other host could take over from may still be restarted on one.
Placement::Unplaced RolloutReconciler::vms_without_room(const Names& hosts, const Names& landing) const {
  Placement::Unplaced unplaced = helpers_.placement.rehearse(hosts, landing).unplaced;
  std::erase_if(unplaced, [&](const auto& entry) {
    const auto& [vm, failure] = entry;
    return last_resort_after(failure.reason(), vm->record.policy()) == v1::METHOD_RESTART &&
           could_start_beyond(hosts, *vm, context_, helpers_.placement);
  });
  return unplaced;
}

bool RolloutReconciler::has_room_for(const Rollout& rollout, const std::vector<const Host*>& more) const {
  Names hosts = unplaced_;
  for (const Host* host : more) hosts.insert(host->name);
  Names landing;
  for (const std::string& name : hosts) {
    for (const Vm* vm : context_.fleet.host(name)->vms) {
      if (vm->record.attempt().destination() == name) landing.insert(vm->name);
    }
  }
  return helpers_.spare_room.percent_without(hosts) >= reserve_of(rollout.record, helpers_.percent_for_restarts()) &&
         vms_without_room(hosts, landing).empty();
}

void RolloutReconciler::start_drains(const Rollout& rollout, const std::vector<const Host*>& hosts) {
  store::Transaction transaction = change_of_window(context_.fleet);
  if (reserve_of(rollout.record, helpers_.percent_for_restarts()) > 0) {
    helpers_.spare_room.book_for_hosts(transaction);
    booking_since_ = std::min(booking_since_, context_.now());
  }
  for (const Host* host : hosts) {
    absl::StatusOr<NewDrain> drain = plan_drain_of(rollout, host->name, context_);
    // There are too many drains for now.
    if (!drain.ok()) return void(next_search_ = context_.now() + kLongestRest);
    std::ranges::move(drain->transaction.conditions, std::back_inserter(transaction.conditions));
    std::ranges::move(drain->transaction.puts, std::back_inserter(transaction.puts));
    cluster::RolloutStepRecord step;
    step.set_state(RolloutHost::EMPTYING);
    step.set_drain(drain->name);
    for (const uint64_t at : ends_of_waits(*host, rollout, context_)) step.add_tenants_due_at(at);
    put_step(transaction, rollout, host->name, step);
    // It may just have left the selection.
    transaction.conditions.push_back({.key = keys::kHost + host->name, .revision = host->revision});
  }
  commit(rollout, nullptr, std::move(transaction));
}

void RolloutReconciler::halt(const Rollout& rollout) {
  cluster::RolloutRecord record = rollout.record;
  record.mutable_rollout()->set_state(v1::Rollout::HALTED);
  commit(rollout, nullptr, {.puts = {{keys::kRollout + rollout.name, record.SerializeAsString()}}});
}

void RolloutReconciler::block(const Rollout& rollout, const Host& host, const std::string& reason, Retry retry) {
  const cluster::RolloutStepRecord& before = rollout.step(host.name).record;
  if (before.state() == RolloutHost::BLOCKED && before.reason() == reason) return;
  cluster::RolloutStepRecord step;
  step.set_state(RolloutHost::BLOCKED);
  step.set_reason(retry == Retry::kByItself ? reason : reason + " (`baton rollout resume` tries it again)");
  if (retry == Retry::kOnceAnotherIsDone) step.set_drain(before.drain());
  step.set_round(rollout.record.round());
  step.set_awaits_resume(retry >= Retry::kOnResume);
  if (retry == Retry::kOnResumeAfterFailure) step.set_reported_at(context_.clock.now_ms());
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
  commit(rollout, &host, std::move(transaction));
}

void RolloutReconciler::finish_if_done(const Rollout& rollout) {
  if (rollout.places_taken() > 0 || !rollout.waiting_by_rack.empty() || !rollout.awaiting_retry.empty()) return;
  // The mirror may have a retry's write of the rollout, and not yet that of its step.
  if (context_.fleet.caught_up() < rollout.revision) return;
  const bool all_done = rollout.hosts_in[RolloutHost::FAILED].empty();
  const cluster::RolloutRecord record =
      last_record(rollout, all_done ? v1::Rollout::FINISHED : v1::Rollout::INCOMPLETE, context_);
  commit(rollout, nullptr, {.puts = {{keys::kRollout + rollout.name, record.SerializeAsString()}}});
}

// The steps go first, so that a new rollout of this name finds none.
void RolloutReconciler::erase_if_old(const Rollout& rollout) {
  const Duration age = context_.clock.since(rollout.record.finished().cluster_ms());
  if (rollout.hosts_out() > 0 || age < context_.options.keep_receipts) return;
  // It says which places the cell has given to the others, and that its hosts are done.
  if (rollout.stored().zone().stage() == v1::ZoneShare::STARTED) return;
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
  commit(rollout, nullptr, std::move(transaction));
}

void RolloutReconciler::commit(const Rollout& rollout, const Host* host, store::Transaction transaction) {
  transaction.conditions.push_back(helpers_.membership.term());
  transaction.conditions.push_back(unchanged(rollout));
  writing_.insert(host);
  context_.commit(std::move(transaction), [this, host](const store::Outcome& outcome) {
    writing_.erase(host);
    if (host) return review_soon(*host);
    if (committed(outcome)) {
      written_at_ = outcome.revision;
      booking_since_ = kNever;
    } else if (booking_since_ != kNever && !unknown(outcome)) {
      helpers_.spare_room.on_conflict(SpareRoom::Booker::kRollout, booking_since_);
    }
    alarm_.ring_by(next_pass_);
  });
}

}  // namespace baton::control
