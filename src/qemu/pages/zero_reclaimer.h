// Gives back the untouched memory that QEMU allocates when the guest's memory is in its stream. QEMU then reads each
// page to see whether it is zero, at both ends, and a read allocates shared memory.
//
// To punch a hole could lose a write. But a page that has only been read is clean, and the kernel's reclaim drops it,
// even with no swap. That keeps any page that has been written, so it is safe while QEMU and the guest run.
#pragma once

#include <atomic>
#include <bitset>
#include <mutex>
#include <thread>

#include "hypervisor/ipc/memory_file.h"
#include "hypervisor/shape.h"

namespace baton::qemu {

class ZeroReclaimer {
 public:
  // `shim` leads to shim/reclaim.cc.
  ZeroReclaimer(const hypervisor::MemoryFile& memory, pid_t qemu, int shim)
      : memory_(memory), qemu_(qemu), shim_(shim) {}

  // A thread of its own follows QEMU while it reads, and ends after one more sweep.
  void set_reading(bool reading);
  // Any thread may ask. Meanwhile no huge page should be made, since that would count as a write.
  bool is_at_work() const { return at_work_; }

 private:
  static constexpr uint64_t kUnit = hypervisor::MemoryFile::kHugePage.count();
  using Pages = std::bitset<kUnit / hypervisor::kPage.count()>;

  void work(const std::stop_token& stop);
  Pages resident(uint64_t offset) const;
  void sweep_unit(uint64_t offset, Pages& absent);
  void page_out(uint64_t offset, uint64_t length);

  const hypervisor::MemoryFile& memory_;
  const pid_t qemu_;
  const int shim_;
  // Where QEMU has the memory, once that is known.
  uintptr_t mapping_ = 0;
  std::mutex mutex_;
  bool reading_ = false;
  std::atomic<bool> at_work_ = false;
  std::jthread thread_;
};

}  // namespace baton::qemu
