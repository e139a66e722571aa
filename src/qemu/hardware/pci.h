// Puts NICs on the PCI Express buses that their spec names, since a guest names a NIC after its address.
#pragma once

#include "baton/v1/qemu.pb.h"
#include "qemu/process/launch.h"

namespace baton::qemu {

// Call this before any other PCI device is added. Firmware numbers the buses in the order of their ports' addresses.
void add_root_ports(CommandLine& command, const v1::QemuSettings& settings);
// The options that end the NIC's -device.
std::string pci_address_of(const v1::QemuNic& nic);

}  // namespace baton::qemu
