// Allocates a destination's memory ahead of the state that will land in it.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "hypervisor/memory_file.h"

namespace baton::sim {

class Preallocator {
 public:
  // Works through the first `length` of the file in the background. A small file is left to allocate as it fills.
  Preallocator(const hypervisor::MemoryFile& file, Bytes length, int threads);

 private:
  std::atomic<uint64_t> next_unit_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace baton::sim
