// Tells a SyncRelay once the guest has heard that a disk may have lost writes.
//
// That QEMU has had a sync fail does not show it. A qcow2 disk also syncs to order its own tables, and drops that error
// in a discard, or gives it to an unrelated write. So this goes by QEMU's counts of the guest's failed requests: a
// flush, or if the disk's cache is off, a write and all that were in flight with it.
#pragma once

#include "qemu/disk/sync_relay.h"
#include "qemu/machine/disks.h"
#include "qemu/machine/monitor.h"

namespace baton::qemu {

class HeardErrors {
 public:
  HeardErrors(const Disks& disks, Monitor& monitor, SyncRelay& relay)
      : disks_(disks), monitor_(monitor), relay_(relay), counts_(disks.all().size()) {}

  // A sync or one of the guest's requests has failed.
  void on_failure();
  void watch(hypervisor::Poller& poller) const;
  void on_wake();

 private:
  struct Counts {
    uint64_t failed_flushes = 0;
    uint64_t failed_writes = 0;
    // Until then they may yet rise for an error that the guest had already heard, which says nothing of a new one.
    Time settled_at = Time::min();
  };

  void on_counts(const nlohmann::json& devices, Time asked_at);
  void ask_if_cache_is_off(size_t disk);
  void await_writes_in_flight(size_t disk);
  void on_heard(size_t disk);

  const Disks& disks_;
  Monitor& monitor_;
  SyncRelay& relay_;
  // For each disk.
  std::vector<Counts> counts_;
  Time ask_at_ = kNever;
  Duration rest_{};
};

}  // namespace baton::qemu
