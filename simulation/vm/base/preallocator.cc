// Takes a file's units in order, as the transfer will.
#include "simulation/vm/base/preallocator.h"

#include <functional>

namespace baton::sim {
namespace {

constexpr Bytes kUnit = hypervisor::MemoryFile::kUnit;
// The least lead: one unit in hand, and one to go on with.
constexpr uint64_t kUnitsAThread = 2;

uint64_t units_in(Bytes size) {
  return (size.count() + kUnit.count() - 1) / kUnit.count();
}

}  // namespace

Preallocator::Preallocator(const hypervisor::MemoryFile& file, Bytes from, Bytes to, size_t threads)
    : file_(file),
      from_(from),
      end_unit_(units_in(to)),
      most_threads_(threads),
      next_(from.count() / kUnit.count()),
      wanted_(next_) {
  on_landed(from);
}

// The lead grows with what has landed. So it covers ever longer hitches, and the work ends well before the pause.
void Preallocator::on_landed(Bytes offset) {
  if (!file_.large()) return;
  const Bytes lead = std::max(kUnit * kUnitsAThread * most_threads_, (offset - from_) / 2);
  const uint64_t wanted = std::min(units_in(offset + lead), end_unit_);
  const std::scoped_lock lock(mutex_);
  if (wanted <= wanted_) return;
  for (; wanted_ < wanted; ++wanted_) wanted_more_.notify_one();
  try {
    // Most transfers never outrun one thread, and starting the others would only delay this one's beginning.
    if (threads_.size() < most_threads_ && wanted_ - next_ > threads_.size() * kUnitsAThread) {
      threads_.emplace_back(std::bind_front(&Preallocator::work, this));
    }
  } catch (const std::system_error&) {
    // The machine is out of threads. Whoever writes to a unit will allocate it.
  }
}

void Preallocator::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (next_ < end_unit_ && wanted_more_.wait(lock, stop, [this] { return next_ < wanted_; }) &&
         !stop.stop_requested()) {
    const uint64_t unit = next_++;
    lock.unlock();
    file_.try_allocate_unit(unit);
    lock.lock();
  }
}

}  // namespace baton::sim
