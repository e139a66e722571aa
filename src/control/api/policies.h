// What creating a VM with a policy has in common with changing one.
#pragma once

#include <absl/status/status.h>

#include "control/parts.h"

namespace baton::control {

// Refused if a live controller lacks the ability to heed `what`.
absl::Status require_of_controllers(const Parts& parts, bool (cluster::MemberRecord::*ability)() const,
                                    std::string_view what);

absl::Status validate(const v1::VmPolicy& policy);
// Gives the record that policy. Refused if it would join a group that is full, or a controller would ignore it.
absl::Status set_policy(cluster::VmRecord& record, const v1::VmPolicy& policy, const Parts& parts);

}  // namespace baton::control
