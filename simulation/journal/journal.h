// A simulated guest's disk: a journal of its inputs on the guests' storage, fenced by the VM's claims.
//
//   To answer     Append, sync, see that the claim after this process's own does not exist, and only then answer.
//   To recover    Be claimed first, and then read the newest state under any earlier claim.
//   To arrive     Nothing. The agent puts the arrival into the claim that it writes anyway.
//   After a gap   If another process may have held a claim between two of this one's, go on only if it stored nothing.
//
// So whatever a client was told is in what any later process reads. tests/spin/journal.pml checks that.
// A process writes only to a journal that it has begun itself, and begins none until somebody waits for it.
// This class has no I/O or clock: its owner carries out one call at a time.
#pragma once

#include <functional>

#include "base/units.h"
#include "baton/vm.pb.h"
#include "simulation/journal/part.h"
#include "simulation/journal/search.h"
#include "storage/retry.h"

namespace baton::journal {

class Journal {
 public:
  // Returns an entry that ends with the guest's latest input. It begins after `from` inputs, or else compacts; and it
  // must compact if there is no `from`.
  using MakeEntry = std::function<Entry(std::optional<uint64_t> from)>;

  // A part that has reached `part_size` is followed by another, and is then emptied.
  Journal(Paths paths, MakeEntry make_entry, Bytes part_size);

  // A process calls one of these two, once. The second returns vm.Standing.arrival.
  void recover(const vm::Start& start);
  std::string arrive();
  // What the guest starts from, once that has been read. It is empty for a guest that has stored nothing.
  std::optional<Entries> take_recovered() { return std::exchange(recovered_, std::nullopt); }

  // It may have another storage than the last one had, or an empty one in the same place.
  void on_new_agent() { has_new_agent_ = true; }
  void on_claimed(const vm::Claimed& claimed);
  // Why this copy must not be given to another host yet; or nothing.
  std::string doubt() const;

  // Somebody waits to be told something about the guest's present state. They may be once confirmed() has reached the
  // ticket that this returns.
  uint64_t ask() { return ++asked_; }
  uint64_t confirmed() const { return confirmed_; }
  bool is_awaited() const { return asked_ > confirmed_; }
  // Why they would have waited for long.
  std::string obstacle() const;
  // How many inputs every later process is sure to have.
  uint64_t durable() const { return durable_; }

  // When take_call() next has something to do.
  Time next_call_at() const;
  std::optional<Call> take_call(Time now);
  // Throws std::runtime_error if the process must end: it cannot read what it is to start from, or its copy is stale.
  void on_result(storage::Result result, Time now);

 private:
  enum class Step { kNone, kSearch, kSeeClaim, kSeeJournal, kWrite, kLook, kMakeEmpty };

  // One write, unless the journal has every input already, and then one look.
  struct Round {
    uint64_t ticket = 0;
    uint64_t length = 0;
    // It is repeated unchanged until it succeeds.
    std::optional<Call> write;
    uint64_t looked_for = 0;
  };

  bool wants_round() const { return is_awaited() && excluded_by_ <= claim_; }
  Entry make_entry(std::optional<uint64_t> from) const;
  std::string part_path() const;
  void search_gap();
  void finish_search();
  void finish_recovery(const Search& search);
  Call check_storage();
  void on_checked(Step step, bool exists, Time now);
  void begin_round();
  void on_look(bool claim_exists);
  void on_failure(const std::string& error, Time now);

  const Paths paths_;
  const MakeEntry make_entry_;
  const Bytes part_size_;

  // The newest claim that is known to be this process's, and the newest that it has seen to exist.
  uint64_t claim_ = 0;
  uint64_t excluded_by_ = 0;
  bool has_new_agent_ = false;
  // What has yet to be seen on the storage, since a new agent's first claim.
  Step unchecked_ = Step::kNone;
  // The claims after this one have yet to be searched.
  std::optional<uint64_t> gap_after_;
  std::optional<Search> search_;
  // Present until the search for what to start from has finished.
  std::optional<Entries> old_journal_;
  std::optional<Entries> recovered_;
  // Until it is known to be in a claim.
  std::optional<Entry> arrival_;

  // Its journal's folder, and the last part in it. That is 0 until it has begun one.
  std::string folder_;
  uint64_t part_ = 0;
  // Both count a write that is under way.
  Bytes part_bytes_;
  uint64_t length_ = 0;
  // A part that nobody will need once a round has been confirmed; and one that nobody needs now.
  std::string replaced_;
  std::string needless_;

  uint64_t asked_ = 0;
  uint64_t confirmed_ = 0;
  uint64_t durable_ = 0;
  std::optional<Round> round_;

  Step calling_ = Step::kNone;
  int failures_ = 0;
  // Of the last call.
  std::string error_;
  storage::Retry retry_;
  Time retry_at_{};
};

}  // namespace baton::journal
