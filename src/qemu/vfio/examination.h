// Asks a device's driver what it offers for migration.
#pragma once

#include "qemu/vfio/inventory.h"

namespace baton::qemu::vfio {

// Opens the device as QEMU would, which resets it. The group's lock must be held.
Examine ask_driver(const Kernel& kernel);

// Calls `ask` only for a device that has not been asked since its driver was bound, and never for one that a guest has.
// So an agent that starts again is quick, and reports its guests' devices as the last did.
Examine ask_once(const Kernel& kernel, const std::filesystem::path& run_dir, Examine ask);

}  // namespace baton::qemu::vfio
