// Keeps gRPC's deadlines and timers off the wall clock.
#pragma once

#include <grpc/support/time.h>

#include "base/units.h"

namespace baton::security {

// For ClientContext::set_deadline, on the monotonic clock.
gpr_timespec deadline_in(Duration timeout);

}  // namespace baton::security
