// The handover rules. The numbers in comments are those of docs/design.md.
#include "migration/ownership/record.h"

#include <algorithm>

#include "base/check.h"
#include "hypervisor/backends.h"
#include "migration/ending.h"
#include "migration/ownership/recovered_guest.h"

namespace baton::migration {
namespace {

using cluster::Attempt;
using cluster::Change;
using cluster::Ending;
using cluster::VmRecord;

void add_leftover(VmRecord& record, const std::string& host) {
  auto& leftovers = *record.mutable_leftovers();
  const auto earlier = std::ranges::find(leftovers, host, &cluster::Leftover::host);
  auto& leftover = earlier == leftovers.end() ? *leftovers.Add() : *earlier;
  leftover.set_host(host);
  leftover.set_attempt(record.last_attempt());
}

bool drop_leftover(VmRecord& record, const HostName& host, uint64_t up_to_attempt) {
  auto& leftovers = *record.mutable_leftovers();
  const auto leftover = std::ranges::find(leftovers, host.value, &cluster::Leftover::host);
  if (leftover == leftovers.end() || leftover->attempt() > up_to_attempt) return false;
  leftovers.erase(leftover);
  return true;
}

void end_attempt(VmRecord& record, Ending ending) {
  BATON_CHECK(record.has_attempt());
  ending.set_source(record.owner());
  ending.set_destination(record.attempt().destination());
  add_leftover(record, ending.source());
  if (ending.has_failure()) add_leftover(record, ending.destination());
  *record.mutable_ending() = std::move(ending);
  record.clear_attempt();
}

// A peer's words are copied to the migration and to its drain's blockers, and each of those must fit in one write.
constexpr size_t kLargestEnding = 4096;

Ending as_stored_failure(Ending ending) {
  if (ending.ByteSizeLong() > kLargestEnding) {
    ending = failed_ending(ending.failure().reason(), ending.retry() ? Retry::kMayHelp : Retry::kUseless,
                           "the explanation was too long to keep", "see the logs of both hosts");
  }
  if (ending.failure().reason() == v1::REASON_NONE) ending.mutable_failure()->set_reason(v1::REASON_PEER_LOST);
  return ending;
}

bool fail_attempt(VmRecord& record, Ending ending) {
  end_attempt(record, as_stored_failure(std::move(ending)));
  return true;
}

bool refuse(VmRecord& record, const HostName& host, const Change& change) {
  fail_attempt(record, change.ending());
  const auto leftover = std::ranges::find(*record.mutable_leftovers(), host.value, &cluster::Leftover::host);
  if (change.has_unwritten_end()) *leftover->mutable_unwritten_end() = change.unwritten_end();
  return true;
}

bool note_abort(Attempt& attempt, const Ending& ending) {
  // One that was never armed can be withdrawn, and one that is asked about is its destination's to decide.
  if (attempt.state() != Attempt::ARMED || attempt.has_aborted()) return false;
  *attempt.mutable_aborted() = as_stored_failure(ending);
  return true;
}

bool note_heard(Attempt& attempt, uint32_t tightenings) {
  if (tightenings <= attempt.tightenings_heard() || tightenings > attempt.tightenings()) return false;
  attempt.set_tightenings_heard(tightenings);
  return true;
}

bool advance(VmRecord& record, Attempt::State from, Attempt::State to) {
  if (record.attempt().state() != from) return false;
  record.mutable_attempt()->set_state(to);
  return true;
}

// An attempt that was never armed has no grant to ask about.
bool ask(VmRecord& record, Ending if_unarmed) {
  return withdraw_attempt(record, std::move(if_unarmed)) || advance(record, Attempt::ARMED, Attempt::ASKED);
}

void raise_epoch(VmRecord& record, const HostName& owner, RunNumber run) {
  // Its destination may be running the VM under the next epoch.
  BATON_CHECK(!record.has_attempt());
  record.set_owner(owner.value);
  record.set_epoch(record.epoch() + 1);
  record.set_epoch_run(run.value);
  record.clear_running_run();
  withdraw_restart(record);
}

// A guest that was asked to shut down may obey on its next host, which may also find on the storage that it had.
void hand_on(VmRecord& record, const HostName& host, RunNumber run) {
  const bool was_asked = is_asked_to_shut_down(record) && hypervisor::is_real_guest(record.spec());
  raise_epoch(record, host, run);
  if (was_asked) record.set_shutdown_epoch(record.epoch());
}

void note_running(VmRecord& record, RunNumber run, const Change& change) {
  record.set_running_run(run.value);
  record.set_started_epoch(record.epoch());
  record.set_started_from(change.started_from());
  record.clear_start_failures();
  if (record.has_backed_up()) record.mutable_backed_up()->clear_spec();
  record.clear_later_stop();
}

Ending with_pause_of(const Ending& claimed) {
  Ending ending;
  ending.set_destination_pause_us(claimed.destination_pause_us());
  ending.set_claimed_guest_lost_us(claimed.claimed_guest_lost_us());
  ending.set_longest_possible_pause_us(claimed.longest_possible_pause_us());
  return ending;
}

bool apply_to_attempt(VmRecord& record, const HostName& host, RunNumber run, const Change& change) {
  if (!record.has_attempt() || record.attempt().number() != change.attempt()) return false;
  const bool source = host.is(record.owner());
  const bool destination = host.is(record.attempt().destination());
  switch (change.kind()) {
    case Change::ARM:
      return source && run.is(record.attempt().source_run()) && advance(record, Attempt::OPEN, Attempt::ARMED);
    case Change::HEARD:
      return source && note_heard(*record.mutable_attempt(), change.tightenings());
    case Change::ASK:
      return source && ask(record, change.ending());
    case Change::CLOSE:
      // Rule 3. A source that asked has given up or lost its process, so it can no longer promise anything.
      // But a real guest's can show that its destination will never run.
      if (record.attempt().state() == Attempt::ASKED &&
          !(change.has_taken_claim() && hypervisor::is_real_guest(record.spec())))
        return false;
      return source && fail_attempt(record, change.ending());
    case Change::REFUSE:
      return destination && refuse(record, host, change);
    case Change::ABORT:
      return (source || destination) && note_abort(*record.mutable_attempt(), change.ending());
    case Change::CLAIM:
      if (!destination || record.attempt().state() == Attempt::OPEN) return false;
      record.clear_arrival_levels();
      if (record.attempt().has_levels()) *record.mutable_arrival_levels() = record.attempt().levels();
      end_attempt(record, with_pause_of(change.ending()));
      hand_on(record, host, run);
      note_running(record, run, change);
      return true;
    default:
      return false;
  }
}

// A source that has restarted or been fenced has no figure to bring. One that was stopped has a false one.
void fall_back_on_destinations_pause(VmRecord& record) {
  const Ending& ending = record.ending();
  const uint64_t of_source = ending.tally().pause_us();
  if (ending.destination_pause_us() == 0 || (of_source != 0 && of_source <= ending.longest_possible_pause_us())) return;
  if (has_leftover(record, HostName{ending.source()})) return;
  v1::Tally& tally = *record.mutable_ending()->mutable_tally();
  tally.set_pause_us(ending.destination_pause_us());
  tally.set_guest_lost_us(std::max(tally.guest_lost_us(), ending.claimed_guest_lost_us()));
}

bool release(VmRecord& record, const HostName& host, const Change& change) {
  if (!drop_leftover(record, host, change.attempt())) return false;
  const bool latest = change.attempt() == record.last_attempt() && record.has_ending();
  if (latest && host.is(record.ending().source()) && change.ending().has_tally()) {
    *record.mutable_ending()->mutable_tally() = change.ending().tally();
  }
  // The attempt may have paused the VM and resumed it.
  if (host.is(record.owner()) && change.epoch() == record.started_epoch() && !change.started_from().empty())
    record.set_started_from(change.started_from());
  fall_back_on_destinations_pause(record);
  return true;
}

bool recover(VmRecord& record, const HostName& host, RunNumber run, const Change& change) {
  // Rule 6: an open attempt is settled first, since its destination may be running the VM.
  if (!host.is(record.owner()) || record.has_attempt() || record.deleting()) return false;
  if (record.epoch() != change.epoch() || record.power() != VmRecord::ON) return false;
  raise_epoch(record, host, run);
  record.clear_newly_placed();
  record.clear_doubted_after();
  record.clear_arrival_levels();
  return true;
}

bool started(VmRecord& record, const HostName& host, RunNumber run, const Change& change) {
  if (!host.is(record.owner()) || record.epoch() != change.epoch() || record.epoch_run() == 0) return false;
  const bool says_more = record.started_from().empty() && !change.started_from().empty();
  if (run.is(record.running_run()) && !says_more) return false;
  note_running(record, run, change);
  record.set_journal_branch(std::max(record.journal_branch(), change.journal_branch()));
  // This outlasts a report that the VM has stopped.
  if (host.is(record.adopted().host())) record.mutable_adopted()->set_run(record.running_run());
  return true;
}

bool stopped(VmRecord& record, const HostName& host, const Change& change) {
  const bool is_late = change.epoch() != 0 && change.epoch() != record.epoch();
  if (!host.is(record.owner()) || is_late) return false;
  // It must stay off even if its host never reaches the storage again.
  const bool shuts_down =
      change.guest_powered_off() && hypervisor::is_real_guest(record.spec()) && record.power() == VmRecord::ON;
  if (shuts_down) record.set_power(VmRecord::SHUT_DOWN);
  if (record.running_run() == 0) return shuts_down;
  record.clear_running_run();
  return true;
}

void note_start_failure(VmRecord& record, const std::string& reason) {
  record.clear_start_failures();
  cluster::StartFailure& failure = *record.add_start_failures();
  failure.set_host(record.owner());
  failure.set_reason(reason);
  failure.set_epoch(record.epoch());
}

bool start_failed(VmRecord& record, const HostName& host, RunNumber run, const Change& change) {
  if (!host.is(record.owner()) || !run.is(record.epoch_run()) || record.epoch() != change.epoch()) return false;
  if (record.has_attempt() || record.running_run() != 0) return false;
  const bool never_booted = record.epoch() == record.first_epoch() + 1;
  raise_epoch(record, host, RunNumber{});
  if (never_booted) record.set_first_epoch(record.epoch());
  note_start_failure(record, change.reason());
  if (change.journal_is_old() && hypervisor::has_journal(record.spec())) {
    // It then waits for an operator, like any VM that runs nowhere after a restore.
    record.set_missing_in(record.generation());
    record.clear_generation();
  }
  return true;
}

// Its next process is a boot that an operator asked for, and no restart; unless it was a drain that shut it down.
bool powered_off(VmRecord& record, const HostName& host, const Change& change) {
  // Nobody could start a simulated VM again.
  if (!hypervisor::is_real_guest(record.spec())) return false;
  if (!host.is(record.owner()) || record.has_attempt() || record.epoch() != change.epoch()) return false;
  const bool starts_again = is_asked_to_shut_down(record);
  raise_epoch(record, host, RunNumber{});
  record.set_first_epoch(starts_again ? change.epoch() : record.epoch());
  record.set_power(starts_again ? VmRecord::ON : VmRecord::OFF);
  record.clear_start_failures();
  return true;
}

bool correct_spec(VmRecord& record, const HostName& host, const Change& change) {
  if (!host.is(record.owner()) || record.epoch() != change.epoch() || record.has_attempt()) return false;
  if (!has_spec_of_backup(record)) return false;
  record.mutable_backed_up()->clear_spec();
  // The controller leaves out a spec that is not valid. An operator must then say what the guest is to boot with.
  if (!hypervisor::is_real_guest(change.spec())) return powered_off(record, host, change);
  *record.mutable_spec() = change.spec();
  return true;
}

// The record then takes no slot on a host that holds nothing, and does not keep it from being rebooted.
bool disown(VmRecord& record, const HostName& host) {
  return may_remove(record, host) && reassign(record, HostName{});
}

}  // namespace

bool apply_change(VmRecord& record, const HostName& host, RunNumber run, const Change& change) {
  if (change.kind() == Change::RELEASE) return release(record, host, change);
  if (change.kind() == Change::RECOVER) return recover(record, host, run, change);
  if (change.kind() == Change::STARTED) return started(record, host, run, change);
  if (change.kind() == Change::STOPPED) return stopped(record, host, change);
  if (change.kind() == Change::START_FAILED) return start_failed(record, host, run, change);
  if (change.kind() == Change::POWERED_OFF) return powered_off(record, host, change);
  if (change.kind() == Change::CORRECT_SPEC) return correct_spec(record, host, change);
  if (change.kind() == Change::REMOVE) return asks_to_remove(record, change) && disown(record, host);
  return apply_to_attempt(record, host, run, change);
}

bool recovered(const VmRecord& record, const HostName& host, RunNumber run, const Change& change) {
  // An attempt may have been opened since. It cannot be armed, because that takes a process.
  return change.kind() == Change::RECOVER && host.is(record.owner()) && record.epoch() == change.epoch() + 1 &&
         run.is(record.epoch_run()) && record.attempt().state() == Attempt::OPEN;
}

bool asks_to_remove(const VmRecord& record, const Change& change) {
  return change.kind() == Change::REMOVE && change.epoch() == record.epoch();
}

bool may_remove(const VmRecord& record, const HostName& host) {
  return record.deleting() && host.is(record.owner()) && !record.has_attempt() && !has_leftover(record, host);
}

// A copy that outlived its record could still answer a client, under a name that a new VM had taken.
bool erasable(const VmRecord& record, const HostName& host) {
  return may_remove(record, host) && record.leftovers().empty();
}

bool has_leftover(const VmRecord& record, const HostName& host) {
  return std::ranges::count(record.leftovers(), host.value, &cluster::Leftover::host) > 0;
}

bool names_host(const VmRecord& record, const HostName& host) {
  return host.is(record.owner()) || host.is(record.attempt().destination()) || has_leftover(record, host);
}

const cluster::StartFailure* owners_start_failure(const VmRecord& record) {
  const auto& failures = record.start_failures();
  return !failures.empty() && failures.rbegin()->host() == record.owner() ? &*failures.rbegin() : nullptr;
}

bool is_down_after_failed_start(const VmRecord& record) {
  const cluster::StartFailure* failure = owners_start_failure(record);
  return failure && failure->epoch() == record.epoch();
}

bool is_powered_off(const VmRecord& record) {
  return record.power() != VmRecord::ON && record.epoch_run() == 0;
}

bool is_to_restart(const VmRecord& record) {
  return record.restart_epoch() != 0 && record.restart_epoch() == record.epoch();
}

bool is_asked_to_shut_down(const VmRecord& record) {
  return record.shutdown_epoch() != 0 && record.shutdown_epoch() == record.epoch();
}

// A controller of an earlier version leaves the field as it is when the epoch rises.
const std::string& restart_destination(const VmRecord& record) {
  return (is_to_restart(record) || is_asked_to_shut_down(record) ? record : VmRecord::default_instance())
      .restart_host();
}

bool may_have_run_elsewhere(const VmRecord& record, uint64_t attempt) {
  return record.last_attempt() != attempt || !record.ending().never_granted();
}

std::string describe(const cluster::StartFailure& failure) {
  return "host " + failure.host() + " could not start it: " + failure.reason();
}

bool open_attempt(VmRecord& record, Attempt attempt) {
  if (record.has_attempt() || record.deleting() || attempt.destination() == record.owner()) return false;
  record.set_last_attempt(record.last_attempt() + 1);
  attempt.set_number(record.last_attempt());
  attempt.set_state(Attempt::OPEN);
  *record.mutable_attempt() = std::move(attempt);
  record.clear_ending();
  return true;
}

bool withdraw_attempt(VmRecord& record, Ending ending) {
  // Rule 7: nobody but its two hosts closes an armed record.
  if (!record.has_attempt() || record.attempt().state() != Attempt::OPEN) return false;
  return fail_attempt(record, std::move(ending));
}

bool apply_fence(VmRecord& record, const HostName& host) {
  const Ending fenced = failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "host " + host.value + " was fenced");
  bool changed = false;
  if (record.has_attempt() && host.is(record.attempt().destination())) {
    changed = fail_attempt(record, fenced);
  } else if (record.has_attempt() && host.is(record.owner())) {
    changed = ask(record, fenced);
  } else if (host.is(record.fallback())) {
    record.clear_fallback();
    changed = true;
  }
  if (host.is(record.owner()) && is_asked_to_shut_down(record) && record.power() != VmRecord::ON) {
    call_off_shutdown(record);
    changed = true;
  }
  if (!restart_destination(record).empty() && (host.is(record.restart_host()) || host.is(record.owner()))) {
    record.clear_restart_host();
    changed = true;
  }
  if (!drop_leftover(record, host, record.last_attempt())) return changed;
  fall_back_on_destinations_pause(record);
  return true;
}

// A host asks to recover only while it has no process, and this answer lets it start none.
bool decline_restart(VmRecord& record, const HostName& host, const Change& change, const std::string& reason) {
  // Its agent may have restarted since it ran, or have reported its end already.
  const bool has_run = record.running_run() != 0 || record.started_epoch() == record.epoch();
  if (change.kind() != Change::RECOVER || !has_run) return false;
  if (!recover(record, host, RunNumber{}, change)) return false;
  note_start_failure(record, reason);
  return true;
}

bool restart_elsewhere(VmRecord& record, const HostName& host, const Change& change) {
  const HostName destination{restart_destination(record)};
  if (destination.value.empty() || !decline_restart(record, host, change, "")) return false;
  record.clear_start_failures();
  record.set_newly_placed(true);
  return reassign(record, destination);
}

void withdraw_restart(VmRecord& record) {
  record.clear_restart_epoch();
  record.clear_restart_elsewhere();
  record.clear_restart_host();
  record.clear_shutdown_epoch();
}

void order_shutdown(VmRecord& record, const HostName& host) {
  record.set_shutdown_epoch(record.epoch());
  record.set_restart_host(host.value);
  hypervisor::is_real_guest(record.spec()) ? record.set_power(VmRecord::SHUT_DOWN)
                                           : record.set_restart_epoch(record.epoch());
}

void call_off_shutdown(VmRecord& record) {
  if (!is_asked_to_shut_down(record)) return;
  if (!hypervisor::is_real_guest(record.spec())) return withdraw_restart(record);
  record.clear_restart_host();
  record.set_power(VmRecord::ON);
}

bool finish_shutdown(VmRecord& record, const HostName& host, const Change& change) {
  const HostName destination{restart_destination(record)};
  if (!is_asked_to_shut_down(record) || destination.value.empty()) return false;
  const bool has_left = change.kind() == Change::POWERED_OFF
                            ? powered_off(record, host, change) && reassign(record, destination)
                            : !hypervisor::is_real_guest(record.spec()) && restart_elsewhere(record, host, change);
  if (!has_left) return false;
  record.set_newly_placed(true);
  record.set_fallback(host.value);
  return true;
}

bool reassign(VmRecord& record, const HostName& host) {
  if (record.has_attempt() || host.is(record.owner())) return false;
  const bool never_booted = record.epoch() == record.first_epoch();
  hand_on(record, host, RunNumber{});
  if (never_booted) record.set_first_epoch(record.epoch());
  return true;
}

}  // namespace baton::migration
