// Decides whether a host can be rebooted without harming a VM.
//
// The records and the host's agent must both say that the host is empty. A cordon keeps it so: every write that gives
// a host a VM or opens an attempt to it fails if its cordon is newer than the writer's mirror (placement/booking.h).
// So once the mirror has caught up with the cordon, it holds every attempt that can still land there.
#pragma once

#include "control/hosts/reports.h"

namespace baton::control {

// The first thing that stands in the way, in the order in which they are checked.
enum class RebootHazard {
  kNone,
  kFenced,
  kUnreachable,
  kOwnsVms,
  kNotCordoned,
  kMirrorBehind,
  // It is the destination of an attempt, or has yet to clean up after one.
  kNamedByAttempt,
  kAgentSilent,
  kAgentHoldsVms,
};

RebootHazard reboot_hazard(const Host& host, const Context& context, const Reports& reports);

// The hazard in plain words. Empty if there is none.
std::string why_not_safe_to_reboot(const Host& host, const Context& context, const Reports& reports);

}  // namespace baton::control
