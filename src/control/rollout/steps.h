// The writes that a rollout's reconciler and its calls have in common.
#pragma once

#include "control/drain/start.h"
#include "control/status/views.h"

namespace baton::control {

// A rollout's cordons belong to this and its name.
inline const std::string kRolloutOwner = "rollout:";
inline constexpr Duration kLongestLease = 7 * 24h;

std::string step_key(const Rollout& rollout, const std::string& host);
// Fails if the rollout has been paused, resumed, updated or ended since the mirror saw it.
store::Condition unchanged(const Rollout& rollout);

void put_step(store::Transaction& transaction, const Rollout& rollout, const std::string& host,
              const cluster::RolloutStepRecord& step);
// The drain and the cordon of one step.
absl::StatusOr<NewDrain> plan_drain_of(const Rollout& rollout, const std::string& host, const Context& context);
// Does nothing if the step's drain is over.
void cancel_drain_of(store::Transaction& transaction, const RolloutStep& step, const Fleet& fleet, const Views& views);
// The same, and it lifts that drain's cordon.
void return_to_service(store::Transaction& transaction, const RolloutStep& step, const Fleet& fleet,
                       const Views& views);

// The rollout's record once it has ended in that state.
cluster::RolloutRecord last_record(const Rollout& rollout, v1::Rollout::State state, const Context& context);

std::string new_lease(Context& context);
// Zero unless a worker's lease is running.
Duration lease_left(const RolloutStep& step, const ClusterClock& clock);
// Its worker holds the host whether or not the lease has ended.
bool may_outlast_lease(const RolloutStep& step);

// No rollout uses the room that is kept for restarts, which may change while it runs.
uint32_t reserve_of(const cluster::RolloutRecord& rollout, uint32_t percent_for_restarts);

}  // namespace baton::control
