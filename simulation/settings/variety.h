// What makes the simulated VMs of one group differ: each one's content, and perhaps its size.
#pragma once

#include "cli/local/vm_group.h"

namespace baton::sim {

// docs/workloads.md explains `size_spread`.
cli::VmGroup::Variety variety(double size_spread = 1);

}  // namespace baton::sim
