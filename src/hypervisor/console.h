// The bounds of a UseConsole, which every process on its path keeps.
#pragma once

#include "base/units.h"

namespace baton::hypervisor {

// Of the input in a request, and of the output in its answer.
inline constexpr size_t kMostConsoleBytes = 4 << 10;
// For output. A read may wait on both hosts of a move, and must still be answered within a client's first try.
inline constexpr Duration kLongestConsoleWait = 750ms;

}  // namespace baton::hypervisor
