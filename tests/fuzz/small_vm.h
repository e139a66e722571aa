// The VM whose state the fuzzers of the simulated hypervisor attack.
#pragma once

#include "baton/v1/spec.pb.h"

namespace baton::sim::fuzzing {

inline v1::VmSpec small_vm() {
  v1::VmSpec spec;
  spec.set_memory_bytes(8192);
  spec.mutable_behaviour()->set_dirty_bytes_per_s(1e6);
  v1::DeviceGroup& device = *spec.add_devices();
  device.set_count(1);
  device.set_initial_bytes(1024);
  device.set_state_bytes(2048);
  device.set_final_bytes(512);
  device.mutable_behaviour()->set_dirty_bytes_per_s(1e5);
  device.mutable_behaviour()->add_regrow()->set_bytes(2048);
  return spec;
}

}  // namespace baton::sim::fuzzing
