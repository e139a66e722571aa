// The guest's memory: its content, its writes, and the slots that an outside client uses.
#pragma once

#include <functional>

#include "baton/sim.pb.h"
#include "hypervisor/ipc/shared_layout.h"
#include "hypervisor/ipc/zeroed_words.h"
#include "simulation/vm/base/write_pattern.h"

namespace baton::sim {

// They begin page 0, which the guest never writes by itself.
inline constexpr int kSlots = 256;

// The pages that start as zeros come last. The hot set lies anywhere before them, or overlaps them if it must.
class GuestMemory {
 public:
  // With no shared memory, only the digest is kept.
  GuestMemory(const v1::VmSpec& spec, const hypervisor::SharedLayout* shared);

  const Region& region() const { return region_; }
  Rate write_rate() const { return writes_.rate(); }
  // How much is not zero at boot.
  Bytes boot_size() const { return Bytes{boot_pages_ * region_.shape().block_size}; }

  void boot();
  // The bytes are already those of this step.
  void assume(uint64_t step) { step_ = step; }
  void advance(uint64_t step);
  // The same for a guest that has stopped, where no watchdog could cut a wait short.
  void advance_in_pause(uint64_t step);
  void write_slots(const wire::Fold& fold);
  uint64_t read_slot(int slot) const;

  // Tracking starts and ends with no page dirty.
  void track(bool tracking);
  // Hashes the pages that have landed since the last call. If there are any, it first says where the last one ends.
  void hash_landed(const std::function<void(Bytes)>& on_found);
  // After the region was filled in some other way.
  void note_populated();

 private:
  void on_written(uint64_t page);

  const hypervisor::SharedLayout* shared_;
  hypervisor::ZeroedWords ledger_;
  Region region_;
  uint64_t boot_pages_;
  WritePattern writes_;
  uint64_t step_ = 0;
  bool tracking_ = false;
};

}  // namespace baton::sim
