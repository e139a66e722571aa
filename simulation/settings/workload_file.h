// Reads the [[vms]] tables of a workload file (docs/workloads.md), and nothing else of it but the seed.
#pragma once

#include <string>
#include <vector>

#include "cli/local/vm_group.h"

namespace baton::sim {

// Throws an Error that names the line and the key at fault.
std::vector<cli::VmGroup> read_vm_groups(const std::string& path);

}  // namespace baton::sim
