// Where the handover meets the VM's claim: which claim the process needs, and what must wait for it.
#include <fmt/core.h>

#include "hypervisor/backends.h"
#include "migration/ending.h"
#include "migration/ownership/custody.h"
#include "migration/ownership/record.h"
#include "migration/ownership/recovered_guest.h"
#include "qemu/settings/settings.h"
#include "storage/holders.h"

namespace baton::migration {

using Need = storage::Claimant::Need;

namespace {

// The requests about locks that QEMU 10.0 makes in a pause for each disk: to give it up, and to take it over.
constexpr int kLocksToLeave = 4;
constexpr int kLocksToArrive = 10;
// A destination that is alive has refused by then, if its storage is what holds it up.
constexpr Duration kWaitForDestination = 6s;

}  // namespace

Time Custody::advance_claim(Time now, Actions& actions) {
  claim_.keep_checking(needs_storage_soon());
  claim_.set_new_here(record().epoch_run() == 0);
  claim_.set_real_guest(hypervisor::is_real_guest(record().spec()));
  claim_.expect_shared_claim(destination_ ? destination_->shared_claim() : 0);
  claim_.set_reported_ends(record().leftovers());
  // Only a record from a backup can be older than another VM's claim on its name.
  const bool is_from_backup = is_as_recovered(record()) || record().backed_up().has_spec();
  claim_.look_back_for(is_from_backup ? record().id() : 0, was_stopped_before_recovery(record()));
  const Need need = claim_needed();
  const bool has_successor = need == Need::kShare || need == Need::kResume || need == Need::kResumeIfNeverRun;
  const bool had_calls_left = claim_.has_calls_left();
  const bool had_heard = claim_.has_heard_lately(now);
  Time due = claim_.advance(now, need, has_successor ? successor() : claims::Holder{});
  // The attempt, or a restart, waits for this.
  if (claim_.is_checking() && !had_heard && claim_.has_heard_lately(now)) due = now;
  pass_on_timing(now);
  follow_claim(actions);
  const cluster::ClaimObstacle& obstacle = claim_.obstacle();
  // An end may turn out to need no call, and then no answer wakes what waits for it.
  if (obstacle.why() == noted_obstacle_) return had_calls_left && !claim_.has_calls_left() ? now : due;
  noted_obstacle_ = obstacle.why();
  if (!obstacle.why().empty()) {
    actions.note(obstacle.has_claimed_by() ? "claim_refused" : "claim_delayed", obstacle.why());
  }
  // The attempt has yet to hear of it.
  return now;
}

void Custody::pass_on_timing(Time now) {
  const storage::PauseTimer::Timing* timing = claim_.timing(now);
  if (!timing) return;
  const Duration one_lock_each = record().spec().qemu().disks_size() * timing->lock;
  if (source_) source_->set_lock_time(kLocksToLeave * one_lock_each);
  if (destination_ && destination_->claims_first())
    destination_->set_claim_time(timing->claim + kLocksToArrive * one_lock_each);
}

Need Custody::claim_needed_to_arrive() const {
  if (destination_ && destination_->takes_over()) return Need::kTakeOver;
  if (!destination_ || !destination_->expects_shared_claim() || !claim_.receiver()) return Need::kReceive;
  return destination_->claims_first() ? Need::kPrepareTakeOver : Need::kSeeShared;
}

Need Custody::claim_needed() const {
  if (next_start_) return Need::kStart;
  if (wants_to_start_) return Need::kInquire;
  if (process_ == Process::kIncoming) return claim_needed_to_arrive();
  if (process_ != Process::kHeld || !claim_.knows_process()) return Need::kNothing;
  if (given_up()) {
    if (!wants_to_resume_) return wants_claim_back_ ? Need::kTakeBack : Need::kNothing;
    // A real guest writes to its disks as soon as it runs, and a destination may claim only then.
    const bool needs_proof =
        hypervisor::is_real_guest(record().spec()) && may_have_run_elsewhere(record(), standing_.gave_up_to());
    return needs_proof ? Need::kResumeIfNeverRun : Need::kResume;
  }
  // It would otherwise take the claim back whenever the copy that the records name was restarted.
  if (standing_.suspended() && !owns() && !host_.name.is(record().attempt().destination())) return Need::kNothing;
  // Until the source is over, the process may have given up without the agent having heard.
  return source_ && source_->wants_claim() ? Need::kShare : Need::kRun;
}

// Precopy may have taken minutes, and the mount have failed since. A real guest's pause flushes its disks, and a VM
// that is ended for a restart stays down until its end has been written.
bool Custody::needs_storage_soon() const {
  if (process_ == Process::kIncoming) {
    return destination_ && !destination_->in_pause() && !destination_->had_finish() && claim_.receiver() &&
           (destination_->has_asked_for_a_turn() || destination_->was_probed());
  }
  if (!runs() || !claim_.knows_process()) return false;
  return restart_is_ordered() || (source_ && source_->wants_claim() && hypervisor::is_real_guest(record().spec()));
}

// A VM that arrived while this host's mount had failed could confirm no write.
bool Custody::withholds_turn(Time now) const {
  return destination_ && destination_->turn_wish() && !destination_->in_pause() && !destination_->awaits_quiet() &&
         !claim_.is_ready(now);
}

bool Custody::would_withhold_turn(Time now) const {
  if (!destination_ || !destination_->was_probed() || destination_->in_pause() || destination_->had_finish())
    return withholds_turn(now);
  return claim_.is_checking() && (!claim_.has_heard_lately(now) || withholds_turn(now));
}

claims::Holder Custody::holder(uint64_t epoch, uint64_t arrived_by) const {
  claims::Holder holder;
  holder.set_vm_id(record().id());
  holder.set_lineage(record().lineage());
  holder.set_epoch(epoch);
  holder.set_arrived_by(arrived_by);
  describe_guest_in(holder);
  return holder;
}

void Custody::describe_guest_in(claims::Holder& holder) const {
  if (!hypervisor::is_real_guest(record().spec())) return;
  *holder.mutable_spec() = record().spec();
  holder.mutable_spec()->DiscardUnknownFields();
  *holder.mutable_earlier_lineages() = record().backed_up().lineages();
}

claims::Holder Custody::successor() const {
  return source_ ? source_->receiver() : holder(standing_.epoch() + 1, standing_.gave_up_to());
}

// For a process that an earlier agent left.
void Custody::recognize(const vm::Standing& standing) {
  if (claim_.knows_process()) return;
  claims::Holder adopted = storage::holder_of(standing);
  if (record_describes(standing) && standing.epoch() == record().epoch()) describe_guest_in(adopted);
  claim_.on_process(std::move(adopted));
}

// Once the storage has answered an inquiry: what it knows of the guest and the record does not.
Custody::Wish Custody::correct_record() const {
  if (Wish correction = correct_spec()) return correction;
  if (!has_unrecorded_stop(record(), {claim_.powered_off(), claim_.last_to_run()})) return std::nullopt;
  Change report = change(Change::POWERED_OFF, 0);
  if (claim_.obeyed_button()) report.set_obeyed_button(true);
  return report;
}

Custody::Wish Custody::correct_spec() const {
  const claims::Holder* last = claim_.last_to_run();
  if (!last || !has_later_spec(*last, record())) return std::nullopt;
  Change correction = change(Change::CORRECT_SPEC, 0);
  correction.set_epoch(record().epoch());
  *correction.mutable_spec() = last->spec();
  return correction;
}

// A guest that is stopped while it is down has no process whose end would say so, and `vm recover` would boot it.
// The stop may have come while its host was away, so an agent looks once at every stopped guest that it has.
Custody::Wish Custody::leave_trace_of_stop() {
  wants_to_start_ = !has_traced_stop_ && claim_.settled();
  if (!wants_to_start_ || !claim_.has_inquired()) return std::nullopt;
  if (Wish correction = correct_spec()) return correction;
  claim_.record_stop(record());
  has_traced_stop_ = true;
  wants_to_start_ = false;
  return std::nullopt;
}

// The storage hears of each step before the store does. So a host that acts on a right record is never refused.
bool Custody::awaits_claim(const Change& change) const {
  switch (change.kind()) {
    case Change::ARM:
    case Change::CLAIM:
      return !claim_.holds_alone();
    case Change::RELEASE: {
      // An earlier run's end may be only in the record. This run's registration takes its place.
      const auto has_end = [this](const cluster::Leftover& each) {
        return host_.name.is(each.host()) && each.has_unwritten_end();
      };
      return !claim_.settled() || (!claim_.registered() && std::ranges::any_of(record().leftovers(), has_end));
    }
    case Change::CLOSE:
    case Change::START_FAILED:
    case Change::POWERED_OFF:
      return !claim_.settled();
    case Change::REFUSE:
      // Its registration is what shows that the processes of the host's earlier runs have ended.
      return !claim_.settled() || !(claim_.registered() || host_.run.is(record().attempt().destination_run()));
    case Change::REMOVE:
      return !claim_.settled() || !claim_.registered();
    default:
      return false;
  }
}

// What the store may hear while that change waits for the storage.
Custody::Wish Custody::notice_of(Change waiting) const {
  // No other host should wait for this one's mount. It can write the end itself, or shut a real guest's copy out.
  if (waiting.kind() == Change::REFUSE && !claim_.obstacle().why().empty()) {
    if (auto end = claim_.unwritten_end(waiting.attempt())) *waiting.mutable_unwritten_end() = *std::move(end);
    if (waiting.has_unwritten_end() || waiting.ending().never_granted()) return waiting;
  }
  // A migration that has failed must not be shown as running, and take new settings, while the storage is away.
  const bool ends_attempt = waiting.kind() == Change::CLOSE || waiting.kind() == Change::REFUSE;
  const bool is_news = record().attempt().state() == cluster::Attempt::ARMED && !record().attempt().has_aborted();
  if (!ends_attempt || waiting.ending().retry() || !is_news) return std::nullopt;
  // One that is cancelled takes none anyway, so the usual short wait is not worth a write.
  if (record().attempt().cancel() && claim_.obstacle().why().empty()) return std::nullopt;
  waiting.set_kind(Change::ABORT);
  return waiting;
}

// After a false fence. The copy is kept, since it may be the one that an operator wants.
void Custody::follow_claim(Actions& actions) {
  if (!runs()) return;
  const bool suspend = standing_.suspended() ? !owns() || !claim_.holds_alone() : claim_.is_overtaken();
  if (suspend == standing_.suspended()) return;
  standing_.set_suspended(suspend);
  actions.note(suspend ? "copy_suspended" : "copy_resumed", claim_.obstacle().why());
  actions.to_vm({}).set_suspend(suspend);
}

Custody::Wish Custody::start_once_claimed(Actions& actions) {
  if (!claim_.may_start()) {
    if (!record().has_attempt() || claim_.obstacle().why().empty()) return std::nullopt;
    Change withdrawal = change(Change::ASK, record().attempt().number());
    *withdrawal.mutable_ending() =
        failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "the VM has yet to start: " + claim_.obstacle().why());
    return withdrawal;
  }
  if (awaits_mark()) return std::nullopt;
  process_ = Process::kSilent;
  newest_epoch_started_ = next_start_->epoch();
  next_start_->mutable_identity()->set_first_token(claim_.first_token());
  if (!next_start_->first_boot()) actions.note("recovering");
  actions.add(action::Launch{hypervisor::backend_of(record().spec())});
  *actions.to_vm({}).mutable_start() = *std::exchange(next_start_, std::nullopt);
  return std::nullopt;
}

void Custody::note_disks() {
  std::vector<std::string> images;
  for (const v1::QemuDisk& disk : record().spec().qemu().disks()) {
    if (!disk.read_only()) images.push_back(fmt::format("{}/{}", qemu::kImageFolder, disk.image()));
  }
  claim_.on_disks(std::move(images), record());
}

void Custody::abandon_start() {
  if (std::exchange(next_start_, std::nullopt)) claim_.on_process_ended();
}

// A real guest runs only on the side that takes the claim after the shared one. So its source need not wait for a
// destination that has died before it claimed. tests/spin/take_back.pml checks that.
Custody::Wish Custody::await_destination(Time now) {
  const cluster::Attempt& attempt = record().attempt();
  if (!hypervisor::is_real_guest(record().spec()) || attempt.state() != cluster::Attempt::ASKED)
    return settle_attempt();
  if (take_back_at_.first != attempt.number()) take_back_at_ = {attempt.number(), now + kWaitForDestination};
  // Without a controller it could not resume, whereas the destination might yet run.
  wants_claim_back_ = now >= take_back_at_.second && host_.attached;
  if (!wants_claim_back_ || !claim_.holds_alone()) return settle_attempt();
  Change close = change(Change::CLOSE, attempt.number());
  close.set_has_taken_claim(true);
  *close.mutable_ending() = failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp,
                                          fmt::format("host {} did not take the guest over within {}",
                                                      attempt.destination(), to_string(kWaitForDestination)),
                                          "check that host");
  close.mutable_ending()->set_never_granted(true);
  return close;
}

void Custody::resume_once_claimed(Time now, Actions& actions) {
  wants_to_resume_ = true;
  if (claim_.is_stale()) {
    actions.note("stale_copy_dropped", "the destination may have run the VM before it died, so the VM starts again");
    return kill({}, actions);
  }
  const uint64_t gave_up_to = standing_.gave_up_to();
  if (!claim_.holds_alone() || std::exchange(reinstated_, gave_up_to) == gave_up_to) return;
  if (found_pause_.attempt == gave_up_to) found_pause_.length = now - found_pause_.began;
  actions.note("reinstated");
  actions.to_vm(AttemptNumber{gave_up_to}).mutable_reinstate();
}

}  // namespace baton::migration
