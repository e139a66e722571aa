// What QEMU itself adds to a pause. The figures are measured ones (journal/bugs/real-guests-pause-is-mispredicted.md).
#pragma once

#include "base/units.h"
#include "qemu/settings/settings.h"
#include "qemu/settings/vfio.h"

namespace baton::qemu {

// As it loads each PCI device, it works out the address space of every vCPU again. An emulated vCPU then empties its
// TLB too.
inline Duration time_to_load(const v1::QemuSettings& settings, bool emulated) {
  constexpr int kBuiltInDevices = 2;
  const Duration for_each_device = 3ms + vcpus_of(settings) * (emulated ? 1200us : 430us);
  // A VFIO device comes with a port.
  const auto vfio = static_cast<int>(2 * count_vfio_devices(settings));
  return (kBuiltInDevices + settings.disks_size() + settings.nics_size() + vfio) * for_each_device;
}

// Each disk has a queue for each vCPU, which `cont` sets up.
inline Duration time_to_start_queues(const v1::QemuSettings& settings) {
  return settings.disks_size() * (vcpus_of(settings) * 250us);
}

}  // namespace baton::qemu
