// The flags by which a host offers real devices to its guests.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>

#include "baton/v1/api.pb.h"
#include "qemu/vfio/host_settings.h"

namespace baton::host {

struct VfioDevices {
  qemu::vfio::HostSettings settings;
  // If set, the program only prepares the devices for an agent that runs as this user.
  std::string prepare_for;

  void add_to(CLI::App& app, CLI::Option* qemu);
  // Does that, and returns the exit status.
  int prepare() const;
  // Adds them to the spec, and to baton-qemu's flags. A device that cannot be used is left out, with a warning.
  void offer(const std::filesystem::path& run_dir, v1::HostSpec& spec, std::vector<std::string>& flags) const;
};

}  // namespace baton::host
