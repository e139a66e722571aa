// Refuses a VM for which the host has no memory. Linux would grant it, and later kill some process for it, perhaps
// another VM's.
#pragma once

#include "baton/v1/spec.pb.h"
#include "hypervisor/available_memory.h"

namespace baton::sim {

// `promised` is what other VMs are about to take. Throws std::runtime_error, with a reason for the operator.
void check_room_for(const v1::VmSpec& spec, Bytes promised, const hypervisor::AvailableMemory& available);

}  // namespace baton::sim
