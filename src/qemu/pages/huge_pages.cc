// The kernel keeps what the pages hold, and leaves those alone that a device has pinned.
#include "qemu/pages/huge_pages.h"

#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/scheduling.h"
#include "hypervisor/shape.h"

namespace baton::qemu {
namespace {

constexpr uint64_t kHuge = hypervisor::MemoryFile::kHugePage.count();
constexpr uint64_t kMostlyTouched = kHuge / hypervisor::kPage.count() * 7 / 8;
constexpr Duration kLookEvery = 1s;
// Looking at a large memory takes at most this fraction of a core.
constexpr int kRestsForEachLook = 100;
// The kernel has no huge page to spare, and each request has it compact the host's memory.
constexpr Duration kRestAfterRefusal = 1min;

}  // namespace

void HugePages::start() try {
  if (memory_.large()) thread_ = std::jthread(std::bind_front(&HugePages::work, this));
} catch (const std::system_error&) {
  // The machine is out of threads, and the guest does without.
}

void HugePages::work(const std::stop_token& stop) const {
  set_haste(Haste::kNone);
  std::mutex mutex;
  std::condition_variable_any never;
  std::unique_lock lock(mutex);
  Bytes allocated;
  for (Duration rest = kLookEvery; !never.wait_for(lock, stop, rest, [&] { return stop.stop_requested(); });) {
    if (zeros_.is_at_work()) continue;
    const Bytes before = std::exchange(allocated, memory_.allocated());
    rest = allocated != before || rest == kRestAfterRefusal ? sweep(stop) : kLookEvery;
  }
}

// Returns how long to rest.
Duration HugePages::sweep(const std::stop_token& stop) const {
  // Asking again for one that is huge already takes less.
  constexpr Duration kLeastTimeToCopy = 50us;
  Duration looked{};
  for (uint64_t offset = 0; offset + kHuge <= memory_.size().count() && !stop.stop_requested(); offset += kHuge) {
    if (zeros_.is_at_work()) break;
    const Time began = Time::clock::now();
    if (memory_.resident_pages(offset, kHuge) >= kMostlyTouched && !memory_.collapse(offset, kHuge) &&
        (errno == ENOMEM || errno == EBUSY)) {
      return kRestAfterRefusal;
    }
    looked += std::min(Time::clock::now() - began, kLeastTimeToCopy);
  }
  return std::max(kLookEvery, kRestsForEachLook * looked);
}

}  // namespace baton::qemu
