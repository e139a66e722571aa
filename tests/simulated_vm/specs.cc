// Builds specs.
#include "tests/simulated_vm/specs.h"

namespace baton::sim::testing {

v1::VmSpec busy_vm() {
  v1::VmSpec spec;
  spec.set_memory_bytes((4_MiB).count());
  v1::GuestBehaviour& guest = *spec.mutable_behaviour();
  guest.set_seed(7);
  guest.set_zero_fraction(0.25);
  guest.set_dirty_bytes_per_s((20_MiB).real());
  guest.set_hot_fraction(0.25);
  guest.set_page_skew(0.9);

  v1::DeviceGroup& devices = *spec.add_devices();
  devices.set_count(3);
  devices.set_model("a1");
  devices.set_initial_bytes((200_KiB).count());
  devices.set_state_bytes((512_KiB).count());
  devices.set_final_bytes((8_KiB).count());
  devices.mutable_behaviour()->set_dirty_bytes_per_s((1_MiB).real());
  return spec;
}

v1::DeviceBehaviour& device_behaviour(v1::VmSpec& spec) {
  return *spec.mutable_devices(0)->mutable_behaviour();
}

v1::Regrowth& add_regrowth(v1::VmSpec& spec, Bytes size, v1::Regrowth::Trigger trigger) {
  v1::Regrowth& regrowth = *device_behaviour(spec).add_regrow();
  regrowth.set_bytes(size.count());
  regrowth.set_on(trigger);
  regrowth.set_chance(1);
  regrowth.set_times(1);
  regrowth.set_every_ms(1000);
  return regrowth;
}

v1::Shrink& add_shrink(v1::VmSpec& spec, Bytes size, Part part) {
  v1::Shrink& shrink = *device_behaviour(spec).add_shrink();
  shrink.set_bytes(size.count());
  shrink.set_initial(part == kInitial);
  shrink.set_times(1);
  shrink.set_every_ms(1000);
  return shrink;
}

}  // namespace baton::sim::testing
