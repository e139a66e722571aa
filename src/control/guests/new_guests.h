// Fixes a real guest's hardware in its spec, so that it is the same on every host and in every later version.
#pragma once

#include "control/state/fleet.h"

namespace baton::control {

// For a spec that an operator has given or changed, of a guest on that host: chooses the CPU if it names none or the
// best, and marks the machine type.
void complete_guest(v1::VmSpec& spec, const Host& host, const Fleet& fleet);
// The same, and the newest defaults that its first host offers.
void complete_new_guest(v1::VmSpec& spec, const Host& host, const Fleet& fleet);

}  // namespace baton::control
