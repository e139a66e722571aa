// One host's claims on one VM. A copy runs only while the newest claim in the VM's folder names it.
//
// Claims are numbered files, and the storage creates each number once. A claim may leave out a process that the last
// one named only if there is proof that it has ended, or if the claim is by the copy that runs and was named too. So
// the rule rests on no record, no clock and no lock, and a stale read can only delay it. tests/spin/claims.pml checks
// it. series.h says how that still holds once old claims are deleted.
//
//   start     [source]
//   share     [source, destination]   before the pause, in which the grant decides between them
//   run       [destination]           or [source], if it never gave up
//   resume    [source]                if it did, with proof that the destination has ended
//
// What a real guest does cannot be taken back, so its destination claims first and runs it afterwards. The claim after
// the shared one then says on which side the guest goes on, whoever dies. tests/spin/real_guest.pml checks that.
#pragma once

#include "storage/journal_mark.h"
#include "storage/registry.h"

namespace baton::storage {

class Claimant {
 public:
  enum class Need {
    kNothing,
    // With no process: to have read the newest claim, and how its processes ended. But see `look_back_for`.
    kInquire,
    // To have drafted the claim that names this process alone, which shows that the storage takes this host's writes,
    // before it tells a source to name the process.
    kReceive,
    // To have read the claim that names this process beside its source, before that may pause. It shows that the two
    // hosts have one storage, and that this one sees what the other writes.
    kSeeShared,
    // The same, before a pause that has to publish that draft.
    kPrepareTakeOver,
    // To be named alone: before the process starts; while it runs and can give the VM to nobody; before it resumes.
    kStart,
    kRun,
    kResume,
    // The same, and to have the storage's proof that the successor never ran the VM.
    kResumeIfNeverRun,
    // To be named alone, by the claim after the shared one, before a destination runs the VM.
    kTakeOver,
    // The same, by a real guest's source that has given up, unless its destination has been first.
    kTakeBack,
    // To be named together with the destination.
    kShare,
  };

  // `adopted`: an earlier run left a process.
  Claimant(Registry& registry, VmName vm, bool adopted);

  // The host has a process of the VM, or is about to. `process` has the fields that the process remembers.
  void on_process(claims::Holder process);
  // That process is to start from the record's journal, which holds so many inputs. See journal_mark.h.
  void on_journal(const cluster::VmRecord& record, uint64_t length);
  // That process is to write these images, so kStart is not met while an earlier one's lock is on any of them,
  // or the marks show the folder to be an old copy for that guest.
  void on_disks(std::vector<std::string> images, const cluster::VmRecord& guest = {});
  // The process will never run the VM again, though it may have yet to exit.
  void record_end(const claims::End& end);
  // A destination that this host's claim may name will never get its grant. That is its end, whatever its host says.
  void record_no_grant(const claims::Holder& destination);
  // An attempt with that destination has failed. If its host has crashed, nobody else would remove its draft.
  void discard_draft_of(const claims::Holder& destination);
  // The process has read a claim that leaves it out, so the one that this host remembers is not the newest.
  void on_overtaken();
  // The record says that the process has been replaced. If that was by the destination in this host's claim, that has
  // claimed alone, so the process's end is of no use to anyone.
  void on_replaced(const cluster::VmRecord& record);
  // The process has exited, or will never be launched. That may be an adopted one that never said what it was.
  void on_process_ended();
  // Other hosts' ends that the record carries. Each stays true whatever the store loses, since no token is used twice.
  void set_reported_ends(const google::protobuf::RepeatedPtrField<cluster::Leftover>& leftovers);
  // Unless this is 0, an inquiry is about the newest claim on that VM, even if others have had its name since.
  // With `past_failed_starts`, it is about the newest whose process ran, or after which the guest was stopped.
  void look_back_for(uint64_t vm_id, bool past_failed_starts = false);
  // While this is on, it keeps `has_heard_lately` true if it can. The calls for that are shared by the host's VMs.
  void keep_checking(bool on);
  // While this is on, an inquiry is for a VM that the host would take on, which a mount that is refused must not.
  void set_new_here(bool on) { is_new_here_ = on; }
  // While this is on, the calls for a migration go through the host's CallQueue.
  void set_real_guest(bool on) { is_real_guest_ = on; }
  // By the source's word, which saves a search and is not trusted. 0 if it has given none.
  void expect_shared_claim(uint64_t number) { expected_number_ = number; }
  // Works toward `need`. Call after any event, and at the time that it returns. `successor` is the process that the VM
  // is about to be given to, for kShare, or was given to, for resuming.
  Time advance(Time now, Need need, const claims::Holder& successor);

  bool registered() const { return registry_.registered(); }
  bool knows_process() const { return process_.has_value(); }
  // For the process to remember.
  uint64_t first_token() const { return process_ ? process_->first_token() : 0; }
  // The newest claim names the process, as far as this host knows: with or without another; alone; with that one.
  bool holds() const { return process_ && names(*process_); }
  bool holds_alone() const { return holds() && newest_.holders_size() == 1 && !unconfirmed_; }
  // For a process that starts under the newest claim: see journal_mark.h.
  uint64_t journal_branch() const { return number_ > 0 ? number_ - 1 : 0; }
  bool may_start() const { return holds_alone() && disks_to_check_.empty(); }
  bool shares_with(const claims::Holder& destination) const;
  uint64_t number() const { return number_; }
  // Null until kReceive is met.
  const claims::Holder* receiver() const { return announced_ ? &*process_ : nullptr; }
  bool is_checking() const { return checking_; }
  // The storage has taken a write within the last seconds. Outside a migration, that was since the checks began.
  bool has_heard_lately(Time now) const;
  // That, and the need is met: the storage will not hold up a pause. And whether it has not been so for that long.
  bool is_ready(Time now) const { return is_met() && has_heard_lately(now); }
  bool stays_unready(Time now, Duration at_least) const;
  // Null unless the storage has been timed lately.
  const PauseTimer::Timing* timing(Time now) const { return registry_.pause_timer().latest(now); }
  // The copy cannot resume: its successor has ended, and ran the VM or may have. Or it cannot start, since its journal
  // lacks confirmed writes.
  bool is_stale() const { return stale_; }
  // The process has been refused, and the newest claim is neither for this copy nor for one that it descends from.
  bool is_overtaken() const;
  // No claim is made until the folder has passed check_marks().
  bool doubts_marks() const { return guest_to_check_ != nullptr; }
  // A destination's source has taken the claim after the shared one, so this copy can never run.
  bool is_shut_out() const {
    return need_ == Need::kTakeOver && named_by_ != 0 && named_by_ < number_ && !holds() && !newest_.holders().empty();
  }
  bool has_inquired() const { return need_ == Need::kInquire && is_met(); }
  // Once it has: the process of that claim whose guest switched itself off, or null.
  const claims::Holder* powered_off() const;
  // Likewise, whether that guest did so after its power button had been pressed.
  bool obeyed_button() const { return powered_off() && ends_read_.at(powered_off()->token()).obeyed_button(); }
  // Likewise, that claim's only process or its source; and the same, unless that failed to start.
  const claims::Holder* last_to_claim() const;
  const claims::Holder* last_to_run() const;
  // Likewise: has the storage say that the guest has been stopped since that claim, unless the record is older.
  void record_stop(const cluster::VmRecord& record);
  // Of a claim or an end that the storage is still to be told.
  bool has_calls_left() const { return unconfirmed_ || !exited_.empty() || !ends_to_write_.empty(); }
  // Of the process that this attempt was to bring, if that has ended and the storage has yet to be told.
  std::optional<cluster::UnwrittenEnd> unwritten_end(uint64_t attempt) const;
  // No later start will have to wait for this host because of a process or an attempt that is over.
  bool settled() const;
  // The storage has served no read for that long, and no claim of this host's can yet appear.
  bool is_cut_off(Time now, Duration at_least) const;
  // Its `why` is empty unless the need has been refused, or the storage has failed or is slow.
  const cluster::ClaimObstacle& obstacle() const { return obstacle_; }

 private:
  struct Exit {
    claims::Holder process;
    claims::End end;
    bool adopted = false;
    // It goes to the stop file.
    bool is_later_stop = false;
  };

  struct Journal {
    MarkFiles files;
    uint64_t length = 0;
  };

  struct Draft {
    std::string path;
    std::string text;
    bool is_written = false;
  };

  struct EarlierClaim {
    uint64_t number = 0;
    claims::Claim claim;
    bool may_be_deleted = false;
  };

  bool is_met() const;
  bool resumes() const { return need_ == Need::kResume || need_ == Need::kResumeIfNeverRun; }
  bool awaits_shared_claim() const { return need_ == Need::kSeeShared || need_ == Need::kPrepareTakeOver; }
  bool can_take_back() const;
  bool is_turned_away() const;
  bool doubts_disks() const;
  bool awaits_registry() const { return dropped_ && !registry_.is_up_to_date(); }
  bool names(const claims::Holder& holder) const;
  bool is_process(const claims::Holder& holder) const { return stands_for(holder, *process_, adopted_); }
  bool stands_for(const claims::Holder& holder, const claims::Holder& process, bool adopted) const;
  const claims::Claim& inquired_claim() const { return earlier_ ? earlier_->claim : newest_; }
  uint64_t number_to_read_back() const;
  const claims::Holder* with_unread_end() const;
  const claims::Holder* with_unread_stop() const;
  bool has_ended(const claims::Holder& holder) const;
  void forget_process();
  void start_over();
  void check_invariants() const;
  Time check_storage(Time now);
  Time work(Time now);
  void take_step();
  void read_newest();
  void on_newest(const Result& result);
  void list_own_ends();
  void write_end();
  void inquire();
  void read_earlier(uint64_t number);
  void read_stop(const claims::Holder& holder);
  void read_end(const claims::Holder& holder);
  void check_journal();
  claims::Claim claim_to_write() const;
  bool has_draft_of(const claims::Claim& claim) const;
  void write_draft();
  void on_draft(const Result& result, uint64_t known);
  void discard_draft();
  void check_mark();
  void check_disk();
  uint64_t next_number() const { return number_after(number_, newest_.sealed()); }
  bool should_seal() const;
  bool lacks_floor() const { return current_ && newest_.sealed() && floor_ < number_; }
  bool must_keep_earlier_claims() const;
  void raise(const char* name, uint64_t size, uint64_t& known);
  void delete_old_claims();
  void inherit_description();
  void try_to_claim();
  const claims::Holder* unproven(bool named) const;
  bool may_resume();
  void prove_ended(const claims::Holder& holder);
  void write_claim();
  void on_obstacle(cluster::ClaimObstacle obstacle);
  void make(CallQueue::Call call, Storage::Done done);
  // Marks a call as under way, and returns its callback.
  template <typename Handler>
  auto then(Handler handler);

  Registry& registry_;
  VmName vm_;
  std::optional<claims::Holder> process_;
  Need need_ = Need::kNothing;
  claims::Holder successor_;
  // Rises with each change of those three, so that the answer to an earlier question is not taken for the present one.
  uint64_t question_ = 0;
  // A source has been told to name the process, and its claim may yet appear.
  bool announced_ = false;
  bool stale_ = false;
  std::optional<Journal> journal_to_check_;
  std::vector<std::string> disks_to_check_;
  // Null once its marks have passed.
  std::unique_ptr<const cluster::VmRecord> guest_to_check_;
  bool is_new_here_ = false;
  bool is_real_guest_ = false;
  bool checking_ = false;
  // These are kNever until the next `advance`.
  Time checking_since_ = kNever;
  Time unready_since_ = kNever;
  Time announced_at_ = kNever;
  // The call that writes it can tell from this whether it is still wanted, even once this object has gone.
  std::shared_ptr<Draft> draft_;
  // No name is used twice, and only the process's first draft has its token for one.
  bool has_drafted_ = false;
  // The process may be named by an earlier run's token; and one that was has ended, which the registry has to say.
  bool adopted_;
  bool dropped_ = false;

  uint64_t number_ = 0;
  claims::Claim newest_;
  // The sizes of the two files of series.h, as they were last seen. The floor is seen after each claim of this host's.
  uint64_t floor_ = 0;
  uint64_t kept_ = 0;
  uint64_t expected_number_ = 0;
  // The last claim that was read and named the process.
  uint64_t named_by_ = 0;
  // The last search from that number has failed.
  bool doubts_expected_ = false;
  // That claim is recent enough to act on.
  bool current_ = false;
  // It was read for the present question. One that is only remembered may have been followed by another host's.
  bool read_afresh_ = false;
  // It could not be read again, so the storage may have been replaced by one that has fewer.
  bool may_have_gone_ = false;
  // The next claim, while it is unknown whether that was created. It is never abandoned, since it could appear later.
  std::optional<claims::Claim> unconfirmed_;
  // The tokens in `newest_` for which there is proof.
  std::vector<uint64_t> ended_;
  // Processes that have ended here and that the newest claim may name; and those whose end is yet to be written.
  std::vector<Exit> exited_;
  std::vector<Exit> ends_to_write_;
  // By the name of the file that their host could not write.
  std::map<std::string, claims::End> reported_ends_;
  // By token, as read for the present question. One that is absent says as little as one that is empty.
  std::map<uint64_t, claims::End> ends_read_;
  uint64_t sought_vm_id_ = 0;
  bool past_failed_starts_ = false;
  // The tokens whose stop files the present question has looked for.
  std::set<uint64_t> stops_read_;
  // How far the present inquiry has read back for that VM. No claim of this host's rests on it.
  std::optional<EarlierClaim> earlier_;

  bool calling_ = false;
  // While its call is in the queue: how many answers that had had when this last looked.
  std::optional<uint64_t> queues_answers_;
  Time slow_at_ = kNever;
  Retry retry_;
  cluster::ClaimObstacle obstacle_;
  Lifetime lifetime_;
};

}  // namespace baton::storage
