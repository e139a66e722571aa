// Fences, withdrawals, retries and endings. Every change to the VM's record goes through migration/ownership/record.h.
#include "control/migrations/course.h"

#include <fmt/core.h>

#include <algorithm>

#include "control/condition/blockers.h"
#include "control/hosts/unrecorded.h"
#include "control/migrations/default_deadline.h"
#include "control/migrations/recovery.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "control/placement/reasons.h"
#include "hypervisor/backends.h"
#include "migration/allowance.h"
#include "migration/ending.h"
#include "migration/interruption.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

using migration::failed_ending;
using migration::Retry;

constexpr uint32_t kMostChecksumFailures = 4;
constexpr uint32_t kFewUndonePauses = 6;
constexpr int kMostEarlierHosts = 32;
// The source enforces the deadline. This is for one that is alive and does not, or that is never heard.
constexpr Duration kWellPastDeadline = 15s;
constexpr Duration kTimeToAnswerAnOffer = 3s;
constexpr Duration kFirstBackoff = 50ms;
// A destination that has not cleaned up by then may be waiting for its mount or its disk, which can take any time.
constexpr Duration kTimeToCleanUp = 1s;
constexpr Duration kLookForRoomEvery = 250ms;
constexpr Duration kLookForHostsEvery = 500ms;
// A wall clock may step, and an emergency drain may begin.
constexpr Duration kLookAtScheduleEvery = 1s;
// A source reports its progress twice in this long.
constexpr Duration kJustHeard = 1s;
constexpr Duration kLookForAnswersEvery = 20ms;
constexpr Duration kShortestLiveTry = 1s;
constexpr const char* kVmWasDeleted = "an operator deleted its VM";

std::string_view event_of_outcome(v1::Migration::State state) {
  if (state == v1::Migration::COMPLETED) return "migration_completed";
  if (state == v1::Migration::RELOCATED) return "migration_relocated";
  return state == v1::Migration::FAILED ? "migration_failed" : "migration_outcome_lost";
}

// An agent of 0.3.0 calls every failure to start a lack of room.
bool was_turned_away(v1::Reason reason) {
  return reason == v1::REASON_NO_CAPACITY || reason == v1::REASON_START_FAILED;
}

bool is_stricter(const v1::Settings& after, const v1::Settings& before) {
  return loosens(before, after) || migration::guest_allowance(after) < migration::guest_allowance(before);
}

class Steering {
 public:
  Steering(Course& course, Context& context, const Reports& reports, const Placement& placement)
      : course_(course),
        vm_(course.vm),
        context_(context),
        fleet_(context.fleet),
        reports_(reports),
        placement_(placement) {}

  void apply_fences() {
    const cluster::VmRecord before = vm_;
    // Twice, since fencing one host of an attempt can end it, which leaves the other with a leftover.
    for (int pass = 0; pass < 2; ++pass) {
      for (const auto& name : hosts_named(vm_)) {
        if (is_fenced(name) && migration::apply_fence(vm_, HostName{name})) course_.fenced.push_back(name);
      }
    }
    context_.doubt_refusal(before, vm_);
  }

  void steer_migration(bool may_start) {
    if (has_shut_down_and_left()) record().set_restarts(true);
    if (record().restarts()) return await_restart();
    if (fleet_.is_dropped_by_its_drain(migration())) record().set_cancel(true);
    cancel_if_room_is_not_needed();
    if (migration().state() != v1::Migration::CLEANING_UP) apply_policy(record(), vm_.policy());
    if (vm_.attempt().has_aborted()) return record().judged() ? void() : judge_ending(vm_.attempt().aborted());
    if (vm_.has_attempt()) follow_first_copy();
    leave_time_for_last_resort();
    if (vm_.has_attempt()) withdraw_if_hopeless();
    if (vm_.has_attempt()) withdraw_if_cordoned();
    if (vm_.has_attempt()) withdraw_if_pools_differ();
    if (vm_.has_attempt() && course_.redirect) redirect();
    if (vm_.has_attempt()) vm_.mutable_attempt()->set_priority(urgency_of(migration(), fleet_));
    if (vm_.has_attempt()) return brief_attempt(record(), vm_);
    if (record().attempt() != 0 && !record().judged()) judge_ending(vm_.ending());
    if (has_arrived()) complete();
    if (is_finished(migration())) return;
    if (migration().state() != v1::Migration::CLEANING_UP) try_next_attempt(may_start);
    if (migration().state() != v1::Migration::CLEANING_UP) return;
    count_latest_attempt();
    const std::vector<std::string> unclean = unclean_hosts(record(), vm_);
    if (unclean.empty()) return finish(v1::Migration::FAILED);
    release_vm_despite(unclean);
  }

  void finish_released_migration() {
    if (unclean_hosts(record(), vm_).empty()) finish(v1::Migration::FAILED);
  }

  // The migration may have ended in the records that were lost, and a client may have been told how. So it is not
  // decided again. Only an outcome that was already certain is reported.
  void end_migration_of_an_earlier_generation() {
    if (!course_.migration || record().generation() == context_.store.position().generation()) return;
    if (migration().state() == v1::Migration::CLEANING_UP) return finish(v1::Migration::FAILED);
    // A record that has since followed a copy says where the VM is, but not what brought it there.
    const bool as_it_was = vm_.generation() == record().generation();
    if (as_it_was && has_arrived() && !record().restarts()) return complete();
    migration().clear_failure();
    finish(v1::Migration::OUTCOME_LOST);
  }

  // The start of any controller begins a timeline, in which an operator's choice of a copy would otherwise be
  // forgotten.
  void renew_choice() {
    if (!chosen_copy(vm_, context_)) return;
    revisit_in(kLookForHostsEvery);
    const uint64_t timeline = context_.store.position().timeline();
    if (vm_.timeline() == timeline || !may_renew_choice(vm_, context_)) return;
    vm_.set_timeline(timeline);
    vm_.clear_missing_in();
  }

  // A record from before a restore ends no copy, so it is deleted only once the VM is found or is missing.
  void await_vm_after_restore() {
    migration::discard_attempts(vm_);
    renew_choice();
    const uint64_t generation = context_.store.position().generation();
    if (is_fenced(vm_.owner())) migration::mark_missing(vm_, generation, /*owners_policy=*/nullptr);
    course_.erase_vm = vm_.deleting() && (vm_.owner().empty() || vm_.missing_in() == generation);
    // One that has no owner had been ended already.
    if (course_.erase_vm && !vm_.owner().empty() && !sign_of_running_elsewhere(vm_, context_).empty()) {
      course_.erase_vm = false;
      revisit_in(kLookForHostsEvery);
    }
    if (!course_.migration || is_finished(migration())) return;
    if (const auto failure = reason_to_stop()) fail_with(*failure);
    if (migration().state() == v1::Migration::CLEANING_UP) finish(v1::Migration::FAILED);
  }

  // The record of a deleted VM outlives its owner's process only to keep the name until its former sources are clean.
  void erase_if_no_host_is_named() { course_.erase_vm = hosts_named(vm_).empty(); }

  void rehome_if_owner_is_fenced() {
    if (!is_fenced(vm_.owner()) || vm_.has_attempt()) return;
    course_.fenced.push_back(vm_.owner());
    if (vm_.deleting()) {
      course_.erase_vm = migration::erasable(vm_, HostName{vm_.owner()});
      return;
    }
    if (!wait_for_rival_copies(vm_, context_).empty()) return revisit_in(kLookForHostsEvery);
    Wish wish = wish_to_recover(vm_, context_);
    if (course_.migration && record().pinned()) wish.last_resort = migration().destination();
    const Host* host = placement_.choose(wish).host;
    if (host) return reassign_to(*host);
    course_.clearing = placement_.clearing_for(wish);
    revisit_in(kLookForRoomEvery);
  }

  // While every other host is avoided or full, the VM stays with its owner, which keeps trying.
  void reassign_if_start_failed() {
    if (!migration::is_down_after_failed_start(vm_) || vm_.deleting() || !vm_.migration().empty()) return;
    if (awaits_word_of_copies(vm_, context_)) return revisit_in(kLookForHostsEvery);
    if (const Duration rest = placement_.failures().rest_of(*fleet_.vm(vm_.name())); rest > 0s) return revisit_in(rest);
    const Placement::Choice choice = placement_.choose(wish_to_recover(vm_, context_));
    if (choice.is_sound()) return reassign_to(*choice.host);
    if (is_fenced(vm_.owner())) return;
    if (should_run(vm_)) course_.clearing = clearing_to_recover(wish_for_room(vm_, context_, placement_), placement_);
    revisit_in(kLookForRoomEvery);
  }

 private:
  // No change of a record tells the planner of a hang.
  bool deletes_hung_vm() {
    if (!record().deletes_vm()) return false;
    revisit_in(kLookForHostsEvery);
    return reports_.is_unresponsive(*fleet_.vm(vm_.name()));
  }

  // Destinations' copies never ran, and never will. So the VM may move, or be deleted, while the report waits for them.
  void release_vm_despite(const std::vector<std::string>& unclean) {
    const auto is_source = [this](const auto& host) { return host == vm_.owner() || host == migration().source(); };
    const auto is_absent = [this](const auto& host) { return fleet_.unreachable_hosts().contains(host); };
    // So may a VM whose process hangs be deleted, since nothing else would get its source clean.
    if (std::ranges::any_of(unclean, is_source) && !deletes_hung_vm()) return;
    const Duration wait = until_retry(kTimeToCleanUp);
    if (wait > 0s && !std::ranges::all_of(unclean, is_absent)) return revisit_in(wait);
    record().set_released_vm(true);
    let_go_of_vm();
  }

  // No wait is longer than `longest`, but a new planner may have gone on from an old reading of the clock.
  Duration until_retry(Duration longest) {
    const Duration wait = from_ms(record().retry_at() - std::min(record().retry_at(), context_.clock.now_ms()));
    return wait <= longest ? wait : Duration{};
  }

  Wish wish_to_migrate() {
    const Vm& vm = *fleet_.vm(vm_.name());
    const Drain* drain = fleet_.drain(migration().drain());
    Wish wish = Wish::to_migrate(vm, fleet_);
    wish.excluded = hosts_named(vm_);
    wish.last_resort = migration().destination();
    if (drain && drain->stored().limits().at_once()) {
      const uint32_t parallel = drain->stored().limits().parallel();
      wish.at_once = parallel > 0 ? parallel : UINT32_MAX;
    }
    return wish;
  }

  bool has_untried_destination() { return !record().pinned() && placement_.choose(wish_to_migrate()).is_untried(); }

  void reassign_to(const Host& host) {
    course_.placed = &host;
    migration::reassign(vm_, HostName{host.name});
    vm_.set_newly_placed(true);
    context_.renew_notice(vm_);
    course_.notes.emplace_back("vm_reassigned", "to " + host.name);
  }

  // `host` is the migration's source or its destination.
  void replace_host(std::string& host, const std::string& by) {
    const auto& earlier = migration().earlier_hosts();
    if (!host.empty() && host != by && earlier.size() < kMostEarlierHosts && std::ranges::count(earlier, host) == 0) {
      migration().add_earlier_hosts(host);
    }
    host = by;
  }

  // A VM with no process has no state to send. Its migration is a start on the destination.
  void restart_on(const Host& destination) {
    leave_queue();
    migration().set_state(v1::Migration::RUNNING);
    replace_host(*migration().mutable_destination(), destination.name);
    record().set_restarts(true);
    vm_.set_fallback(vm_.owner());
    reassign_to(destination);
  }

  // The write that records the end of its process also hands it over: see migration::finish_shutdown().
  bool has_shut_down_and_left() {
    return record().ends_epoch() != 0 && migration().state() == v1::Migration::RUNNING &&
           vm_.owner() == migration().destination();
  }

  bool awaits_shutdown() { return record().ends_epoch() != 0 && migration::is_asked_to_shut_down(vm_); }

  // Until its process has ended. The order goes out in the write that reserves its room.
  void steer_restart(const Host& source) {
    const Vm& vm = *fleet_.vm(vm_.name());
    if (record().ends_epoch() != 0 && record().ends_epoch() != vm_.epoch()) {
      const std::string why = fmt::format("the VM started again on {}, since it could not be given to {} just then",
                                          source.name, migration().destination());
      return fail_with(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, why).failure());
    }
    const Wish wish = wish_to_recover(vm_, context_);
    if (awaits_shutdown()) {
      const Host* reserved = fleet_.host(migration::restart_destination(vm_));
      if (reserved && can_still_start(wish, *reserved)) return revisit_in(kLookForHostsEvery);
    } else {
      const Drain* drain = fleet_.drain(migration().drain());
      if (const Duration wait = drain ? wait_to_restart(vm, *drain, context_) : 0s; wait > 0s) {
        // Its drain begins another when that is due.
        record().set_cancel(true);
        return fail_with(
            failed_ending(v1::REASON_CANCELLED, Retry::kUseless, describe_wait(vm, wait, context_)).failure());
      }
      const auto passes = [](const Blocker& each) {
        return each.effect == Blocker::kDelays || each.effect == Blocker::kHolds;
      };
      // An operator's stop or restart comes first.
      if (!should_run(vm_) || migration::is_to_restart(vm_) ||
          std::ranges::any_of(blockers_of(vm, context_, reports_), passes))
        return revisit_in(kLookForHostsEvery);
    }
    if (const Placement::Choice choice = placement_.choose(wish); !choice.host) {
      // A guest that shut down now would only start again where it is.
      return awaits_shutdown() ? fail_with(placement_.explain(wish)) : do_without_destination(wish, choice, source);
    }
    leave_queue();
    migration().set_state(v1::Migration::RUNNING);
    const RestartHost found = course_.find_restart_host(vm);
    if (found.obstacle) return await_end_of(*found.obstacle);
    if (!found.host) return revisit_in(kLookForAnswersEvery);
    migration().clear_failure();
    replace_host(*migration().mutable_destination(), found.host->name);
    record().set_ends_epoch(vm_.epoch());
    migration::order_shutdown(vm_, HostName{found.host->name});
    course_.placed = found.host;
    course_.notes.emplace_back("shutdown_ordered", "to start on " + found.host->name);
  }

  // A change of planners, say, is over in a moment. The guest keeps half the deadline to shut down in.
  void await_end_of(const v1::Failure& obstacle) {
    if (awaits_shutdown() || obstacle.reason() == v1::REASON_VM_BLOCKED || age() >= deadline() / 2)
      return fail_with(obstacle);
    *migration().mutable_failure() = obstacle;
    revisit_in(kLookForHostsEvery);
  }

  v1::Failure never_shut_down() {
    const char* what = hypervisor::is_real_guest(vm_.spec()) ? "its guest had not shut down" : "it had not been ended";
    return failed_ending(v1::REASON_NO_SHUTDOWN, Retry::kUseless,
                         fmt::format("{} after {}, and is left running", what, to_string(deadline())),
                         fmt::format("allow a longer deadline, or `baton vm restart {} --elsewhere`, which loses what "
                                     "the guest has not synced",
                                     vm_.name()))
        .failure();
  }

  void leave_time_for_last_resort() {
    const Drain* drain = fleet_.drain(migration().drain());
    if (!drain || migration().method() != v1::METHOD_LIVE || migration().state() == v1::Migration::CLEANING_UP) return;
    const auto left = time_to_move_live(*fleet_.vm(vm_.name()), *drain, reports_.link_rate(vm_.owner()), context_);
    if (!left) return;
    const Duration longest = std::max(kShortestLiveTry, *left + (record().has_started() ? age() : 0s));
    if (longest < 2 * deadline()) record().set_last_live_try(true);
    // The estimates waver, and each new deadline costs a write.
    if (longest + kShortestLiveTry / 4 >= deadline()) return;
    migration().mutable_settings()->set_deadline_ms(to_ms(longest));
    record().clear_sent_at_default_deadline();
  }

  // The destination may start the VM at any moment, as after a grant. So no deadline or cancel applies, and the
  // migration fails only once that host can no longer do so.
  void await_restart() {
    const std::string& host = migration().destination();
    const bool owned = vm_.owner() == host && !is_fenced(host);
    if (owned && vm_.start_failures().empty() && (vm_.running_run() != 0 || !should_run(vm_))) {
      migration().clear_failure();
      context_.renew_notice(vm_);
      return finish(v1::Migration::RELOCATED);
    }
    if (!owned) {
      fail_with(
          failed_ending(v1::REASON_PEER_LOST, Retry::kUseless, fmt::format("host {} was fenced", host)).failure());
    } else if (migration::is_down_after_failed_start(vm_)) {
      fail_with(failed_ending(v1::REASON_START_FAILED, Retry::kUseless,
                              migration::describe(*migration::owners_start_failure(vm_)),
                              "repair that host, or choose another")
                    .failure());
      return_to_source();
    } else if (was_given_to_a_lost_host()) {
      if (const Placement::Choice choice = placement_.choose(wish_to_recover(vm_, context_)); choice.is_sound()) {
        replace_host(*migration().mutable_destination(), choice.host->name);
        return reassign_to(*choice.host);
      }
      const std::string why = fmt::format("host {} was lost before it had started the VM", host);
      fail_with(failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, why).failure());
      return_to_source();
    } else {
      return;
    }
    record().set_restarts(false);
    vm_.clear_fallback();
  }

  // A VM that a drain has shut down need not wait for a fence. An owner takes an epoch before it starts a process, and
  // the record shows that, unless the store has lost the write. A timeline would then have begun since.
  bool was_given_to_a_lost_host() {
    return record().ends_epoch() != 0 && vm_.epoch_run() == 0 && !vm_.fallback().empty() &&
           fleet_.unreachable_hosts().contains(vm_.owner()) &&
           fleet_.is_after(record().started(), context_.store.timeline_began());
  }

  // So that a failed migration leaves the VM where it was. The source has kept its slot, and was never called safe to
  // reboot, so no cordon stands in the way. Only a fence ends that.
  void return_to_source() {
    if (vm_.fallback().empty()) return;
    course_.notes.emplace_back("vm_reassigned", "back to " + vm_.fallback());
    migration::reassign(vm_, HostName{vm_.fallback()});
    vm_.set_newly_placed(true);
  }

  cluster::MigrationRecord& record() { return *course_.migration; }
  v1::Migration& migration() { return *record().mutable_migration(); }
  Duration deadline() { return from_ms(migration().settings().deadline_ms()); }
  Duration cluster_age() { return context_.clock.since(record().started().cluster_ms()); }
  // Cluster time stands still while no controller runs, but the source has seen that time pass.
  Duration age() {
    const Host* source = fleet_.host(migration().source());
    const auto now = source && is_timed_by(*source) ? read_clock_of(*source) : std::nullopt;
    const int64_t on_source_ms = now ? now->at_least_ms - record().started_on_source_ms() : 0;
    return std::max(cluster_age(), from_ms(std::max<int64_t>(on_source_ms, 0)));
  }
  std::optional<HostClock::Reading> read_clock_of(const Host& host) const {
    return reports_.of_host(host.name).clock.read(host, context_.clock);
  }
  bool is_timed_by(const Host& source) {
    return record().has_started_on_source_ms() && record().source_boot_id() == source.record.machine().boot_id();
  }
  bool is_fenced(const std::string& host) const { return fleet_.fenced_hosts().contains(host); }
  void revisit_in(Duration delay) { course_.revisit = std::min(course_.revisit.value_or(delay), delay); }

  // The source is heard, and has never said that the destination has accepted the VM.
  bool is_still_offered() const {
    const v1::Progress& progress = reports_.of_migration(vm_.attempt().migration()).progress;
    const bool accepted = progress.attempt() == vm_.attempt().number() && progress.phase() != v1::PHASE_SETUP;
    return !accepted && reports_.of_host(vm_.owner()).heard_at > context_.now() - kJustHeard;
  }

  // Time in which neither host was heard, or in which this controller or the store was slow, is held against nobody.
  Duration absence_of(const Host& host, const Host* peer) const {
    if (!peer || !peer->up()) return {};
    const uint64_t began = std::max(host.record.reachability_changed_at(), peer->record.reachability_changed_at());
    return std::min(context_.clock.since(began), context_.healthy_for());
  }

  // A host that is unreachable may only be waiting for a slow controller. Once two hosts are in touch, the source
  // decides how long a lost link is worth waiting for. So their attempt is left to them for as long as it may wait.
  std::optional<cluster::Ending> lost(const Host* host, uint64_t run, const Host* peer) {
    if (!host || (host->up() && host->record.run() <= run)) return std::nullopt;
    const bool offered_in_vain = host->name != vm_.owner() && is_still_offered();
    if (!host->up() && !offered_in_vain && absence_of(*host, peer) < migration::longest_interruption(deadline())) {
      revisit_in(kLookForHostsEvery);
      return std::nullopt;
    }
    return failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp,
                         fmt::format("host {} {}", host->name, host->up() ? "restarted" : "became unreachable"),
                         "check that host and its network");
  }

  // The least that another attempt would take, going by this one. A device that is still loading may add to it.
  // Only a cap bounds its rate: a measured one may be low for a fault that has passed, or for this destination.
  std::optional<Duration> time_for_a_retry() {
    const v1::Progress& progress = reports_.of_migration(migration().name()).progress;
    const Rate rate = fleet_.host_cap(*fleet_.host(vm_.owner()));
    if (progress.attempt() != vm_.attempt().number() || progress.total_bytes() == 0 || !rate.known()) return {};
    // One that has only waited for its source's link has lost nothing.
    const Duration spent = progress.tally().sent_bytes() == 0 ? Duration{} : age();
    return spent + rate.time_for(Bytes{progress.left_bytes()});
  }

  // A default deadline grows with the copy.
  bool can_start_again() {
    return record().has_sent_at_default_deadline() || deadline() - age() > time_for_a_retry().value_or(age());
  }

  // The cordon holds even if the migration must then fail. It does so at once, since a drain would hold a missed
  // deadline against the VM.
  void withdraw_if_cordoned() {
    const std::string destination = vm_.attempt().destination();
    const Host* host = fleet_.host(destination);
    if (!host || !host->cordoned() || vm_.attempt().unwanted()) return;
    cluster::Ending ending = migration::destination_cordoned(destination);
    if (!can_start_again()) {
      ending.set_retry(false);
      ending.mutable_failure()->mutable_detail()->append(", and the deadline left no time to start again");
      ending.mutable_failure()->set_advice("migrate it again");
    }
    turn_back(std::move(ending));
  }

  // A label may change under an attempt.
  std::optional<cluster::Ending> change_of_pool(const std::string& to) {
    const Host* source = fleet_.host(vm_.owner());
    const Host* destination = fleet_.host(to);
    if (!source || !destination) return std::nullopt;
    const bool is_storage = storages_differ(*source, *destination) && !destination->record.storage().unconfirmed();
    if (!is_storage && pool_label(source->spec()) == pool_label(destination->spec())) return std::nullopt;
    const std::string why = fmt::format("hosts {} and {} {}", source->name, to,
                                        is_storage ? "have different storages" : "are no longer in one pool");
    cluster::Ending ending = failed_ending(v1::REASON_NO_CAPACITY, Retry::kMayHelp, why);
    ending.set_blameless(true);
    return ending;
  }

  void withdraw_if_pools_differ() {
    if (vm_.attempt().unwanted()) return;
    if (auto ending = change_of_pool(vm_.attempt().destination())) turn_back(*std::move(ending));
  }

  void turn_back(cluster::Ending ending, std::string_view event = "attempt_withdrawn") {
    course_.notes.emplace_back(event, ending.failure().detail());
    if (migration::withdraw_attempt(vm_, ending)) return;
    vm_.mutable_attempt()->set_unwanted(true);
    *vm_.mutable_attempt()->mutable_unwanted_ending() = std::move(ending);
  }

  void cancel_if_room_is_not_needed() {
    if (migration().makes_room_for().empty() || record().cancel() || migration().state() == v1::Migration::CLEANING_UP)
      return;
    const Vm* waiting = fleet_.vm(migration().makes_room_for());
    if (waiting && seeks_a_host(*waiting, fleet_, /*if_paused=*/true)) return revisit_in(kLookForRoomEvery);
    record().set_cancel(true);
    *migration().mutable_failure() = failed_ending(v1::REASON_CANCELLED, Retry::kUseless, kRoomNotNeeded).failure();
  }

  // Hosts are not told why.
  v1::Failure why_cancelled() {
    if (migration().failure().reason() == v1::REASON_CANCELLED) return migration().failure();
    const char* why = record().deletes_vm() ? kVmWasDeleted : "an operator cancelled it";
    if (is_withdrawn(migration(), vm_.policy())) why = "the VM's policy no longer allows it";
    if (const Drain* drain = fleet_.drain(migration().drain()); drain && drain->record.out_of_time())
      why = "its drain's time limit passed";
    return failed_ending(v1::REASON_CANCELLED, Retry::kUseless, why).failure();
  }

  void follow_first_copy() {
    const v1::Progress& progress = reports_.of_migration(migration().name()).progress;
    if (const auto again = extend_default_deadline(record(), *fleet_.vm(vm_.name()), progress, age()))
      revisit_in(*again);
  }

  void withdraw_if_hopeless() {
    const cluster::Attempt& attempt = vm_.attempt();
    if (attempt.state() != cluster::Attempt::OPEN) return;
    const Host* source = fleet_.host(vm_.owner());
    const Host* destination = fleet_.host(attempt.destination());
    std::optional<cluster::Ending> ending = lost(source, attempt.source_run(), destination);
    if (ending) ending->set_blameless(true);
    if (!ending) ending = lost(destination, attempt.destination_run(), source);
    if (!ending && deletes_hung_vm()) ending = failed_ending(v1::REASON_CANCELLED, Retry::kUseless, kVmWasDeleted);
    if (!ending && age() >= deadline() + kWellPastDeadline) ending = out_of_time();
    if (!ending) return revisit_in(deadline() + kWellPastDeadline - age());
    course_.notes.emplace_back("attempt_withdrawn", ending->failure().detail());
    migration::withdraw_attempt(vm_, std::move(*ending));
  }

  void redirect() {
    if (vm_.attempt().state() == cluster::Attempt::ASKED) return;
    const std::string why = fmt::format("host {} receives slowly, and another has room", vm_.attempt().destination());
    cluster::Ending ending = failed_ending(v1::REASON_NO_CAPACITY, Retry::kMayHelp, why);
    ending.set_blameless(true);
    turn_back(std::move(ending), "attempt_redirected");
  }

  cluster::Ending out_of_time() {
    return failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                         fmt::format("it had not moved after {}", to_string(deadline())), "allow a longer deadline");
  }

  void count_latest_attempt() {
    if (record().attempt() != vm_.last_attempt() || !vm_.ending().has_tally()) return;
    *migration().mutable_tally() = combined(record().earlier(), vm_.ending().tally());
  }

  // Each attempt that regrowth ended in its pause has cost the guest that pause.
  bool has_legacy_peer_spent_the_allowance(const v1::Failure& latest) {
    const bool for_loss =
        latest.advice() == migration::kAllowMoreLoss || latest.advice() == migration::kAllowALongerPause;
    if (!for_loss || record().earlier().pauses_undone() == 0) return false;
    const Duration left =
        migration::guest_allowance(migration().settings()) - from_us(record().earlier().guest_lost_us());
    return migration().failure().reason() == v1::REASON_LEGACY_REGROWTH &&
           left < from_ms(migration().settings().pause_budget_ms());
  }

  // The deadline cut a dial or an offer short, before it could fail as the one before it did.
  bool says_less_than_the_last(const cluster::Ending& ending) {
    const v1::Reason last = migration().failure().reason();
    if (ending.never_connected() && last == v1::REASON_PEER_LOST) return true;
    return ending.failure().reason() == v1::REASON_DEADLINE && ending.tally().sent_bytes() == 0 &&
           last != v1::REASON_NONE &&
           context_.clock.since(record().retry_at()) < std::min(kTimeToAnswerAnOffer, deadline() / 4);
  }

  void judge_ending(const cluster::Ending& ending) {
    record().set_judged(true);
    count_latest_attempt();
    if (!ending.has_failure()) return complete();
    const v1::Reason reason = ending.failure().reason();
    if (reason == v1::REASON_PAUSE_BUDGET && has_legacy_peer_spent_the_allowance(ending.failure())) {
      migration().mutable_failure()->mutable_detail()->append("; the tries have cost the guest all that it may lose");
    } else if (reason == v1::REASON_CANCELLED && record().cancel()) {
      *migration().mutable_failure() = why_cancelled();
    } else if (const auto change = change_of_pool(ending.destination()); change && ending.blameless()) {
      // A source of 0.3.0 takes any unwanted attempt for the work of a cordon.
      *migration().mutable_failure() = change->failure();
    } else if (!says_less_than_the_last(ending)) {
      *migration().mutable_failure() = ending.failure();
      migration().mutable_failure()->mutable_advice()->append(advice_on_budget(migration(), vm_.policy()));
    } else if (!migration().earlier_hosts().empty()) {
      // What stands may not be about the destination that is shown with it.
      migration().mutable_failure()->mutable_detail()->append(
          fmt::format("; that was an earlier attempt, and time ran out as one to {} began", migration().destination()));
    }
    course_.notes.emplace_back("attempt_failed", ending.failure().detail());
    // Damage seldom comes twice. A QEMU or a device that rejects the state again will always do so.
    const bool is_rejected = reason == v1::REASON_REJECTED || reason == v1::REASON_DEVICE;
    if (reason == v1::REASON_CHECKSUM || (is_rejected && !has_untried_destination()))
      record().set_checksum_failures(record().checksum_failures() + 1);
    if (is_last_word(ending)) return begin_cleanup();
    course_.inspect = was_turned_away(reason) && !ending.blameless();
    const Duration wait = context_.jittered(backoff(reason));
    record().set_retry_at(context_.clock.now_ms() + to_ms(wait));
  }

  // Whether no other attempt should follow this failure.
  bool is_last_word(const cluster::Ending& ending) {
    if (!may_try_again(record(), ending) || record().checksum_failures() >= kMostChecksumFailures) return true;
    // What the guest may lose is enough for one long pause. Whether it gets another is for its drain to say.
    if (migration().method() == v1::METHOD_LONG_PAUSE && has_paused_guest(migration().tally())) return true;
    const v1::Reason reason = ending.failure().reason();
    // The deadline that it missed was already the longer one. Another attempt would only hide why.
    if (reason == v1::REASON_DEADLINE && age() >= deadline() - std::min<Duration>(deadline() / 25, 500ms)) return true;
    if (reason == v1::REASON_LEGACY_REGROWTH) return age() >= deadline() / 2;
    return reason == v1::REASON_INCOMPATIBLE && !has_untried_destination();
  }

  Duration backoff(v1::Reason reason) {
    // One host's refusal is no reason to keep the next one waiting.
    const bool refused = was_turned_away(reason) || reason == v1::REASON_INCOMPATIBLE;
    if (refused && has_untried_destination()) return kFirstBackoff;
    const bool legacy = reason == v1::REASON_LEGACY_REGROWTH;
    const auto doubled = [](Duration first, uint32_t times) { return first * (1 << std::min(times, 12u)); };
    const Duration usual = std::min<Duration>(doubled(kFirstBackoff, migration().attempts() - 1), legacy ? 250ms : 2s);
    // A legacy peer is tried for half the deadline. If each try costs the guest a pause, they must thin out.
    const uint32_t undone = migration().tally().pauses_undone();
    if (!legacy || undone < kFewUndonePauses) return usual;
    return std::max(usual, std::min({doubled(1s, undone - kFewUndonePauses), deadline() / 10, deadline() / 2 - age()}));
  }

  void fail_with(const v1::Failure& failure) {
    *migration().mutable_failure() = failure;
    begin_cleanup();
  }

  void begin_cleanup() {
    migration().set_state(v1::Migration::CLEANING_UP);
    if (awaits_shutdown()) migration::call_off_shutdown(vm_);
    record().set_retry_at(context_.clock.now_ms() + to_ms(kTimeToCleanUp));
  }

  // Whether the migration must end before another attempt.
  std::optional<v1::Failure> reason_to_stop() {
    if (record().cancel() || record().deletes_vm()) return why_cancelled();
    const bool lost_destination = record().pinned() && is_fenced(migration().destination());
    if (lost_destination || is_fenced(vm_.owner()) || vm_.owner() != migration().source()) {
      const std::string& host = lost_destination ? migration().destination() : migration().source();
      const std::string why = is_fenced(host) ? "host " + host + " was fenced" : "the VM is now on host " + vm_.owner();
      return failed_ending(v1::REASON_PEER_LOST, Retry::kUseless, why).failure();
    }
    if (migration().state() == v1::Migration::QUEUED) return std::nullopt;
    const v1::Failure* defect = reports_.defect_of(*fleet_.vm(vm_.name()));
    if (awaits_shutdown() && age() >= deadline()) return never_shut_down();
    if (defect && defect->reason() == v1::REASON_VM_BLOCKED && was_turned_away(migration().failure().reason()))
      return *defect;
    if (age() >= deadline()) return migration().has_failure() ? migration().failure() : out_of_time().failure();
    revisit_in(deadline() - age());
    return std::nullopt;
  }

  // The deadline of a queued migration is not running, so nothing else would end this wait.
  void await_source() {
    if (migration().state() != v1::Migration::QUEUED) return;
    const uint64_t began = std::max(
        {record().created().cluster_ms(), record().followed_at(), reports_.of_host(vm_.owner()).clock.heard_at_ms()});
    const Duration waited = std::min(context_.clock.since(began), context_.healthy_for());
    if (waited < deadline() + kWellPastDeadline) return revisit_in(deadline() + kWellPastDeadline - waited);
    fail_with(failed_ending(v1::REASON_PEER_LOST, Retry::kUseless,
                            fmt::format("no timely heartbeat came from host {} for {}", vm_.owner(), to_string(waited)),
                            "check that host, its connection to a controller, and those between controllers")
                  .failure());
  }

  // The same for the host that it names. Until it ends, the VM can go nowhere else.
  bool has_waited_enough_for_its_destination(const Host& source) {
    const Host* destination = record().pinned() ? fleet_.host(migration().destination()) : nullptr;
    if (migration().state() != v1::Migration::QUEUED || !destination || destination->up()) return false;
    const Duration queued = context_.clock.since(record().created().cluster_ms());
    return std::min(absence_of(*destination, &source), queued) >= deadline() + kWellPastDeadline;
  }

  // The source's clock began again, and cluster time may have stood still between two planners.
  bool has_lost_track_of_time(const Host& source) {
    return record().has_started_on_source_ms() && !is_timed_by(source) &&
           record().started().clock_id() != context_.clock.now().clock_id();
  }

  void try_next_attempt(bool may_start) {
    // One that has not begun follows its VM, if a fence has that resume elsewhere.
    const bool follows = migration().state() == v1::Migration::QUEUED && !record().cancel();
    if (follows && is_fenced(vm_.owner())) return;
    if (follows && vm_.owner() != migration().destination() && vm_.owner() != migration().source()) {
      replace_host(*migration().mutable_source(), vm_.owner());
      record().set_followed_at(context_.clock.now_ms());
    }
    if (const auto failure = reason_to_stop()) return fail_with(*failure);
    if (migration().state() == v1::Migration::QUEUED) {
      const Duration wait = wait_for_schedule(*fleet_.vm(vm_.name()), record(), context_);
      if (wait > 0s) return revisit_in(std::min(wait, kLookAtScheduleEvery));
    }
    if (const Duration wait = until_retry(std::max<Duration>(2s, deadline() / 10)); wait > 0s) return revisit_in(wait);
    const Host* source = fleet_.host(vm_.owner());
    // The host of a stopped guest has no part in its move, and can start nothing without changing the record.
    const bool needs_source = !migration::is_powered_off(vm_);
    if (!source || (needs_source && !source->up())) return await_source();
    if (has_lost_track_of_time(*source)) {
      const std::string why = fmt::format(
          "host {} rebooted and the planning controller changed, so the time left is unknown", source->name);
      return fail_with(
          failed_ending(v1::REASON_PEER_LOST, Retry::kUseless, why, "start the migration again").failure());
    }
    if (migration().method() == v1::METHOD_RESTART && !has_no_process(vm_)) return steer_restart(*source);
    if (needs_source && !is_timed_by(*source) && reports_.awaits_clock_of(*source)) return await_source();
    if (const auto blocker = awaited_blocker(*fleet_.vm(vm_.name()), context_, reports_)) {
      if (blocker->effect == Blocker::kRefuses) return fail_with(blocker->failure);
      return blocker->effect == Blocker::kHolds ? revisit_in(kLookForHostsEvery) : void();
    }
    if (migration().state() == v1::Migration::QUEUED && !may_start) return revisit_in(kLookForRoomEvery);

    const Wish wish = wish_to_migrate();
    const Placement::Choice choice = choose_destination(wish);
    if (choice.host) return has_no_process(vm_) ? restart_on(*choice.host) : open_attempt(*source, *choice.host);
    do_without_destination(wish, choice, *source);
  }

  // Makes room, waits, or fails.
  void do_without_destination(const Wish& wish, const Placement::Choice& choice, const Host& source) {
    if (!record().pinned() && migration().makes_room_for().empty()) course_.clearing = placement_.clearing_for(wish);
    if (course_.clearing) return revisit_in(kLookForRoomEvery);
    if (has_waited_enough_for_its_destination(source)) {
      const std::string why =
          fmt::format("host {} has been unreachable for longer than the deadline", migration().destination());
      return fail_with(
          failed_ending(v1::REASON_PEER_LOST, Retry::kUseless, why, "check that host, or choose another").failure());
    }
    // Others count on the room of one that is moving aside, so two of those could wait for each other for ever.
    const bool may_wait = migration().makes_room_for().empty() || migration().state() != v1::Migration::QUEUED;
    if (may_wait && (choice.reason == v1::REASON_NONE || is_a_host_about_to_join()))
      return revisit_in(kLookForRoomEvery);
    // If the last destination was lost and there is no other, that is the cause worth reporting.
    const Host* last = fleet_.host(migration().destination());
    const bool still_lost = last && !last->up() && !last->cordoned();
    if (migration().failure().reason() == v1::REASON_PEER_LOST && still_lost) {
      return fail_with(v1::Failure{migration().failure()});
    }
    if (record().pinned() && last && wish.rivals.near(*last)) return fail_with(is_beside(wish.rivals, *last));
    fail_with(record().pinned() && last ? placement_.explain(*last, wish.need) : placement_.explain(wish));
  }

  // A fence lets in the agent that was waiting for the host's name, when that next asks.
  bool is_a_host_about_to_join() const {
    return std::ranges::any_of(fleet_.fenced_hosts(),
                               [this](const auto& host) { return reports_.refused_agent(host); });
  }

  Placement::Choice choose_destination(const Wish& wish) {
    if (!record().pinned()) return placement_.choose(wish);
    const Host* destination = fleet_.host(migration().destination());
    if (destination && wish.rivals.stay_near(*destination)) return {.reason = v1::REASON_NO_CAPACITY};
    if (!destination || wish.excludes(*destination)) return {};
    return placement_.consider(*destination, wish.need);
  }

  bool has_other_destination(const Host& source, const Host& destination) {
    return !record().pinned() && placement_.may_have_room({.need = Need::to_migrate(*fleet_.vm(vm_.name())),
                                                           .excluded = {source.name, destination.name},
                                                           .rivals = {vm_.name(), vm_.policy(), fleet_}});
  }

  void leave_queue() {
    if (migration().state() != v1::Migration::QUEUED) return;
    *record().mutable_started() = context_.moment();
    migration().set_started_at(label_after(migration().created_at(), record().created(), record().started()));
  }

  // The upper bound, so that no deadline is cut short.
  void time_by(const Host& source) {
    const auto now = read_clock_of(source);
    if (!now || is_timed_by(source)) return;
    record().set_started_on_source_ms(now->at_most_ms - static_cast<int64_t>(to_ms(cluster_age())));
    record().set_source_boot_id(source.record.machine().boot_id());
  }

  void open_attempt(const Host& source, const Host& destination) {
    leave_queue();
    time_by(source);
    count_latest_attempt();
    *record().mutable_earlier() = migration().tally();

    cluster::Attempt attempt;
    attempt.set_migration(migration().name());
    attempt.set_long_pause(migration().method() == v1::METHOD_LONG_PAUSE);
    attempt.set_source_run(source.record.run());
    attempt.set_destination(destination.name);
    attempt.set_destination_run(destination.record.run());
    attempt.set_destination_address(destination.spec().peer_address());
    attempt.set_only_destination(!has_other_destination(source, destination));
    *attempt.mutable_settings() = migration().settings();
    attempt.set_priority(urgency_of(migration(), fleet_));
    attempt.set_started_at(record().started().cluster_ms());
    if (is_timed_by(source)) attempt.set_started_on_source_ms(record().started_on_source_ms());
    attempt.set_clock_generation(context_.clock.generation());
    attempt.set_timeline(context_.store.position().timeline());
    *attempt.mutable_earlier() = record().earlier();
    const Need need = Need::to_migrate(*fleet_.vm(vm_.name()));
    for (const auto& [name, level] : need.requirements.levels) {
      (*attempt.mutable_levels()->mutable_needed())[name] = level;
      if (!destination.spec().levels().contains(name)) continue;
      (*attempt.mutable_levels()->mutable_offered())[name] = destination.spec().levels().at(name);
    }
    if (!migration::open_attempt(vm_, std::move(attempt))) return;

    migration().set_state(v1::Migration::RUNNING);
    replace_host(*migration().mutable_destination(), destination.name);
    migration().set_attempts(migration().attempts() + 1);
    record().set_attempt(vm_.last_attempt());
    record().set_judged(false);
    course_.placed = &destination;
    course_.notes.emplace_back("attempt_opened", fmt::format("from {} to {}", source.name, destination.name));
  }

  bool has_arrived() {
    return migration().state() == v1::Migration::RUNNING && migration().attempts() > 0 &&
           vm_.owner() == migration().destination();
  }

  void complete() {
    migration().clear_failure();
    context_.renew_notice(vm_);
    if (record().attempt() == vm_.last_attempt()) {
      record().set_destination_pause_us(vm_.ending().destination_pause_us());
      if (const uint64_t lost = vm_.ending().claimed_guest_lost_us())
        migration().mutable_tally()->set_guest_lost_us(record().earlier().guest_lost_us() + lost);
    }
    finish(v1::Migration::COMPLETED);
  }

  void let_go_of_vm() {
    vm_.clear_migration();
    // A drain shows no restart while it is moving the VM in another way.
    if (vm_.policy().restart_notice_ms() != 0 && migration().method() != v1::METHOD_RESTART)
      vm_.set_restart_allowed_at(context_.clock.now_ms());
    if (record().deletes_vm()) vm_.set_deleting(true);
  }

  void finish(v1::Migration::State state) {
    migration().set_state(state);
    *record().mutable_finished() = context_.moment();
    migration().set_finished_at(record().has_started()
                                    ? migration().started_at() + to_ms(age())
                                    : label_after(migration().created_at(), record().created(), record().finished()));
    const double percent = reports_.of_migration(migration().name()).percent_done;
    migration().set_percent_done(has_moved(migration()) ? 100
                                                        : std::max(percent, fleet_.percent_done(migration().name())));
    if (!record().released_vm()) {
      let_go_of_vm();
      vm_.clear_fallback();
    }
    course_.notes.emplace_back(event_of_outcome(state), migration().failure().detail());
  }

  Course& course_;
  cluster::VmRecord& vm_;
  Context& context_;
  const Fleet& fleet_;
  const Reports& reports_;
  const Placement& placement_;
};

}  // namespace

void advance(Course& course, Context& context, const Reports& reports, const Placement& placement, bool may_start) {
  Steering steering(course, context, reports, placement);
  steering.end_migration_of_an_earlier_generation();
  if (!context.is_current(course.vm)) return steering.await_vm_after_restore();
  steering.apply_fences();
  if (course.migration && !is_finished(course.migration->migration())) steering.steer_migration(may_start);
  steering.erase_if_no_host_is_named();
  steering.rehome_if_owner_is_fenced();
  steering.reassign_if_start_failed();
}

void finish_if_clean(Course& course, Context& context, const Reports& reports, const Placement& placement) {
  Steering(course, context, reports, placement).finish_released_migration();
}

bool seeks_a_host(const Vm& vm, const Fleet& fleet, bool if_paused) {
  if (vm.record.deleting()) return false;
  if (!vm.record.migration().empty() || needs_another_host(vm)) return true;
  return std::ranges::any_of(vm.owner->cordons, [&](const Cordon* cordon) {
    const Drain* drain = fleet.drain(cordon->stored().drain());
    return drain && (if_paused ? !is_over(drain->stored()) : drain->stored().state() == v1::Drain::RUNNING);
  });
}

cluster::MigrationRecord new_migration(Context& context, const Vm& vm, const v1::Settings& settings,
                                       const v1::Overrides& overrides, v1::MoveMethod method) {
  cluster::MigrationRecord record;
  v1::Migration& migration = *record.mutable_migration();
  migration.set_name(context.new_name("m"));
  migration.set_vm(vm.name);
  migration.set_source(vm.record.owner());
  *migration.mutable_settings() = settings;
  set_default_deadline(record, vm, context.fleet);
  migration.set_method(method);
  if (method == v1::METHOD_LONG_PAUSE)
    *migration.mutable_settings() = for_long_pause(migration.settings(), vm.record.policy());
  migration.set_created_at(context.wall_ms());
  *record.mutable_created() = context.moment();
  record.set_generation(context.store.position().generation());
  if (overrides.budget() || overrides.emergency()) *migration.mutable_overrides() = overrides;
  apply_policy(record, vm.record.policy());
  return record;
}

void brief_attempt(const cluster::MigrationRecord& migration, cluster::VmRecord& vm) {
  if (migration.cancel() && migration.ends_epoch() != 0) migration::call_off_shutdown(vm);
  if (!vm.has_attempt()) return;
  cluster::Attempt& attempt = *vm.mutable_attempt();
  attempt.set_cancel(migration.cancel());
  if (attempt.state() == cluster::Attempt::ARMED && is_stricter(migration.migration().settings(), attempt.settings()))
    attempt.set_tightenings(attempt.tightenings() + 1);
  *attempt.mutable_settings() = migration.migration().settings();
}

bool may_try_again(const cluster::MigrationRecord& migration, const cluster::Ending& ending) {
  const v1::Reason reason = ending.failure().reason();
  const bool of_settings = reason == v1::REASON_DEADLINE || reason == v1::REASON_STALLED ||
                           reason == v1::REASON_THROTTLE_WASTED || reason == v1::REASON_PAUSE_BUDGET;
  const bool outdated = ending.has_settings() ? loosens(migration.migration().settings(), ending.settings())
                                              : migration.loosened_in() == migration.attempt();
  return ending.retry() || (of_settings && outdated);
}

bool loosens(const v1::Settings& change, const v1::Settings& before) {
  return change.deadline_ms() > before.deadline_ms() || change.pause_budget_ms() > before.pause_budget_ms() ||
         change.max_throttle_percent() > before.max_throttle_percent() ||
         from_ms(change.max_guest_loss_ms()) > migration::guest_allowance(before);
}

std::vector<std::string> unclean_hosts(const cluster::MigrationRecord& migration, const cluster::VmRecord& vm) {
  if (vm.attempt().has_aborted() && vm.attempt().migration() == migration.migration().name())
    return {vm.owner(), vm.attempt().destination()};
  const uint64_t attempts = migration.migration().attempts();
  std::vector<std::string> hosts;
  // Its attempts are the `attempts` up to its latest. An older leftover is an earlier migration's, and a newer a later
  // one's.
  for (const auto& leftover : vm.leftovers()) {
    const bool is_its_own =
        leftover.attempt() + attempts > migration.attempt() && leftover.attempt() <= migration.attempt();
    if (attempts > 0 && is_its_own) hosts.push_back(leftover.host());
  }
  return hosts;
}

bool has_paused_guest(const v1::Tally& tally) {
  return tally.pauses_undone() > 0 || tally.pause_us() > 0 || tally.guest_lost_us() > 0;
}

v1::Tally combined(const v1::Tally& earlier, const v1::Tally& latest) {
  v1::Tally sum = latest;
  sum.set_sent_bytes(earlier.sent_bytes() + latest.sent_bytes());
  sum.set_saved_bytes(earlier.saved_bytes() + latest.saved_bytes());
  sum.set_regrowths(earlier.regrowths() + latest.regrowths());
  sum.set_stale_acks(earlier.stale_acks() + latest.stale_acks());
  sum.set_pauses_undone(earlier.pauses_undone() + latest.pauses_undone());
  sum.set_guest_lost_us(earlier.guest_lost_us() + latest.guest_lost_us());
  // A handover that failed may have kept the guest stopped for far longer than the one that followed.
  if (earlier.pause_us() > latest.pause_us()) {
    sum.set_pause_us(earlier.pause_us());
    sum.set_predicted_pause_us(earlier.predicted_pause_us());
  }
  return sum;
}

}  // namespace baton::control
