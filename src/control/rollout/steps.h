// The writes that a rollout's reconciler and its calls have in common.
#pragma once

#include "control/status/views.h"

namespace baton::control {

std::string step_key(const Rollout& rollout, const std::string& host);
// Fails if the rollout has been paused, resumed or ended since the mirror saw it.
store::Condition unchanged(const Rollout& rollout);
bool is_emptying(const Host& host, const Fleet& fleet);

void put_step(store::Transaction& transaction, const Rollout& rollout, const std::string& host,
              const cluster::RolloutStepRecord& step);
// Lifts the cordon of the step's drain, and cancels that drain if it is not over.
void return_to_service(store::Transaction& transaction, const RolloutStep& step, const Fleet& fleet,
                       const Views& views);

// The rollout's record once it has ended in that state.
cluster::RolloutRecord last_record(const Rollout& rollout, v1::Rollout::State state, const Context& context);

// Zero unless a worker holds the host.
Duration lease_left(const RolloutStep& step, const ClusterClock& clock);

}  // namespace baton::control
