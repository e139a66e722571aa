// Turns a spec into QEMU's command line. Both ends of a migration must build the same machine from it, in every
// version.
#pragma once

#include <span>

#include "baton/v1/spec.pb.h"
#include "hypervisor/ipc/vm_arguments.h"
#include "qemu/machine/disks.h"
#include "qemu/network/nic.h"
#include "qemu/process/launch.h"
#include "qemu/vfio/assignment.h"

namespace baton::qemu {

// What the VM's process has opened for QEMU.
struct Attachments {
  int console = -1;
  // Only with simulated devices.
  int device_port = -1;
  // One for each of the spec's NICs.
  std::span<const Nic> nics;
  int memory = -1;
  // Only if the spec asks for that channel.
  int guest_agent = -1;
  std::span<const ImageFile> images;
  std::span<const Disks::Disk> disks;
  const vfio::Assignment* vfio = nullptr;
  // The shim stands between QEMU and their migration states.
  bool vfio_is_lent = false;
};

// QEMU's name for the guest's memory. A stream from 0.3.0 loads only into a block of the name that it had there.
const char* memory_block_of(const v1::QemuSettings& settings);

// The spec must have passed problem_with().
CommandLine command_line(const v1::VmSpec& spec, const hypervisor::VmArguments& arguments,
                         const Attachments& attachments, bool incoming);

}  // namespace baton::qemu
