// The write that starts a drain, for whoever wants one: an operator's call, or a reconciler.
#pragma once

#include <absl/status/statusor.h>

#include "control/requests/api.h"
#include "control/state/context.h"

namespace baton::control {

struct NewDrain {
  std::string name;
  Names hosts;
  // Puts its record, and its cordon. After a conflict, plan again.
  store::Transaction transaction;
};

// For a request that is valid. Its etag and its idempotency key are the caller's business. `noticed_at` is the cluster
// time at which its VMs were told of their moves, if that was before now.
absl::StatusOr<NewDrain> plan_drain(const v1::StartDrainRequest& request, const Caller& owner, const Context& context,
                                    std::optional<uint64_t> noticed_at = {});

// What the request itself says of a drain of these hosts.
v1::Drain describe_drain(const v1::StartDrainRequest& request, const Names& hosts);

}  // namespace baton::control
