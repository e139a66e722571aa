// Allocates a destination's memory ahead of the state that will land in it.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "hypervisor/ipc/memory_file.h"

namespace baton::sim {

// It keeps a lead over the transfer and no more, so that VMs which arrive together do not begin by taking every
// processor. A small file is left to allocate as it fills.
class Preallocator {
 public:
  // Works through the file from `from` to `to` in the background, on up to `threads` threads.
  Preallocator(const hypervisor::MemoryFile& file, Bytes from, Bytes to, size_t threads);

  // State has landed as far as this offset in the file. Any thread may call it.
  void on_landed(Bytes offset);

 private:
  void work(const std::stop_token& stop);

  const hypervisor::MemoryFile& file_;
  const Bytes from_;
  const uint64_t end_unit_;
  const size_t most_threads_;

  std::mutex mutex_;
  std::condition_variable_any wanted_more_;
  // The units from `next_` to `wanted_` are waiting for a thread.
  uint64_t next_;
  uint64_t wanted_;
  std::vector<std::jthread> threads_;
};

}  // namespace baton::sim
