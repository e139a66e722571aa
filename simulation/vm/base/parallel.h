// Spreads large jobs over the machine's cores. A small VM never starts a thread.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/units.h"
#include "hypervisor/ipc/memory_file.h"
#include "hypervisor/ipc/shared_bitmap.h"

namespace baton::sim {

using hypervisor::Run;

// Calls visit(piece) for pieces that make up `run`, whose items each stand for `item_size` of work.
template <typename Visit>
void in_parallel(Run run, Bytes item_size, Visit visit) {
  constexpr Bytes kWorthAThread = 16_MiB;
  const uint64_t wanted = (item_size * run.count).count() / kWorthAThread.count();
  if (wanted < 2) return visit(run);

  const uint64_t piece = std::max<uint64_t>(hypervisor::MemoryFile::kUnit.count() / item_size.count(), 1);
  std::atomic<uint64_t> next = run.first;
  const auto work = [&] {
    for (uint64_t first = next.fetch_add(piece); first < run.end(); first = next.fetch_add(piece)) {
      visit(Run{first, std::min(piece, run.end() - first)});
    }
  };
  std::vector<std::jthread> helpers;
  try {
    while (helpers.size() + 1 < std::min<uint64_t>(wanted, std::thread::hardware_concurrency())) {
      helpers.emplace_back(work);
    }
  } catch (const std::system_error&) {
    // The machine is out of threads, so those that started do more.
  }
  work();
}

}  // namespace baton::sim
