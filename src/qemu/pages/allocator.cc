// Takes the huge pages in the order in which the source has found them, which is that in which it sends them.
#include "qemu/pages/allocator.h"

#include <functional>

#include "base/scheduling.h"

namespace baton::qemu {
namespace {

// Memory that a virtual host has not used lately comes at only 0.5 GB/s a thread.
constexpr size_t kMostThreads = 8;
// So a small guest has one.
constexpr size_t kHugePagesAThread = 64;

}  // namespace

void Allocator::allocate(std::span<const uint32_t> huge_pages) {
  if (!memory_.large()) return;
  const uint64_t count = memory_.size().count() / hypervisor::MemoryFile::kHugePage.count();
  const std::scoped_lock lock(mutex_);
  for (const uint32_t huge_page : huge_pages) {
    if (huge_page < count && wanted_.size() < count) wanted_.push_back(huge_page);
  }
  if (working_ == 0) threads_.clear();
  try {
    while (threads_.size() < kMostThreads && wanted_.size() > working_ * kHugePagesAThread) {
      threads_.emplace_back(std::bind_front(&Allocator::work, this));
      ++working_;
    }
  } catch (const std::system_error&) {
    // The machine is out of threads. Whoever lands a page will allocate it.
  }
}

void Allocator::work(const std::stop_token& stop) {
  set_haste(Haste::kNone);
  std::unique_lock lock(mutex_);
  while (!wanted_.empty() && !stop.stop_requested()) {
    const uint32_t huge_page = wanted_.front();
    wanted_.pop_front();
    lock.unlock();
    memory_.try_allocate_unit(huge_page);
    lock.lock();
  }
  --working_;
}

}  // namespace baton::qemu
