// Carries out every fdatasync of QEMU's, so that no failure is lost on its way to the guest.
//
// Storage may report a lost write only once. QEMU forgets that report if the flush was not the guest's own, as are
// those of a migration and of every stop. So the kernel hands each of its calls to this process, and one rule holds:
//
//   Once a sync has failed that had writes to save, every sync of that file fails, until the guest has heard of it.
//
// QEMU's block layer is not touched for that, so nothing waits for the guest's requests (journal/syncing-disks.md).
#pragma once

#include <memory>
#include <vector>

#include "base/descriptor.h"
#include "hypervisor/ipc/poller.h"
#include "qemu/shim/shared_page.h"

namespace baton::qemu {

class SyncRelay {
  struct File;
  struct Shared;

 public:
  // A file's device and inode on this host. This asks the storage nothing.
  using FileId = std::pair<dev_t, uint64_t>;
  static FileId id_of(const Descriptor& file);

  // `calls` is from Process::take_sync_calls(). One file's sync waits for no other's if there are so many at most.
  SyncRelay(pid_t qemu, Descriptor calls, size_t files, std::shared_ptr<SharedPage> page);
  SyncRelay(const SyncRelay&) = delete;
  SyncRelay& operator=(const SyncRelay&) = delete;
  ~SyncRelay();

  // The storage may hang, so threads do the syncing, and are left behind. They begin at the first call of this, which
  // should follow the last fork.
  void start();
  std::vector<pid_t> threads() const;
  void watch(hypervisor::Poller& poller) const;

  // Whether a call has failed since this was last asked.
  bool take_failures(const hypervisor::Poller& poller);
  // A number for the loss of that file's writes that the guest has yet to hear of, which no other loss has. 0 if none.
  uint64_t unheard_loss(const FileId& file) const;
  // The sync that found that loss is answered only after this, or after a wait.
  void release(const FileId& file, uint64_t loss);
  // A request of the guest's has failed after that loss, so later syncs are carried out again.
  void on_heard(const FileId& file, uint64_t loss);

  // The guest has yet to make a sync that will fail. That cannot move with it, so it must stay meanwhile.
  bool owes_error() const;
  // How many calls there have been.
  uint64_t calls() const;
  // How many of that file's syncs may have had writes to save.
  uint64_t syncs_with_writes(const FileId& file) const;

 private:
  const std::shared_ptr<Shared> shared_;
  size_t threads_to_start_;
};

}  // namespace baton::qemu
