// Hashes in the background where that is worth a thread.
#include "simulation/vm/process/memory_loader.h"

#include <functional>

namespace baton::sim {
namespace {

// Memory that a virtual host has not used lately comes at only 0.5 GB/s a thread.
constexpr size_t kAllocatingThreads = 8;
// All of a smaller memory is hashed in 40 ms, in steps too short to hold up anything.
constexpr Bytes kWorthAThread = 256_MiB;

}  // namespace

MemoryLoader::MemoryLoader(VmState& state)
    : memory_(state.memory()), preallocator_(state.shared().file(), {}, memory_.boot_size(), kAllocatingThreads) {
  try {
    if (memory_.boot_size() >= kWorthAThread) thread_ = std::jthread(std::bind_front(&MemoryLoader::work, this));
  } catch (const std::system_error&) {
    // The machine is out of threads, so the caller's does the hashing.
  }
}

void MemoryLoader::hash_soon() {
  if (!thread_.joinable()) return hash_now();
  const std::scoped_lock lock(mutex_);
  landed_ = true;
  woken_.notify_one();
}

void MemoryLoader::hash_now() {
  const std::scoped_lock lock(hashing_);
  memory_.hash_landed([this](Bytes furthest) { preallocator_.on_landed(furthest); });
}

void MemoryLoader::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (woken_.wait(lock, stop, [this] { return landed_; }) && !stop.stop_requested()) {
    landed_ = false;
    lock.unlock();
    hash_now();
    lock.lock();
  }
}

}  // namespace baton::sim
