// Keeps two guests on one bridge from having the same MAC address, with which each would take the other's frames.
#pragma once

#include <absl/status/status.h>

#include "control/state/fleet.h"

namespace baton::control {

// Names another VM, recorded or not, that has one of this one's addresses. Empty if there is none.
std::string clash_of_addresses(const cluster::VmRecord& vm, const Fleet& fleet);
// Refuses a new VM one of whose addresses is taken. Otherwise, the transaction fails if one is taken before it.
absl::Status reserve_mac_addresses(store::Transaction& transaction, const cluster::VmRecord& vm, const Fleet& fleet);

}  // namespace baton::control
