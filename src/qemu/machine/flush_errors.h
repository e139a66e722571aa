// Passes on to the guest the error of a flush that it did not ask for.
//
// Storage may report a lost write only once, and QEMU remembers that only for a disk that uses the host's page cache.
// So a node is put on top of the disk that fails every flush, until the guest has had one fail. That node cannot move
// with the guest, which must stay meanwhile.
#pragma once

#include <memory>

#include "hypervisor/ipc/poller.h"
#include "qemu/machine/disks.h"

namespace baton::qemu {

class FlushErrors {
 public:
  // With the disk's number. Any thread may call it, however late.
  using Report = std::function<void(size_t disk)>;

  FlushErrors(const Disks& disks, Monitor& monitor);

  Report reporter() const;
  // For a flush of all the disks, of which QEMU does not say which failed.
  void report_all() const;
  void on_guests_io_error() { may_have_heard_ |= is_owed(); }

  void watch(hypervisor::Poller& poller) const;
  // QEMU puts no node on an inactive one, so errors wait while a handover has the disks.
  void on_wake(const hypervisor::Poller& poller, bool disks_are_active);

  // An error has been reported, and a flush by the guest might still succeed.
  bool is_pending() const;
  // The guest has yet to make the flush that will fail.
  bool is_owed() const;

 private:
  struct Inbox;

  void count(uint32_t failed_disks);
  // Those of the failed disks that may hold writes which a sync has yet to save.
  uint32_t with_write_cache(uint32_t failed_disks, const nlohmann::json& devices) const;
  void on_counts(uint32_t failed_disks, const nlohmann::json& devices);
  void fail_flushes(const Disks::Disk& disk);
  void allow_flushes(const Disks::Disk& disk);

  const Disks& disks_;
  Monitor& monitor_;
  const std::shared_ptr<Inbox> inbox_;
  // For each disk whose flushes fail: how many of the guest's had failed at the latest error.
  std::vector<std::optional<uint64_t>> failures_before_;
  bool counting_ = false;
  bool may_have_heard_ = false;
};

}  // namespace baton::qemu
