// Where a VM stands in a drain: which failures block it, and which are tried again.
#pragma once

#include "control/placement/placement.h"
#include "control/state/context.h"

namespace baton::control {

struct Standing {
  // Null unless the drain has given up on it.
  const v1::Failure* blocked_by = nullptr;
  // Otherwise it may be tried from this cluster time on.
  uint64_t retry_at = 0;
  // It is blocked only because no host can take it now.
  bool lacks_a_host = false;
  // It has had its tries with a part of a cap, and gets one more when the drain's other VMs no longer need that cap.
  bool goes_last = false;
  // Not METHOD_LIVE once the drain has given that up, and the VM allows a last resort. The rest is then about that.
  v1::MoveMethod method = v1::METHOD_LIVE;
};

// For a VM that is on one of the drain's hosts and is not migrating.
// Such a VM is blocked only for as long as no host can take it.
bool is_for_lack_of_a_host(const v1::Failure& failure);

// For a VM that is blocked: the drain does not end while it stands so.
bool awaits_room(const Drain& drain, const Standing& standing);

Standing standing_of(const Vm& vm, const Drain& drain, const Context& context, const Placement& placement);
// For its notice and its window.
Duration wait_for_schedule(const Vm& vm, const Drain& drain, const Standing& standing, const Context& context);

// For a VM that the drain has moved by that method.
void count_last_resort(v1::Drain& view, v1::MoveMethod method);
// The record of a drain that is over, with those of its last migrations counted that have finished since.
cluster::DrainRecord with_last_migrations(cluster::DrainRecord record, const Fleet& fleet);

}  // namespace baton::control
