// The writes that a rollout's reconciler and its calls have in common.
#pragma once

#include "control/drain/start.h"
#include "control/status/views.h"

namespace baton::control {

// A rollout's cordons belong to this and its name.
inline const std::string kRolloutOwner = "rollout:";
inline constexpr Duration kLongestLease = 7 * 24h;

std::string step_key(const Rollout& rollout, const std::string& host);
// Fails if the rollout has been paused, resumed or ended since the mirror saw it.
store::Condition unchanged(const Rollout& rollout);

void put_step(store::Transaction& transaction, const Rollout& rollout, const std::string& host,
              const cluster::RolloutStepRecord& step);
// The drain and the cordon of one step.
absl::StatusOr<NewDrain> plan_drain_of(const Rollout& rollout, const std::string& host, const Context& context);
// Lifts the cordon of the step's drain, and cancels that drain if it is not over.
void return_to_service(store::Transaction& transaction, const RolloutStep& step, const Fleet& fleet,
                       const Views& views);

// The rollout's record once it has ended in that state.
cluster::RolloutRecord last_record(const Rollout& rollout, v1::Rollout::State state, const Context& context);

// Zero unless a worker holds the host.
Duration lease_left(const RolloutStep& step, const ClusterClock& clock);

}  // namespace baton::control
