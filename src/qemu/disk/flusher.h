// Has QEMU flush a guest's disks while the guest runs.
//
// QEMU flushes them as it stops the guest, and no watchdog can cut that short. Flushing ahead leaves the pause little
// to write, and shows how long that will take. Only QEMU has a qcow2 image's changed tables, and knows whether a disk
// needs a flush at all. Its monitor would hold the guest up, so the request goes to its NBD server.
#pragma once

#include "hypervisor/ipc/poller.h"
#include "hypervisor/ipc/run_folder.h"
#include "qemu/disk/flush_times.h"
#include "qemu/disk/sync_relay.h"

namespace baton::qemu {

// Where that server listens, in the VM's private folder.
inline constexpr const char* kExportSocket = "disks.sock";

class Flusher {
 public:
  // `exports`: the server's names for the disks.
  Flusher(hypervisor::RunFolder folder, std::vector<std::string> exports, const SyncRelay& relay)
      : folder_(std::move(folder)), exports_(std::move(exports)), relay_(relay) {}

  // An attempt begins, and what earlier flushes took no longer counts.
  void reset();
  // While this is on, it flushes again and again. A flush that is under way goes on to its end.
  void set_wanted(bool wanted) { is_wanted_ = wanted && !exports_.empty(); }

  void watch(hypervisor::Poller& poller) const;
  void on_wake(const hypervisor::Poller& poller);

  bool is_flushing() const { return static_cast<bool>(connection_); }
  // As in FlushTimes.
  Duration expected(Time now) const { return exports_.empty() ? 0s : times_.expected(now); }
  bool is_overdue(Time now) const { return times_.is_overdue(now); }
  bool keeps_failing() const { return times_.keeps_failing(); }

 private:
  void request();

  const hypervisor::RunFolder folder_;
  const std::vector<std::string> exports_;
  const SyncRelay& relay_;
  bool is_wanted_ = false;
  FlushTimes times_;

  // Of the flush under way. It takes one disk after another, as QEMU does in a pause.
  size_t disk_ = 0;
  Descriptor connection_;
  std::string received_;
  uint64_t calls_before_ = 0;
  bool is_timed_ = false;
};

}  // namespace baton::qemu
