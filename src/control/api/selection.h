// Finds the host that a call names for a VM, or says why it will not do.
#pragma once

#include <absl/status/statusor.h>

#include "control/placement/placement.h"

namespace baton::control {

// The named host, if it can take a VM with this need now.
absl::StatusOr<const Host*> usable_host(const std::string& name, const Wish& wish, const Fleet& fleet,
                                        const Placement& placement);
// RESOURCE_EXHAUSTED for lack of room, and FAILED_PRECONDITION for lack of a device model or protocol.
absl::Status refusal_of(const v1::Failure& failure);

}  // namespace baton::control
