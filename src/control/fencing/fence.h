// The write that fences one run of a host, for whoever knows that it is powered off.
// The planner draws the consequences, so they follow even if the controller that made the write dies.
#pragma once

#include <absl/status/statusor.h>

#include "control/hosts/gossiper.h"
#include "control/hosts/reports.h"

namespace baton::control {

// Where it would show that the run is alive after all.
struct SignsOfLife {
  const Sessions& sessions;
  const Reports& reports;
  Gossiper& gossiper;
};

// Refused if the run is heard after `off_since`. Until the host is unreachable it answers not_yet(), so plan again.
absl::StatusOr<store::Transaction> plan_fence(const v1::FenceHostRequest& request, Time off_since,
                                              const Context& context, const SignsOfLife& signs);
// The write alone, of `record` with its run fenced.
store::Transaction fence_write(const Host& host, cluster::HostRecord record, const Context& context);

}  // namespace baton::control
