// The part of offering devices that needs root. The package's unit runs it before the agent.
#pragma once

#include <sys/types.h>

#include "qemu/vfio/device.h"
#include "qemu/vfio/host_settings.h"

namespace baton::qemu::vfio {

// Makes the mediated devices that the settings name, and removes those of earlier settings that are not in use. Then
// gives `user` the IOMMU groups of the settings' devices, and takes any other from it. It binds no driver, since a
// wrong address would then take a disk or a NIC from the host.
//
// It does all that it can, and returns what went wrong. Running guests are not disturbed.
std::vector<std::string> prepare(const HostSettings& settings, const Kernel& kernel, uid_t user);

}  // namespace baton::qemu::vfio
