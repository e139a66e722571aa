// Allocates a destination's huge pages ahead of the pages that will land in them. Otherwise the agent's threads would,
// and zeroing memory takes them a third as long as decrypting it.
#pragma once

#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "hypervisor/ipc/memory_file.h"

namespace baton::qemu {

class Allocator {
 public:
  explicit Allocator(const hypervisor::MemoryFile& memory) : memory_(memory) {}

  // By their numbers. It returns at once, and ignores any that the memory does not have.
  void allocate(std::span<const uint32_t> huge_pages);

 private:
  void work(const std::stop_token& stop);

  const hypervisor::MemoryFile& memory_;
  std::mutex mutex_;
  std::deque<uint32_t> wanted_;
  // Each ends once nothing is wanted, so that the guest's first run never waits for one to be woken.
  size_t working_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace baton::qemu
