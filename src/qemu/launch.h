// Starts QEMU for a spec.
#pragma once

#include <string>
#include <vector>

#include "base/descriptor.h"
#include "baton/v1/spec.pb.h"
#include "hypervisor/ipc/vm_arguments.h"

namespace baton::qemu {

// The guest does not run until the monitor says so. Images are in DATA_DIR/images, and the console goes to
// DATA_DIR/VM.console. Throws if the spec names any other file, or one that is missing.
std::vector<std::string> command_line(const v1::VmSpec& spec, const hypervisor::VmArguments& arguments, bool incoming);

struct Launched {
  pid_t pid;
  Descriptor monitor;
};

// QEMU dies with this process, and holds the VM's locks until then.
Launched launch(std::vector<std::string> command);

}  // namespace baton::qemu
