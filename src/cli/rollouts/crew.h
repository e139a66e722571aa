// What --exec does in a zone: a worker for each cell, on a thread of its own, so that a silent cell delays no other's
// leases. Together they keep to --parallel, and they take no host once the rollout has halted in any cell.
#pragma once

#include "cli/rollouts/worker.h"
#include "cli/zone/steward.h"

namespace baton::cli {

// Returns once no worker holds a host, and the rollout has halted, or is over or can begin no host in every cell.
void run_crew(Context& context, Steward<v1::Rollout>& steward, const v1::Rollout& any_part, const WorkerFlags& flags);

}  // namespace baton::cli
