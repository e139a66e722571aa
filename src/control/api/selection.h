// Finds the hosts that a call means, or says why they will not do.
#pragma once

#include <absl/status/statusor.h>

#include "control/placement/placement.h"

namespace baton::control {

// Every host that matches. Only a selector with labels costs a look at the whole fleet.
Names matching_hosts(const v1::HostSelector& selector, const Fleet& fleet);
// The same for a change, where a name that matches nothing is more likely a mistake: NOT_FOUND.
absl::StatusOr<Names> select_hosts(const v1::HostSelector& selector, const Fleet& fleet);

// The named host, if it can take a VM with this need now.
absl::StatusOr<const Host*> usable_host(const std::string& name, const Need& need, const Fleet& fleet,
                                        const Placement& placement);
// RESOURCE_EXHAUSTED for lack of room, and FAILED_PRECONDITION for lack of a device model or protocol.
absl::Status refusal_of(const v1::Failure& failure);

}  // namespace baton::control
