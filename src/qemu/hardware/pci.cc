// There is a port for each bus up to the highest in use, and some may be empty.
#include "qemu/hardware/pci.h"

#include <fmt/core.h>

#include "qemu/settings/settings.h"
#include "qemu/settings/vfio.h"

namespace baton::qemu {

void add_root_ports(CommandLine& command, const v1::QemuSettings& settings) {
  constexpr uint32_t kPortsInASlot = 8;
  for (uint32_t port = 0; port < root_ports_of(settings); ++port) {
    // VFIO devices' ports have the first chassis numbers.
    command.add("-device",
                fmt::format("pcie-root-port,id=bus{},chassis={},addr={}.{},multifunction=on,hotplug=off,"
                            "io-reserve=0",
                            port + 1, kMostVfioDevices + port + 1, 1 + port / kPortsInASlot, port % kPortsInASlot));
  }
}

std::string pci_address_of(const v1::QemuNic& nic) {
  return nic.pci_bus() == 0 ? "" : fmt::format(",bus=bus{},addr=0", nic.pci_bus());
}

}  // namespace baton::qemu
