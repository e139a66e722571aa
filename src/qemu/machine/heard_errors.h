// Tells a SyncRelay once the guest has heard that a disk may have lost writes.
//
// That QEMU has had a sync fail does not show it. A qcow2 disk also syncs to order its own tables, and drops that error
// in a discard, or gives it to an unrelated write. So this goes by QEMU's counts of the guest's failed requests: a
// flush, or if the disk's cache is off, a write and all that were in flight with it.
//
// Only a request that failed after the loss says anything of it, so the counts are first taken once the loss is known.
// The relay holds the failed sync back for that, since it may be the guest's own, which would otherwise hear twice.
#pragma once

#include "qemu/disk/sync_relay.h"
#include "qemu/machine/disks.h"
#include "qemu/machine/monitor.h"

namespace baton::qemu {

class HeardErrors {
 public:
  HeardErrors(const Disks& disks, Monitor& monitor, SyncRelay& relay)
      : disks_(disks), monitor_(monitor), relay_(relay), losses_(disks.all().size()) {}

  // A sync or one of the guest's requests has failed.
  void on_failure();
  void watch(hypervisor::Poller& poller) const;
  void on_wake(bool guest_runs);

 private:
  struct Counts {
    uint64_t failed_flushes = 0;
    uint64_t failed_writes = 0;
  };
  struct Loss {
    // The relay's. 0 if the disk has none that the guest has yet to hear of.
    uint64_t number = 0;
    // Taken since it was found.
    std::optional<Counts> counts;
  };

  void ask();
  void on_counts(size_t disk, uint64_t loss, const Counts& counts);
  void ask_if_cache_is_off(size_t disk, uint64_t loss);
  void await_writes_in_flight(size_t disk, uint64_t loss);

  const Disks& disks_;
  Monitor& monitor_;
  SyncRelay& relay_;
  // For each disk.
  std::vector<Loss> losses_;
  bool awaits_first_counts_ = false;
  Time ask_at_ = kNever;
  Duration rest_{};
};

}  // namespace baton::qemu
