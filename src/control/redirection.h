// Corrects a placement that was made before anybody knew how fast the links are.
//
// An attempt that is taken back starts again from its first byte. So that is done only where its source has room to
// spare, its destination has shown itself to be slow, and another host would have all of the VM much sooner.
#pragma once

#include "control/placement.h"

namespace baton::control {

// The VM on its way from `source` that most deserves another destination, if any does. Attempts to the hosts in
// `relieved` are left alone.
const Vm* worth_redirecting(const Host& source, const Names& relieved, const Context& context, const Reports& reports,
                            const Placement& placement);

}  // namespace baton::control
