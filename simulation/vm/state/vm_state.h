// Every byte of one VM: its memory and its devices' state.
#pragma once

#include <memory>
#include <vector>

#include "simulation/vm/state/device_state.h"
#include "simulation/vm/state/fold.h"
#include "simulation/vm/state/guest_memory.h"

namespace baton::sim {

class VmState {
 public:
  // All zeros. Throws if the spec is unusable, or its memory cannot be mapped.
  // The shared memory may have one more window than the devices need, for a real guest's own stream.
  VmState(const v1::VmSpec& spec, Keeping keeping, Bytes last_window = {});

  const FoldRules& fold_rules() const { return fold_rules_; }
  const hypervisor::SharedLayout& shared() const { return *shared_; }
  GuestMemory& memory() { return memory_; }
  const GuestMemory& memory() const { return memory_; }
  std::vector<DeviceState>& devices() { return devices_; }
  // Memory first, and then each device's parts.
  const std::vector<const Region*>& regions() const { return regions_; }

  // The first two say what the bytes are, and become() then takes them to any later point of the VM's life.
  // Blocks that already hold what they held somewhere on the way do no harm.
  void boot();
  void assume(uint64_t step, const wire::Fold& fold);
  void become(uint64_t step, const wire::Fold& fold);

  uint64_t digest() const;
  // The same, from a fresh hash of every byte.
  uint64_t audit() const;
  Bytes nonzero_bytes() const;

 private:
  FoldRules fold_rules_;
  std::unique_ptr<hypervisor::SharedLayout> shared_;
  GuestMemory memory_;
  std::vector<DeviceState> devices_;
  std::vector<const Region*> regions_;
};

// The digest of a VM that took these steps and inputs and never moved. Throws if they cannot be its own.
uint64_t reference_digest(const v1::VmSpec& spec, uint64_t step, const std::vector<wire::Input>& inputs);

}  // namespace baton::sim
