// How long every kind of VM process waits for a device.
#pragma once

#include "base/units.h"

namespace baton::hypervisor {

// A device that owes a reply, and has done nothing for this long, is hung. A slow load does not count: a device
// answers at once that it is loading. This is five default pause budgets, and less than any useful deadline.
inline constexpr Duration kDeviceHungAfter = 1500ms;

}  // namespace baton::hypervisor
