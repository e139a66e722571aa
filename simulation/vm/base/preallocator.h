// Allocates a destination's memory ahead of the state that will land in it.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "hypervisor/ipc/memory_file.h"

namespace baton::sim {

class Preallocator {
 public:
  // Works through the file from `from` to `length` in the background. A small file is left to allocate as it fills.
  Preallocator(const hypervisor::MemoryFile& file, Bytes length, int threads, Bytes from = {});

 private:
  std::atomic<uint64_t> next_unit_;
  std::vector<std::jthread> threads_;
};

}  // namespace baton::sim
