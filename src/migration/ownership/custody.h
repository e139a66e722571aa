// One host's duties toward one VM: keeps the VM's process here in line with the VM's record in the store.
//
// It remembers nothing that it cannot lose. What to do next follows from the newest view of the record and from
// what the process says of itself, so a restarted agent takes the same path as any other. A view may be old.
// Everything done on its strength is either checked by the store, or rests on a fact that stays true: that an
// epoch was passed, or that an attempt ended as it did. Since the store may lose records, no copy runs on their word
// alone: it also needs the VM's claim (storage/claimant.h).
#pragma once

#include <memory>
#include <optional>

#include "baton/cluster.pb.h"
#include "migration/ownership/journal_relay.h"
#include "migration/protocol/destination.h"
#include "migration/protocol/source.h"
#include "storage/claimant.h"
#include "storage/guest_mark.h"

namespace baton::migration {

class Custody {
 public:
  // `adopted`: an earlier agent left a process, which has yet to say where it stands.
  Custody(const HostFacts& host, storage::Registry& registry, const VmName& vm, bool adopted);

  void on_view(Time now, const cluster::RecordView& view);
  void on_reply(Time now, const cluster::ChangeReply& reply);
  void on_appended(const journal::Appended& appended, Actions& actions);
  // A new stream to a controller has begun. `listed`: its list of this host's records had this one.
  void on_attached(bool listed);
  // The store has lost writes, so every view so far may be wrong. This ends the attempt, if there is one.
  void forget_record();
  void on_vm_event(Time now, const vm::Event& event, Actions& actions);
  void on_vm_exit(Time now, Actions& actions);
  // The process has stopped answering pings. That holds until it answers one.
  void on_unresponsive() { unresponsive_ = true; }
  // An operator's order. It does nothing unless that is this copy, and the records still do not account for it.
  void end_unrecorded(const cluster::Copy& copy, Actions& actions);
  // Call after any event, to this or to its source or destination, and at the time that it returns.
  Time advance(Time now, const Flow& flow, Actions& actions);

  // Null unless the host has that part in an attempt.
  Source* source() { return source_.get(); }
  Destination* destination() { return destination_.get(); }
  const Source* source() const { return source_.get(); }
  const Destination* destination() const { return destination_.get(); }
  const cluster::VmRecord& record() const { return view_.record(); }

  bool has_process() const { return process_ != Process::kNone; }
  bool runs() const { return process_ == Process::kHeld && standing_.gave_up_to() == 0; }
  bool given_up() const { return process_ == Process::kHeld && standing_.gave_up_to() != 0; }
  // It runs here, under an epoch that the record confirms, and no attempt is under way.
  bool at_rest() const;
  // Nothing of the VM is left here, and the record asks nothing of this host.
  bool finished() const;
  bool has_record() const { return view_.has_record(); }
  // The records do not account for the process, so it is left as it is.
  bool unrecorded() const { return unrecorded_; }
  // Whether there is a process that controllers should know of, since no record accounts for it.
  bool is_listed() const;
  // For one that is listed. The caller adds the VM's name.
  cluster::Copy copy() const;
  // How the process began, and why the last one failed.
  const std::string& started_from() const { return standing_.from(); }
  uint64_t process_epoch() const { return standing_.epoch(); }
  const std::string& trouble() const { return trouble_; }
  // What keeps the VM from starting, moving or confirming a write. Its `why` is empty if nothing does.
  const cluster::ClaimObstacle& claim_obstacle() const {
    if (!mark_obstacle_.why().empty()) return mark_obstacle_;
    return claim_.obstacle().why().empty() ? journal_.obstacle() : claim_.obstacle();
  }
  // The source has asked for a turn to pause, and must get none until the storage has answered this host.
  bool withholds_turn(Time now) const;
  // It would get none for that reason, if it asked.
  bool would_withhold_turn(Time now) const;

 private:
  enum class Process {
    kNone,
    // Adopted or launched, and yet to say where it stands.
    kSilent,
    // A destination's copy that has not run.
    kIncoming,
    // It has run. `standing_` says the rest.
    kHeld,
    // Its guest has switched itself off, or never ran. It is kept to tell the next agent so, until the storage says it.
    kSpent,
    kDying,
  };
  // Whether a start that waits for the storage is given up, so that another host can have the VM.
  enum class GiveBack { kNever, kIfCutOff, kAtOnce };
  using Change = cluster::Change;
  using Wish = std::optional<Change>;

  void on_found(Time now, const vm::Standing& standing, Actions& actions);
  void on_guest_gone(const vm::Event& event, Actions& actions);
  void lose_attempt(Actions& actions);
  void withhold_grant();
  // For the record's attempt, when the process has given up or is gone.
  Change settle_attempt() const;
  bool grant_is_withheld() const;
  void record_powered_off(bool obeyed_button = false);
  void record_never_ran(uint64_t attempt);
  Time advance_attempt(Time now, const Flow& flow, Actions& actions);
  Time advance_destination(Time now, Actions& actions);
  void end_attempt(Actions& actions);
  Wish reconcile(Time now, Actions& actions);
  Wish without_process(Time now, Actions& actions);
  Wish prepare_start(Time now);
  Wish with_spent_process(Actions& actions);
  Wish receive(Actions& actions);
  Wish with_process(Time now, Actions& actions);
  Wish leave_unrecorded(Actions& actions);
  void take_off_list();
  Wish as_owner(Time now, Actions& actions);
  void follow_restart(Time now, Actions& actions);
  void follow_power_button(Actions& actions);
  void follow_power_cut(Actions& actions);
  Wish release(Actions& actions);
  Wish report_start() const;
  Wish report_failed_start() const;
  Time request(Time now, const Wish& wish, Actions& actions);

  Time advance_claim(Time now, Actions& actions);
  storage::Claimant::Need claim_needed() const;
  void pass_on_timing(Time now);
  storage::Claimant::Need claim_needed_to_arrive() const;
  bool needs_storage_soon() const;
  bool restart_is_ordered() const;
  claims::Holder holder(uint64_t epoch, uint64_t arrived_by) const;
  claims::Holder successor() const;
  void recognize(const vm::Standing& standing);
  void describe_guest_in(claims::Holder& holder) const;
  Wish correct_record() const;
  Wish correct_spec() const;
  Wish leave_trace_of_stop();
  bool awaits_claim(const Change& change) const;
  Wish notice_of(Change waiting) const;
  void follow_claim(Actions& actions);

  storage::GuestMarker::Need mark_needed(const Wish& wish) const;
  // `wish` is what would be asked of the store if the guest had no mark.
  Time advance_mark(Time now, Wish& wish);
  bool awaits_mark() const;

  Wish start_once_claimed(Actions& actions);
  void note_disks();
  void abandon_start();
  // While the record has the attempt that the process gave up to.
  Wish await_destination(Time now);
  void resume_once_claimed(Time now, Actions& actions);
  void kill(std::string_view why, Actions& actions);
  bool renounce(uint64_t attempt, Actions& actions);
  Change change(Change::Kind kind, uint64_t attempt) const;
  bool record_holds(AttemptNumber attempt) const { return attempt.is(record().attempt().number()); }
  bool owns() const;
  // Null unless the process may append to its journal.
  const cluster::VmRecord* record_for_journal() const;
  // See describes() in generations.h.
  bool record_describes(const vm::Standing& process) const;
  bool record_describes_process() const { return record_describes(standing_); }
  vm::Identity identity() const;
  // Only what tells the process from other copies.
  static cluster::Copy bare_copy_of(const vm::Standing& process);
  cluster::Copy bare_copy() const { return bare_copy_of(standing_); }

  const HostFacts& host_;
  storage::Claimant claim_;
  storage::GuestMarker marker_;
  // Its `why` is empty unless a boot waits for a mark that the storage is slow to raise.
  cluster::ClaimObstacle mark_obstacle_;
  std::string noted_obstacle_;
  // The record lets the copy that gave up resume, as of the last `advance`.
  bool wants_to_resume_ = false;
  // Likewise, it asks for a new process, and nothing else stands in the way.
  bool wants_to_start_ = false;

  cluster::RecordView view_;
  // When the migration of the record's attempt left the queue. It means something only on the source.
  Time queue_left_at_ = kNever;
  // The view came from a write transaction. Otherwise, that it holds no record proves nothing.
  bool confirmed_ = false;
  bool wants_look_ = false;

  Process process_ = Process::kNone;
  vm::Standing standing_;
  bool unresponsive_ = false;
  // Which copy a process is that has not said so itself; and the last whose guest switched itself off.
  std::optional<vm::Standing> identified_;
  std::optional<vm::Standing> powered_off_;
  bool unrecorded_ = false;
  // What an unrecorded process says of itself, once it has ended its attempt.
  bool asked_to_describe_ = false;
  std::optional<vm::Description> description_;
  // From the last record of the process's VM, with that VM's id. It outlasts the record, for an adoption.
  std::optional<std::pair<uint64_t, v1::VmPolicy>> last_policy_;
  bool checkpoints_deleted_ = false;
  // The newest attempt that the process has been told to renounce; that it has; that it was reinstated after.
  uint64_t renouncing_ = 0;
  uint64_t renounced_ = 0;
  uint64_t reinstated_ = 0;
  JournalRelay journal_;

  // The epoch that a RECOVER is out for. Its reply brings the journal, so seeing its effect is not enough.
  std::optional<uint64_t> recovering_;
  // The store has given that epoch, and the process waits for its claim.
  std::optional<vm::Start> next_start_;
  GiveBack give_back_ = GiveBack::kNever;
  uint64_t newest_epoch_started_ = 0;
  Time no_start_before_{};
  uint32_t failed_starts_ = 0;
  // This agent has seen to it that the storage says so, since the guest was last stopped.
  bool has_traced_stop_ = false;
  // The epoch of the last process that this agent started in vain.
  uint64_t failed_epoch_ = 0;
  bool journal_is_old_ = false;
  std::string trouble_;
  // As the process was last told. Absent if that is not known.
  std::optional<bool> presses_power_button_;
  bool power_is_cut_ = false;
  // When a real guest's source stops waiting for the destination of this attempt, and whether it has as of the last
  // `advance`.
  std::pair<uint64_t, Time> take_back_at_{0, kNever};
  bool wants_claim_back_ = false;
  // The attempt whose copy of a real guest never ran here, until another begins.
  uint64_t never_ran_ = 0;

  // The newest attempt that this agent has taken part in. It takes part in each only once.
  uint64_t joined_ = 0;
  std::unique_ptr<Source> source_;
  std::unique_ptr<Destination> destination_;
  // An attempt that this agent has ended without its process's promise, and for which no grant will ever be sent.
  uint64_t withheld_ = 0;
  // How the newest attempt ended here.
  std::optional<cluster::Ending> ending_;
  bool owes_over_ = false;
  // A handover that an earlier agent left in doubt. Unless the VM resumes here, its destination measures it.
  struct FoundPause {
    uint64_t attempt = 0;
    Time began{};
    Duration length{};
  };
  FoundPause found_pause_;

  Wish requested_;
  Time request_again_at_{};
};

}  // namespace baton::migration
