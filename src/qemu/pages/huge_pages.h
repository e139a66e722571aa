// Gives a running guest huge pages. Most hosts refuse them to shared memory as it is touched, though they grant them to
// private memory. Small pages would slow the guest, and cost its migration more to map than to encrypt.
#pragma once

#include <thread>

#include "hypervisor/ipc/memory_file.h"

namespace baton::qemu {

class HugePages {
 public:
  explicit HugePages(const hypervisor::MemoryFile& memory) : memory_(memory) {}

  // From now on a thread of its own collapses each huge page's worth that the guest has mostly touched.
  void start();

 private:
  void work(const std::stop_token& stop) const;
  Duration sweep(const std::stop_token& stop) const;

  const hypervisor::MemoryFile& memory_;
  std::jthread thread_;
};

}  // namespace baton::qemu
