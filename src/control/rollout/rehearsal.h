// What can be said of a rollout before it starts.
#pragma once

#include <absl/status/status.h>

#include "control/rollout/spare_room.h"
#include "control/status/views.h"

namespace baton::control {

// Refuses a reserve under which none of the hosts could be begun, even once those that are `out` are back.
absl::Status check_reserve(const v1::RolloutLimits& limits, const Names& hosts, SpareRoom& spare_room,
                           const Names& out = {});

// Empty if the reserve leaves room to begin that host.
std::string why_reserve_holds_back(const std::string& host, uint32_t reserve_percent, SpareRoom& spare_room);

// A drain leaves an unrecorded copy behind, and its host is not safe to reboot. Empty unless one awaits an operator.
std::string why_copy_holds_back(const Host& host, const Context& context);

// The fullest of them, as many as a dry run has time for.
std::vector<const Host*> hosts_to_rehearse(const Names& hosts, const Fleet& fleet);

// The answer to a dry run. It tries the reserve and a drain for each host by itself, in the fleet as it is now.
v1::Rollout rehearse_rollout(v1::Rollout rollout, const Names& hosts, const Context& context, const Reports& reports,
                             const Views& views, SpareRoom& spare_room);

// "VM web-0 (and 2 more) cannot move: ...", where `count` includes that VM.
std::string why_blocked(const std::string& vm, const v1::Failure& failure, size_t count);

}  // namespace baton::control
