// Gives a running guest huge pages. Most hosts refuse them to shared memory as it is touched, though they grant them to
// private memory. Small pages would slow the guest, and cost its migration more to map than to encrypt.
#pragma once

#include <thread>

#include "hypervisor/ipc/memory_file.h"
#include "qemu/pages/zero_reclaimer.h"

namespace baton::qemu {

class HugePages {
 public:
  HugePages(const hypervisor::MemoryFile& memory, const ZeroReclaimer& zeros) : memory_(memory), zeros_(zeros) {}

  // From now on a thread of its own collapses each huge page's worth that the guest has mostly touched.
  void start();

 private:
  void work(const std::stop_token& stop) const;
  Duration sweep(const std::stop_token& stop) const;

  const hypervisor::MemoryFile& memory_;
  const ZeroReclaimer& zeros_;
  std::jthread thread_;
};

}  // namespace baton::qemu
