// Where the handover meets the VM's claim: which claim the process needs, and what must wait for it.
#include "hypervisor/backends.h"
#include "migration/ending.h"
#include "migration/ownership/custody.h"
#include "migration/ownership/record.h"

namespace baton::migration {

using Need = storage::Claimant::Need;

Time Custody::advance_claim(Time now, Actions& actions) {
  const Need need = claim_needed();
  const bool has_successor = need == Need::kShare || need == Need::kResume;
  if (has_process() || !may_remove(record(), host_.name)) eraser_.reset();
  // The process's end is written only after the erasure. An operator may have deleted the VM in order to adopt another
  // copy, which would otherwise claim it, find this one's writes, and exit as stale.
  const Time due = eraser_ && !eraser_->finished() && claim_.registered()
                       ? eraser_->advance(now)
                       : claim_.advance(now, need, has_successor ? successor() : claims::Holder{});
  tell_process_of_claim(actions);
  const cluster::ClaimObstacle& obstacle = claim_obstacle();
  if (obstacle.why() == noted_obstacle_) return due;
  noted_obstacle_ = obstacle.why();
  if (!obstacle.why().empty()) {
    actions.note(obstacle.has_claimed_by() ? "claim_refused" : "claim_delayed", obstacle.why());
  }
  // The attempt has yet to hear of it.
  return now;
}

const cluster::ClaimObstacle& Custody::claim_obstacle() const {
  return eraser_ && !eraser_->obstacle().why().empty() ? eraser_->obstacle() : claim_.obstacle();
}

// Once the record has gone, nothing would say what is left to erase.
Custody::Wish Custody::remove_once_erased() {
  if (!eraser_) eraser_ = std::make_unique<storage::Eraser>(claim_.registry(), claim_.vm(), record().id());
  return eraser_ && eraser_->finished() ? Wish{change(Change::REMOVE, 0)} : std::nullopt;
}

void Custody::tell_process_of_claim(Actions& actions) {
  const uint64_t number = claim_.own_number();
  if (process_ != Process::kHeld || number == 0 || std::exchange(told_claim_, number) == number) return;
  vm::Claimed& claimed = *actions.to_vm({}).mutable_claimed();
  claimed.set_number(number);
  claimed.set_holds_arrival(claim_.holds_arrival());
}

Need Custody::claim_needed() const {
  if (next_start_) return Need::kStart;
  if (process_ == Process::kIncoming) {
    const bool asked_to_pause = claim_.need() == Need::kArrive || (destination_ && destination_->turn_wish());
    return asked_to_pause && claim_.receiver() ? Need::kArrive : Need::kReceive;
  }
  if (process_ != Process::kHeld || !claim_.knows_process()) return Need::kNothing;
  if (given_up()) return wants_to_resume_ ? Need::kResume : Need::kNothing;
  // Until the source is over, the process may have given up without the agent having heard.
  return source_ && source_->wants_claim() ? Need::kShare : Need::kRun;
}

// A VM that arrived while this host's mount had failed could confirm no write.
bool Custody::withholds_turn(Time now) const {
  return destination_ && destination_->turn_wish() && !destination_->in_pause() && !destination_->awaits_quiet() &&
         !claim_.has_heard_lately(now);
}

claims::Holder Custody::holder(uint64_t epoch, uint64_t arrived_by) const {
  claims::Holder holder;
  holder.set_vm_id(record().id());
  holder.set_lineage(record().lineage());
  holder.set_epoch(epoch);
  holder.set_arrived_by(arrived_by);
  return holder;
}

claims::Holder Custody::successor() const {
  return source_ ? source_->receiver() : holder(standing_.epoch() + 1, standing_.gave_up_to());
}

// The storage hears of each step before the store does. So a host that acts on a right record is never refused.
bool Custody::awaits_claim(const Change& change) const {
  switch (change.kind()) {
    case Change::ARM:
    case Change::CLAIM:
      return !claim_.holds_alone();
    case Change::CLOSE:
    case Change::RELEASE:
    case Change::START_FAILED:
    case Change::POWERED_OFF:
      return !claim_.settled();
    // Its registration is what shows that the processes of the host's earlier runs have ended.
    case Change::REFUSE:
      return !claim_.settled() || !(claim_.registered() || host_.run.is(record().attempt().destination_run()));
    case Change::REMOVE:
      return !claim_.settled() || !claim_.registered();
    default:
      return false;
  }
}

Custody::Wish Custody::start_once_claimed(Actions& actions) {
  if (!claim_.holds_alone()) {
    if (!record().has_attempt() || claim_.obstacle().why().empty()) return std::nullopt;
    Change withdrawal = change(Change::ASK, record().attempt().number());
    *withdrawal.mutable_ending() =
        failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "the VM has yet to start: " + claim_.obstacle().why());
    return withdrawal;
  }
  process_ = Process::kSilent;
  newest_epoch_started_ = next_start_->epoch();
  told_claim_ = claim_.own_number();
  next_start_->set_claim(told_claim_);
  if (!next_start_->first_boot()) actions.note("recovering");
  actions.add(action::Launch{hypervisor::backend_of(record().spec())});
  *actions.to_vm({}).mutable_start() = *std::exchange(next_start_, std::nullopt);
  return std::nullopt;
}

void Custody::abandon_start() {
  if (std::exchange(next_start_, std::nullopt)) claim_.on_process_ended();
}

void Custody::resume_once_claimed(Time now, Actions& actions) {
  wants_to_resume_ = true;
  if (claim_.is_stale()) {
    actions.note("stale_copy_dropped", "the destination ran the VM before it died, so the VM recovers instead");
    return kill({}, actions);
  }
  const uint64_t gave_up_to = standing_.gave_up_to();
  // A real guest writes to its disks as soon as it runs, which is before its host has claimed it.
  if (hypervisor::is_real_guest(record().spec()) && may_have_run_elsewhere(record(), gave_up_to)) {
    actions.note("stale_copy_dropped", "the destination may have run the guest before it died, so the guest restarts");
    return kill({}, actions);
  }
  if (!claim_.holds_alone() || std::exchange(reinstated_, gave_up_to) == gave_up_to) return;
  if (found_pause_.attempt == gave_up_to) found_pause_.length = now - found_pause_.began;
  actions.note("reinstated");
  actions.to_vm(AttemptNumber{gave_up_to}).mutable_reinstate();
}

}  // namespace baton::migration
