// Finds the devices that a host's settings name, and leaves out each that no guest could be given, with the reason.
#pragma once

#include <functional>

#include "baton/v1/qemu.pb.h"
#include "qemu/vfio/device.h"
#include "qemu/vfio/host_settings.h"

namespace baton::qemu::vfio {

// Throws std::runtime_error, which says what to do, if the device cannot be used.
using Examine = std::function<v1::VfioMigration(const Device& device, const std::string& group)>;

struct Inventory {
  // No two share an IOMMU group, and those of one model have the same hardware.
  std::vector<Device> devices;
  // One for each model of the settings, even if it has no device.
  std::vector<v1::VfioModel> models;
};

// It only reads sysfs. `examine` is called once for each device that passes there.
Inventory take_inventory(const HostSettings& settings, const Kernel& kernel, const Examine& examine);

}  // namespace baton::qemu::vfio
