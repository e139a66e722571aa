// Corrects placements that were made before anybody knew how fast the links are.
//
// An attempt that is taken back starts again from its first byte. So that is done only where its destination is known
// to be slow, the attempt would end after the rest of the drain, and it would end sooner on a much faster host.
#pragma once

#include <span>

#include "control/placement/placement.h"

namespace baton::control {

// The VMs on their way from `sources` that should have other destinations. There is at most one for each source and
// each destination, so that the next decision sees the effect of this one.
std::vector<const Vm*> worth_redirecting(std::span<const Host* const> sources, const Fleet& fleet,
                                         const Reports& reports, const Placement& placement);

}  // namespace baton::control
