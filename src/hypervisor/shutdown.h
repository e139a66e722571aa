// How late a guest may obey its power button.
#pragma once

#include "base/units.h"

namespace baton::hypervisor {

// systemd cuts the power of a machine whose shutdown has taken this long.
inline constexpr Duration kLongestShutdown = 30min;

}  // namespace baton::hypervisor
