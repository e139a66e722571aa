// What creating a VM with a policy has in common with changing one.
#pragma once

#include <absl/status/status.h>

#include "control/parts.h"

namespace baton::control {

absl::Status validate(const v1::VmPolicy& policy);
// Refused while a controller of 0.3.0 is live.
absl::Status check_controllers(const Parts& parts, std::string_view what);
// Gives the record that policy. Refused if it would join a group that is full, or a controller would ignore it.
absl::Status set_policy(cluster::VmRecord& record, const v1::VmPolicy& policy, const Parts& parts);

}  // namespace baton::control
