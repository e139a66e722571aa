// Finds the hosts that a selector means. See HostSelector in api.proto.
#pragma once

#include <absl/status/statusor.h>

#include "control/state/fleet.h"

namespace baton::control {

// Every host that matches. A name that matches nothing is likely a mistake: NOT_FOUND.
absl::StatusOr<Names> select_hosts(const v1::HostSelector& selector, const Fleet& fleet);
// The same for a cordon or a drain. Unless it is forced, it is refused if it would leave VMs no host to go to.
absl::StatusOr<Names> select_hosts_to_cordon(const v1::HostSelector& selector, bool force, const Fleet& fleet);

}  // namespace baton::control
