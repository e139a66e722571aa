// An agent's part in a VM's journal: it carries entries between the VM's process and the store. The process hears that
// the store has a client's write only once the journal's mark covers it (storage/journal_mark.h).
//
// The process of a backend that has no journal gives it none, and it then adds nothing to any message.
#pragma once

#include <optional>

#include "baton/cluster.pb.h"
#include "migration/actions.h"
#include "storage/journal_mark.h"

namespace baton::migration {

class JournalRelay {
 public:
  JournalRelay(storage::Registry& registry, const VmName& vm) : vm_(vm), mark_(registry, vm) {}

  void on_vm_event(const vm::Event& event);
  void on_vm_exit();
  // The store's answer to an append. `record` is null unless it names this host and the process's epoch.
  void on_appended(const journal::Appended& appended, const cluster::VmRecord* record, Actions& actions);
  // The process repeats its append, and so gets another.
  void drop_answer();

  // The journal was read in the write that raised the epoch.
  static void on_recovery(const cluster::ChangeReply& reply, vm::Start& start);
  // The arrival goes in the same write as the new owner, so that no recovery takes the VM back to before it.
  void on_claim(cluster::Change& claim) const;
  // Call after any event, and at the time that it returns. `record` is null while the store would refuse an append.
  Time advance(Time now, const cluster::VmRecord* record, bool attached, Actions& actions);

  // What the guest's clients are waiting for, if that is the storage.
  const cluster::ClaimObstacle& obstacle() const { return mark_.obstacle(); }

 private:
  void hold(journal::Appended appended, const cluster::VmRecord& record, uint64_t unmarked_up_to);
  void on_arrival_stored(const cluster::VmRecord& record);

  VmName vm_;
  uint64_t epoch_ = 0;
  // Until the store has it.
  std::optional<journal::Entry> arrival_;
  std::optional<journal::Append> held_append_;
  // The end of the latest append's entry if that needs no mark, and otherwise 0.
  uint64_t unmarked_up_to_ = 0;
  // Until the mark is reached.
  std::optional<journal::Appended> held_answer_;
  storage::JournalMark mark_;
};

}  // namespace baton::migration
