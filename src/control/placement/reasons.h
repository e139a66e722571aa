// Says in words why a VM has no place, and what to do about it.
#pragma once

#include <absl/functional/function_ref.h>

#include "control/placement/need.h"

namespace baton::control {

// Any host that a VM with this need would fit, or null.
using FindRoom = absl::FunctionRef<const Room*(const Need&)>;

// `reason` is INCOMPATIBLE if no host meets the VM's requirements, and otherwise NO_CAPACITY. It finds what is lacking
// by asking for less.
v1::Failure fits_nowhere(v1::Reason reason, const Need& need, FindRoom find_room);
// `cordoned` is null if no cordoned host has room either.
v1::Failure with_hint_at(const Room* cordoned, v1::Failure failure);
// For a host that has room, where a VM of the same group is in the way.
v1::Failure only_room_is_beside(const Rivals& rivals, const Host& host);
v1::Failure is_beside(const Rivals& rivals, const Host& host);
// For a host that would take VMs, but not this one.
v1::Failure does_not_fit(const Room& room, const Need& need);

}  // namespace baton::control
