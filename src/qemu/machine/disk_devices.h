// The devices by which a guest reaches its disks, and the flash that holds UEFI.
#pragma once

#include <span>

#include "qemu/machine/disks.h"
#include "qemu/process/launch.h"

namespace baton::qemu {

// The guest boots from the first.
void add_disks(CommandLine& command, std::span<const Disks::Disk> disks);
// `firmware` is a path by which QEMU can read that. The variables are among the disks.
void add_uefi(CommandLine& command, const v1::QemuUefi& uefi, const std::string& firmware);

}  // namespace baton::qemu
