// Makes cordons, by themselves or for drains, and extends them to the hosts that join their racks.
#pragma once

#include <absl/status/status.h>

#include "control/requests/api.h"
#include "control/requests/calls.h"
#include "control/state/context.h"

namespace baton::control {

// A cordon of up to this many named hosts writes only their bookings.
inline constexpr size_t kMostHostsBooked = 16;

// INVALID_ARGUMENT if it is too long to show beside a host.
absl::Status validate_reason(const std::string& reason);

v1::Cordon new_cordon(const std::string& name, const Caller& owner, const std::string& reason, const Context& context);

// Adds the writes that put `cordon` on `hosts`, which `selector` matched. No host loses a cordon by this, since whoever
// made one may be at work there. But if the owner has too many on a host, those of drains that are over are merged
// into one. Refused if there are none to merge.
absl::Status add_cordon(store::Transaction& transaction, const v1::Cordon& cordon, const v1::HostSelector& selector,
                        const Names& hosts, const Fleet& fleet);

// The drain, with the hosts that have joined its cordon.
Drain with_joined_hosts(Drain drain, const Cordon& cordon, uint64_t now_ms);
// Names those hosts in the cordon's record, and in its drain's. They then keep it whatever their labels become.
store::Transaction record_joined_hosts(const Cordon& cordon, const Fleet& fleet, uint64_t now_ms);

// What lifting an owner's cordons from hosts decides, even where there were none.
inline Calls::Subjects cordons_of(const std::string& owner, const Names& hosts) {
  return {"cordons of " + owner, hosts};
}
// What cancelling or pausing any drain of these hosts decides. A start from before that must not move their VMs.
inline Calls::Subjects halt_of(const Names& hosts) {
  return {"drains", hosts};
}

}  // namespace baton::control
