// An agent's part in a VM's journal: it carries entries between the VM's process and the store.
//
// Only a process of a version before 0.3 gives it any. For the others it adds nothing to any message.
#pragma once

#include <optional>

#include "baton/cluster.pb.h"
#include "migration/actions.h"

namespace baton::migration {

class JournalRelay {
 public:
  void on_vm_event(const vm::Event& event);
  void on_vm_exit() { *this = {}; }

  // The journal was read in the write that raised the epoch.
  static void on_recovery(const cluster::ChangeReply& reply, vm::Start& start);
  // The arrival goes in the same write as the new owner, so that no recovery takes the VM back to before it.
  void on_claim(cluster::Change& claim) const;
  // Call it only while the record names this host and the process's epoch, since the store would refuse an append.
  void advance(bool attached, Actions& actions);

 private:
  uint64_t epoch_ = 0;
  // Until the process has been told that the store has it.
  std::optional<journal::Entry> arrival_;
  std::optional<journal::Append> held_append_;
};

}  // namespace baton::migration
