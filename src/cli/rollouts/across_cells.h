// What baton rollout does in a zone. A rollout has the same name in each of its cells.
#pragma once

#include "cli/rollouts/worker.h"

namespace baton::cli {

// With a command in `worker`, it works on the rollout to its end.
void start_across_cells(Context& context, const v1::StartRolloutRequest& request, const WorkerFlags& worker);
void work_across_cells(Context& context, const std::string& name, const WorkerFlags& worker);
// For workers that use the cells' own APIs. It follows the rollout until that is over or has halted in every cell.
void tend_across_cells(Context& context, const std::string& name);
void show_rollout_across_cells(Context& context, const std::string& name);
void change_across_cells(Context& context, const std::string& name,
                         Client::Method<v1::ChangeRequest, v1::Rollout> call);
void update_across_cells(Context& context, const v1::UpdateRolloutRequest& request);
// The answer's rollout is over only if it is in every cell.
v1::TakeRolloutHostResponse take_across_cells(Context& context, const v1::TakeRolloutHostRequest& request);
// These two do nothing outside a zone. The first is for after a list of the rollout's hosts.
void require_every_part(Context& context, const std::string& name);
// After a host has failed in one cell, or is to be tried again.
void tell_other_cells(Context& context, const std::string& name);

}  // namespace baton::cli
