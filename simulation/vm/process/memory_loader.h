// A destination's work on guest memory: allocating it ahead of the pages that land, and hashing them afterwards.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "simulation/vm/base/preallocator.h"
#include "simulation/vm/state/vm_state.h"

namespace baton::sim {

// A large VM's pages are hashed on other threads, so that its own is free to keep the devices' streams moving.
class MemoryLoader {
 public:
  explicit MemoryLoader(VmState& state);

  // Some pages have landed.
  void hash_soon();
  // Returns once the digest covers all that had landed.
  void hash_now();

 private:
  void work(const std::stop_token& stop);

  GuestMemory& memory_;
  Preallocator preallocator_;
  // Held while hashing, since a page that lands twice must not be hashed by two threads at once.
  std::mutex hashing_;

  std::mutex mutex_;
  std::condition_variable_any woken_;
  bool landed_ = false;
  std::jthread thread_;
};

}  // namespace baton::sim
