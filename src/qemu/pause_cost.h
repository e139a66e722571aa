// What QEMU itself adds to a pause. The figures are measured ones (journal/bugs/real-guests-pause-is-mispredicted.md).
#pragma once

#include "base/units.h"
#include "qemu/settings/images.h"
#include "qemu/settings/settings.h"
#include "qemu/settings/vfio.h"

namespace baton::qemu {

// All SCSI disks share one.
inline int disk_controllers_of(const v1::QemuSettings& settings) {
  const int on_scsi = static_cast<int>(std::ranges::count_if(settings.disks(), is_on_scsi));
  return settings.disks_size() - on_scsi + std::min(on_scsi, 1);
}

// As it loads each PCI device, it works out the address space of every vCPU again. An emulated vCPU then empties its
// TLB too.
inline Duration time_to_load(const v1::QemuSettings& settings, bool emulated) {
  constexpr int kBuiltInDevices = 2;
  const Duration for_each_device = 3ms + vcpus_of(settings) * (emulated ? 1200us : 430us);
  // A VFIO device comes with a port of its own.
  const int others =
      static_cast<int>(root_ports_of(settings) + 2 * count_vfio_devices(settings)) + (settings.guest_agent() ? 1 : 0);
  return (kBuiltInDevices + disk_controllers_of(settings) + settings.nics_size() + others) * for_each_device;
}

// Each controller has a queue for each vCPU, which `cont` sets up.
inline Duration time_to_start_queues(const v1::QemuSettings& settings) {
  return disk_controllers_of(settings) * (vcpus_of(settings) * 250us);
}

}  // namespace baton::qemu
