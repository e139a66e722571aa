// How every kind of VM process begins: the command line that its agent gives it, and its signals.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"

namespace baton::hypervisor {

struct VmArguments {
  VmName vm;
  HostName host;
  std::filesystem::path run_dir;
  std::filesystem::path data_dir;
  std::filesystem::path history;
  // For real guests: the one folder whose files a spec may name, and the host's v1.HostSpec.features.
  std::filesystem::path image_dir;
  std::set<std::string> features;
  // The real devices that it may choose from: see qemu/vfio/device.h.
  std::vector<std::string> vfio_devices;
};

// Exits with a message if they are wrong, which means that a person ran the program.
VmArguments parse_vm_arguments(int argc, char** argv);

// A VM outlives its agent, that agent's terminal, and a disk that refuses a checkpoint. Its devices inherit this.
void ignore_harmless_signals();

}  // namespace baton::hypervisor
