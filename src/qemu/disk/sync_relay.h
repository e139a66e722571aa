// Carries out every fdatasync of QEMU's, so that no failure is lost on its way to the guest.
//
// Storage may report a lost write only once. QEMU forgets that report if the flush was not the guest's own, as are
// those of a migration and of every stop. So the kernel hands each of its calls to this process, and one rule holds:
//
//   Once a sync has failed that had writes to save, every sync of that file fails, until the guest has had one fail.
//
// QEMU's block layer is not touched for that, so nothing waits for the guest's requests (journal/syncing-disks.md).
#pragma once

#include <memory>
#include <vector>

#include "base/descriptor.h"
#include "hypervisor/ipc/poller.h"

namespace baton::qemu {

class SyncRelay {
  struct File;
  struct Shared;

 public:
  // One that QEMU waits in.
  struct Call {
    uint64_t id = 0;
    std::shared_ptr<File> file;
  };

  // `calls` is from Process::take_sync_calls(). One file's sync waits for no other's if there are so many at most.
  SyncRelay(pid_t qemu, Descriptor calls, size_t files);
  SyncRelay(const SyncRelay&) = delete;
  SyncRelay& operator=(const SyncRelay&) = delete;
  ~SyncRelay();

  // The storage may hang, so threads do the syncing, and are left behind. They begin at the first call of this, which
  // should follow the last fork.
  void start();
  std::vector<pid_t> threads() const;
  void watch(hypervisor::Poller& poller) const;

  // Calls that must fail wait for the owner, since it alone can tell whether the guest will hear of that.
  std::vector<Call> take_failed_calls(const hypervisor::Poller& poller);
  void fail(const std::vector<Call>& calls, bool guest_hears);

  // The guest has yet to make a sync that will fail. That cannot move with it, so it must stay meanwhile.
  bool owes_error() const;
  // How many calls there have been.
  uint64_t calls() const;

 private:
  const std::shared_ptr<Shared> shared_;
  size_t threads_to_start_;
};

}  // namespace baton::qemu
