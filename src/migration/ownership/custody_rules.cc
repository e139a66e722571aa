// A host's side of the handover rules, numbered as in docs/design.md. Each function acts on the process where
// that is safe, and returns the change to the record that it wishes for, if any.
#include <fmt/core.h>

#include "hypervisor/backends.h"
#include "migration/ending.h"
#include "migration/ownership/custody.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"

namespace baton::migration {
namespace {

// They take under a second together, so a passing shortage does not move a VM, and a broken host does not keep it long.
constexpr uint32_t kStartsBeforeReport = 3;
// Outlasts a restart of the storage's server, and leaves time to run a VM elsewhere within 30 s of a fence.
constexpr Duration kStartWaitsForStorage = 20s;

const char* who_restarted(const cluster::VmRecord& record) {
  return is_asked_to_shut_down(record) ? "a drain restarted the VM" : "an operator restarted the VM";
}

std::optional<cluster::Ending> reason_to_refuse(const HostFacts& host, const v1::VmSpec& spec) {
  if (const std::string backend = hypervisor::backend_of(spec); !hypervisor::has_backend(host.spec, backend)) {
    return failed_ending(v1::REASON_INCOMPATIBLE, Retry::kMayHelp,
                         fmt::format("{} has no backend {}", host.name.value, backend), "add a host that has it");
  }
  for (const v1::DeviceGroup& group : spec.devices()) {
    if (group.count() == 0 || std::ranges::count(host.spec.device_models(), group.model()) > 0) continue;
    return failed_ending(v1::REASON_INCOMPATIBLE, Retry::kMayHelp,
                         fmt::format("{} has no devices of model {}", host.name.value, group.model()),
                         "add a host that has them");
  }
  if (host.processes < host.spec.vm_slots()) return std::nullopt;
  return failed_ending(v1::REASON_NO_CAPACITY, Retry::kMayHelp,
                       fmt::format("all {} slots of {} are taken", host.spec.vm_slots(), host.name.value),
                       "add a host, or free a slot");
}

}  // namespace

Custody::Wish Custody::reconcile(Time now, Actions& actions) {
  if (process_ == Process::kNone) return without_process(now, actions);
  if (process_ == Process::kHeld) return with_process(now, actions);
  if (process_ == Process::kSpent) return with_spent_process(actions);
  if (destination_ && record_holds(destination_->attempt())) follow_power_cut(actions);
  // A process that was adopted may turn out to be another VM of the same name.
  const bool is_this_vm = newest_epoch_started_ != 0 || (identified_ && record_describes(*identified_));
  if (process_ == Process::kSilent && is_this_vm && record().deleting()) kill("the VM is being deleted", actions);
  if (process_ == Process::kSilent && is_this_vm) follow_power_cut(actions);
  if (process_ == Process::kSilent && is_this_vm && identified_ && identified_->epoch() == record().restart_epoch())
    kill(who_restarted(record()), actions);
  return std::nullopt;
}

Custody::Wish Custody::without_process(Time now, Actions& actions) {
  const cluster::Attempt& attempt = record().attempt();
  if (next_start_) {
    const bool is_refused = claim_.doubts_marks() && !claim_.obstacle().why().empty();
    const bool is_called_off =
        record().power() != cluster::VmRecord::ON && (claim_.obstacle().disk_is_locked() || is_refused);
    const bool stands = !is_called_off && record().epoch() == next_start_->epoch() && host_.name.is(record().owner()) &&
                        record().lineage() == next_start_->identity().lineage() && !record().deleting();
    const bool is_cut_off = give_back_ == GiveBack::kIfCutOff && claim_.is_cut_off(now, kStartWaitsForStorage);
    const bool gives_back = stands && (is_cut_off || give_back_ == GiveBack::kAtOnce || claim_.is_stale());
    if (stands && !gives_back) return start_once_claimed(actions);
    if (is_cut_off) trouble_ = claim_.obstacle().why();
    if (gives_back) {
      failed_epoch_ = record().epoch();
      failed_starts_ = kStartsBeforeReport;
      journal_is_old_ = claim_.is_stale();
      if (journal_is_old_) trouble_ = "its journal lacks confirmed writes, so the store has been rolled back";
    }
    abandon_start();
  }
  if (!recovering_) {
    if (host_.name.is(attempt.destination())) return receive(actions);
    if (!host_.name.is(record().owner())) return std::nullopt;
    // Rules 3 and 6: the lost process may have given up, so this host may not trust the record's owner.
    if (record().has_attempt()) return settle_attempt();
    if (record().deleting() && !std::exchange(checkpoints_deleted_, true)) actions.add(action::Forget{});
    if (record().deleting()) return may_remove(record(), host_.name) ? Wish{change(Change::REMOVE, 0)} : std::nullopt;
    if (is_powered_off(record())) return leave_trace_of_stop();
    has_traced_stop_ = false;
    if (record().power() != cluster::VmRecord::ON) return change(Change::POWERED_OFF, 0);
    if (Wish report = report_failed_start()) return report;
    if (now < no_start_before_) return std::nullopt;
    if (view_.start_held()) return change(Change::STOPPED, 0);
    if (Wish instead = prepare_start(now); !recovering_) return instead;
  }
  Change recover = change(Change::RECOVER, 0);
  recover.set_epoch(*recovering_);
  return recover;
}

// Sets `recovering_`, or returns what the store should hear instead. No epoch is taken before the storage has answered.
// So the record itself goes on saying that no process has begun here, and a later agent can still give the VM back.
Custody::Wish Custody::prepare_start(Time now) {
  // A controller may answer by giving the VM to another host, which would need proof that the last process has ended.
  wants_to_start_ = claim_.settled();
  const bool is_new_here = record().epoch_run() == 0;
  const bool must_inquire = is_new_here || hypervisor::is_real_guest(record().spec());
  // For a process of an earlier run, the proof is this run's registration.
  if (wants_to_start_ && (must_inquire ? claim_.has_inquired() : claim_.registered())) {
    if (Wish correction = must_inquire ? correct_record() : std::nullopt) return correction;
    give_back_ = is_new_here ? GiveBack::kIfCutOff : GiveBack::kNever;
  } else if (wants_to_start_ && is_new_here && claim_.is_cut_off(now, kStartWaitsForStorage)) {
    give_back_ = GiveBack::kAtOnce;
    trouble_ = claim_.obstacle().why();
  } else {
    return claim_.obstacle().why().empty() ? std::nullopt : Wish{change(Change::STOPPED, 0)};
  }
  wants_to_start_ = false;
  recovering_ = record().epoch();
  return std::nullopt;
}

Custody::Wish Custody::with_spent_process(Actions& actions) {
  if (!claim_.has_calls_left()) kill({}, actions);
  if (claim_.obstacle().why().empty()) return std::nullopt;
  const cluster::Attempt& attempt = record().attempt();
  if (host_.name.is(attempt.destination()) && attempt.number() == never_ran_) return change(Change::REFUSE, never_ran_);
  return host_.name.is(record().owner()) ? Wish{change(Change::STOPPED, 0)} : std::nullopt;
}

// The hypervisor has said that the process is gone, and this agent starts only one for each epoch.
Custody::Wish Custody::report_failed_start() const {
  const bool first_failure = record().start_failures().empty();
  if (failed_epoch_ != record().epoch() || (first_failure && failed_starts_ < kStartsBeforeReport)) return std::nullopt;
  Change report = change(Change::START_FAILED, 0);
  report.set_epoch(failed_epoch_);
  report.set_reason(trouble_);
  report.set_journal_is_old(journal_is_old_);
  return report;
}

Custody::Wish Custody::report_start() const {
  if (!owns() || standing_.gave_up_to() != 0) return std::nullopt;
  if (standing_.suspended()) return record().running_run() == 0 ? std::nullopt : Wish{change(Change::STOPPED, 0)};
  // An adoption records that the process runs, but not how it began.
  const bool has_more_to_say =
      record().started_epoch() == record().epoch() && record().started_from().empty() && !standing_.from().empty();
  if (host_.run.is(record().running_run()) && !has_more_to_say) return std::nullopt;
  return change(Change::STARTED, 0);
}

Custody::Wish Custody::receive(Actions& actions) {
  const cluster::Attempt& attempt = record().attempt();
  // Rule 6: an attempt outlives neither its destination's agent nor its copy there.
  const bool fresh = host_.run.is(attempt.destination_run()) && attempt.number() > joined_ &&
                     attempt.state() == cluster::Attempt::OPEN;
  if (!fresh) return change(Change::REFUSE, attempt.number());

  joined_ = attempt.number();
  ending_ = reason_to_refuse(host_, record().spec());
  never_ran_ = 0;
  if (ending_) {
    actions.note("turned_away", ending_->failure().detail());
    return change(Change::REFUSE, attempt.number());
  }
  process_ = Process::kIncoming;
  trouble_.clear();
  claim_.on_process(holder(record().epoch() + 1, attempt.number()));
  destination_ = std::make_unique<Destination>(host_, record());
  owes_over_ = true;
  actions.add(action::Began{destination_->attempt(), attempt.migration(), false, HostName{record().owner()}});
  actions.add(action::Entered{v1::PHASE_SETUP});
  actions.add(action::Launch{hypervisor::backend_of(record().spec())});
  vm::Receive& receive = *actions.to_vm(destination_->attempt()).mutable_receive();
  *receive.mutable_spec() = record().spec();
  *receive.mutable_identity() = identity();
  receive.mutable_identity()->set_first_token(claim_.first_token());
  receive.set_epoch(record().epoch() + 1);
  return std::nullopt;
}

// Promise 7: a copy is ended only if the record of that very VM says that it has moved on, or is being deleted.
Custody::Wish Custody::with_process(Time now, Actions& actions) {
  if (!record_describes_process()) return leave_unrecorded(actions);
  if (record().epoch() > standing_.epoch()) {
    claim_.on_replaced(record());
    kill(given_up() ? "" : "another process has the right to run the VM", actions);
    return std::nullopt;
  }
  const uint64_t arrived_by = standing_.arrived_by();
  const bool view_has_caught_up = record().last_attempt() >= std::max(arrived_by, standing_.gave_up_to());
  if (!view_has_caught_up) return leave_unrecorded(actions);
  // Rule 5: the destination runs the VM at once, and then records itself as owner.
  const bool is_destination = host_.name.is(record().attempt().destination());
  if (is_destination && record_holds(AttemptNumber{arrived_by}) && !unrecorded_)
    return change(Change::CLAIM, arrived_by);
  if (!owns()) return leave_unrecorded(actions);
  take_off_list();
  return as_owner(now, actions);
}

Custody::Wish Custody::leave_unrecorded(Actions& actions) {
  if (!confirmed_ && !view_.predates_restore()) return change(Change::LOOK, 0);
  if (!std::exchange(unrecorded_, true)) {
    actions.note("unrecorded", "the records do not account for this VM, so it is left as it is; see `baton vm list`");
  }
  // With no attempt under way, a process that runs now can no longer give up.
  if (!source_ && !std::exchange(asked_to_describe_, true)) actions.to_vm({}).mutable_describe();
  // The process is not the one that the record describes, so the record can go, and the copy be adopted in its place.
  if (may_remove(record(), host_.name)) return change(Change::REMOVE, 0);
  if (!host_.name.is(record().attempt().destination())) return std::nullopt;
  // A source that names no lineage in its offer may have given this very copy its grant, before a restore was heard of.
  const cluster::Attempt& attempt = record().attempt();
  if (attempt.state() != cluster::Attempt::OPEN && attempt.number() == standing_.arrived_by()) return std::nullopt;
  Change refusal = change(Change::REFUSE, attempt.number());
  *refusal.mutable_ending() = failed_ending(v1::REASON_INCOMPATIBLE, Retry::kMayHelp,
                                            host_.name.value + " holds an unrecorded VM of the same name",
                                            "end that one, or choose another destination");
  return refusal;
}

void Custody::end_unrecorded(const cluster::Copy& copy, Actions& actions) {
  if (unrecorded_ && is_same_copy(copy, bare_copy())) kill("an operator ended this unrecorded copy", actions);
}

Custody::Wish Custody::as_owner(Time now, Actions& actions) {
  // To an attempt, a cut of the power is the same as a crash.
  follow_power_cut(actions);
  if (process_ == Process::kDying) return std::nullopt;
  const cluster::Attempt& attempt = record().attempt();
  if (const uint64_t gave_up_to = standing_.gave_up_to(); gave_up_to != 0) {
    // Rule 5: no timeout resumes it. Only the record's word that the destination will never run it does.
    if (record_holds(AttemptNumber{gave_up_to})) {
      return !source_ || source_->wants_to_ask(now) ? await_destination(now) : std::nullopt;
    }
    if (view_.start_held()) return change(Change::STOPPED, 0);
    resume_once_claimed(now, actions);
    // The handover is no longer in doubt, so the VM would be listed as running while it waits for the storage.
    const bool awaits_storage = !claim_.obstacle().why().empty() && !claim_.obstacle().has_claimed_by();
    return awaits_storage && record().running_run() != 0 ? Wish{change(Change::STOPPED, 0)} : std::nullopt;
  }
  follow_restart(now, actions);
  // The last attempt's source may still wait for a process that hangs.
  if (record().deleting() && !record().has_attempt()) kill("the VM is being deleted", actions);
  if (process_ == Process::kDying) return std::nullopt;
  if (source_ && record_holds(source_->attempt()) && attempt.tightenings_heard() < attempt.tightenings() &&
      source_->keeps_to_its_record())
    return change(Change::HEARD, attempt.number());
  if (source_) return source_->wants_arm() ? Wish{change(Change::ARM, source_->attempt().value)} : std::nullopt;
  if (!record().has_attempt()) return std::nullopt;

  const bool fresh =
      host_.run.is(attempt.source_run()) && attempt.number() > joined_ && attempt.state() == cluster::Attempt::OPEN;
  if (grant_is_withheld()) return settle_attempt();
  if (!fresh) {
    // Rule 3: the live process never gave up to this attempt. Once it promises never to, the source may close it.
    return renounce(attempt.number(), actions) ? Wish{change(Change::CLOSE, attempt.number())} : std::nullopt;
  }
  joined_ = attempt.number();
  ending_.reset();
  source_ = std::make_unique<Source>(host_, record(), queue_left_at_);
  owes_over_ = true;
  actions.add(action::Began{source_->attempt(), attempt.migration(), true, HostName{attempt.destination()}});
  actions.add(action::Entered{v1::PHASE_SETUP});
  return std::nullopt;
}

bool Custody::restart_is_ordered() const {
  return owns() && record().restart_epoch() == standing_.epoch();
}

void Custody::follow_restart(Time now, Actions& actions) {
  if (restart_is_ordered() && claim_.is_checking() && claim_.has_heard_lately(now))
    kill(who_restarted(record()), actions);
}

// The button is pressed only while the guest's own record says so. A record that has been lost says nothing.
void Custody::follow_power_button(Actions& actions) {
  const bool has_heard_from_store = view_.has_record() || view_.predates_restore() || confirmed_;
  if (!runs() || !has_heard_from_store) return;
  const bool presses = owns() && record().power() == cluster::VmRecord::SHUT_DOWN;
  // An earlier agent may have begun it. The processes that can be told to stop are those that have a console.
  if (!presses && !presses_power_button_.value_or(standing_.has_console())) return;
  if (std::exchange(presses_power_button_, presses) == presses) return;
  presses ? actions.to_vm({}).mutable_shut_down() : actions.to_vm({}).mutable_keep_running();
}

void Custody::follow_power_cut(Actions& actions) {
  if (record().power() != cluster::VmRecord::OFF) return;
  power_is_cut_ = true;
  kill("an operator cut the VM's power", actions);
}

// Promise 4: a host says that it is clean only once the process is gone, or has put the attempt behind it.
Custody::Wish Custody::release(Actions& actions) {
  const auto leftover = std::ranges::find(record().leftovers(), host_.name.value, &cluster::Leftover::host);
  if (leftover == record().leftovers().end()) return std::nullopt;
  const uint64_t attempt = leftover->attempt();
  bool clean = !has_process() || unrecorded_;
  if (source_ || destination_) {
    clean = joined_ > attempt;
  } else if (owns() && standing_.gave_up_to() == 0) {
    clean = renounce(attempt, actions);
  }
  return clean ? Wish{change(Change::RELEASE, attempt)} : std::nullopt;
}

// True once the process has promised.
bool Custody::renounce(uint64_t attempt, Actions& actions) {
  if (renounced_ >= attempt) return true;
  if (renouncing_ < attempt) {
    renouncing_ = attempt;
    actions.to_vm(AttemptNumber{attempt}).mutable_renounce();
  }
  return false;
}

// With no `why`, it is the ordinary end of an attempt.
void Custody::kill(std::string_view why, Actions& actions) {
  if (process_ == Process::kNone || process_ == Process::kDying) return;
  if (!why.empty()) actions.note("process_ended", std::string(why));
  process_ = Process::kDying;
  // It would otherwise be listed as a running copy until it has exited, even if it had given the VM up.
  description_.reset();
  actions.add(action::Kill{});
  actions.add(action::Forget{});
}

}  // namespace baton::migration
