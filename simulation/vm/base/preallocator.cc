// Takes a file's units in order, as the transfer will.
#include "simulation/vm/base/preallocator.h"

namespace baton::sim {

Preallocator::Preallocator(const hypervisor::MemoryFile& file, Bytes length, int threads, Bytes from)
    : next_unit_(from.count() / hypervisor::MemoryFile::kUnit.count()) {
  if (!file.large()) return;
  const auto work = [this, &file, length](const std::stop_token& stop) {
    for (uint64_t unit = next_unit_++; file.kUnit * unit < length && !stop.stop_requested(); unit = next_unit_++) {
      file.try_allocate_unit(unit);
    }
  };
  try {
    while (std::ssize(threads_) < threads) threads_.emplace_back(work);
  } catch (const std::system_error&) {
    // The machine is out of threads. Whoever writes to a unit will allocate it.
  }
}

}  // namespace baton::sim
