// The VMs that these tests use.
#pragma once

#include "base/units.h"
#include "baton/v1/spec.pb.h"
#include "simulation/vm/state/device_shape.h"

namespace baton::sim::testing {

// A busy guest with three devices, each with all three kinds of state.
v1::VmSpec busy_vm();

v1::DeviceBehaviour& device_behaviour(v1::VmSpec& spec);
// Each adds a rule to the first group of devices, which by default fires once, at once.
v1::Regrowth& add_regrowth(v1::VmSpec& spec, Bytes size, v1::Regrowth::Trigger trigger = v1::Regrowth::TIMER);
v1::Shrink& add_shrink(v1::VmSpec& spec, Bytes size, Part part);

}  // namespace baton::sim::testing
