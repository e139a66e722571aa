// Which limits a rollout may have, and when a request to start one is only a repeat.
#pragma once

#include <absl/status/status.h>

#include "baton/control.pb.h"

namespace baton::control {

// A cell may have no part of its zone's window.
absl::Status validate(const v1::RolloutLimits& limits, bool has_zone);
// For a rollout of one cluster, since a cell has only a part of its zone's max_hosts.
absl::Status check_window(const v1::RolloutLimits& limits);

// Those that an operator has asked for. The stored reserve was raised to the one for restarts.
v1::RolloutLimits asked_limits(const cluster::RolloutRecord& rollout);
void ask_for_limits(cluster::RolloutRecord& rollout, const v1::RolloutLimits& limits, uint32_t percent_for_restarts);

// The repeat may have the limits that the rollout was started with, or those that it has now.
bool ask_the_same(const cluster::RolloutRecord& earlier, const cluster::RolloutRecord& repeat);

}  // namespace baton::control
