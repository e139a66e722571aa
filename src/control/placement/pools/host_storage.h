// Which storage each host has. That is also the storage of the VMs that it owns, and they go only to hosts with the
// same.
//
// So a host's id changes only while none of its VMs needs anything of the old storage. A real guest's disks are there.
// So are the claim and the mark by which a simulated VM may start again, whereas one that runs writes them anew.
#pragma once

#include "control/state/context.h"

namespace baton::control {

// What the host's record should have, now that its agent has found this.
v1::HostStorage storage_to_record(const Host& host, const v1::HostStorage& found);
// Does nothing if the record has that already. The agent repeats what it has found until it has.
void record_storage(const Host& host, const v1::HostStorage& found, Context& context, std::function<void()> done);

}  // namespace baton::control
