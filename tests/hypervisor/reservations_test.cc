// What a host counts as promised to the VMs that are on their way to it.
#include "hypervisor/client/reservations.h"

#include <gtest/gtest.h>

namespace baton::hypervisor {
namespace {

const VmName kFirst{"first"};
const VmName kSecond{"second"};

v1::VmSpec spec_of(Bytes memory, Bytes each_of_two_devices = {}) {
  v1::VmSpec spec;
  spec.set_memory_bytes(memory.count());
  v1::DeviceGroup& devices = *spec.add_devices();
  devices.set_count(2);
  devices.set_state_bytes(each_of_two_devices.count());
  return spec;
}

TEST(Reservations, LastUntilTheVmRunsOrFails) {
  Reservations reservations;
  reservations.add(kFirst, spec_of(8_MiB, 1_MiB));
  reservations.add(kSecond, spec_of(4_MiB));
  EXPECT_EQ(reservations.untouched(Time{}), 14_MiB);
  vm::Event event;
  event.mutable_running();
  reservations.on_event(kFirst, event);
  EXPECT_EQ(reservations.untouched(Time{}), 4_MiB);
  event.set_failed("no room");
  reservations.on_event(kSecond, event);
  EXPECT_EQ(reservations.untouched(Time{}), Bytes{});
}

TEST(Reservations, ShrinkAsMemoryLands) {
  const auto file = std::make_shared<MemoryFile>("test", 8_MiB);
  Reservations reservations;
  reservations.add(kFirst, spec_of(8_MiB));
  reservations.watch(kFirst, file);
  EXPECT_EQ(reservations.untouched(Time{}), 8_MiB);
  std::ranges::fill(file->bytes(0, (2_MiB).count()), std::byte{1});
  EXPECT_EQ(reservations.untouched(Time{1s}), 6_MiB);
}

TEST(Reservations, ShrinkAsADeviceTakesItsStateButNotForWhatItIsSentAgain) {
  Reservations reservations;
  reservations.add(kFirst, spec_of(8_MiB, 2_MiB));
  vm::Event event;
  vm::Loading::Device& device = *event.mutable_loading()->add_devices();
  device.set_taken((1_MiB).count());
  reservations.on_event(kFirst, event);
  EXPECT_EQ(reservations.untouched(Time{}), 11_MiB);
  device.set_taken((5_MiB).count());
  reservations.on_event(kFirst, event);
  EXPECT_EQ(reservations.untouched(Time{}), 10_MiB);
}

}  // namespace
}  // namespace baton::hypervisor
