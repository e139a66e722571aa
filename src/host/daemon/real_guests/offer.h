// The flags by which a host offers the backend "qemu".
#pragma once

#include <CLI/App.hpp>
#include <filesystem>

#include "baton/v1/api.pb.h"
#include "host/daemon/real_guests/network_levels.h"
#include "host/daemon/real_guests/vfio_devices.h"
#include "hypervisor/client/process_hypervisor.h"

namespace baton::host {

struct RealGuests {
  // Empty if the host is to offer none.
  std::string accelerator;
  std::vector<std::string> bridges;
  VfioDevices vfio;
  // Once it has offered them.
  NetworkLevels levels;

  void add_to(CLI::App& app);
  // Tries QEMU, and logs the result. A host whose QEMU is missing or broken offers no real guests, but its agent starts
  // all the same, since the VMs that it has need one.
  void offer(const std::filesystem::path& storage_dir, v1::HostSpec& spec, hypervisor::ProcessOptions& options);
};

}  // namespace baton::host
