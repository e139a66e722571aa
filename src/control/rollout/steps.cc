// Each is a compare-and-swap on what the mirror holds.
#include "control/rollout/steps.h"

#include "control/state/keys.h"

namespace baton::control {

std::string step_key(const Rollout& rollout, const std::string& host) {
  return keys::kRolloutStep + rollout.name + "/" + host;
}

store::Condition unchanged(const Rollout& rollout) {
  return {.key = keys::kRollout + rollout.name, .revision = rollout.revision};
}

void put_step(store::Transaction& transaction, const Rollout& rollout, const std::string& host,
              const cluster::RolloutStepRecord& step) {
  swap_in(transaction, step_key(rollout, host), rollout.step(host).revision, step);
}

absl::StatusOr<NewDrain> plan_drain_of(const Rollout& rollout, const std::string& host, const Context& context) {
  v1::StartDrainRequest request;
  request.mutable_selector()->add_hosts(host);
  *request.mutable_settings() = rollout.stored().settings();
  if (rollout.stored().has_overrides()) *request.mutable_overrides() = rollout.stored().overrides();
  request.set_reason("rollout " + rollout.name);
  return plan_drain(request, Caller{kRolloutOwner + rollout.name}, context, rollout.record.started_at());
}

void return_to_service(store::Transaction& transaction, const RolloutStep& step, const Fleet& fleet,
                       const Views& views) {
  const auto erase = [&](const std::string& key, Revision revision) {
    transaction.conditions.push_back({.key = key, .revision = revision});
    transaction.erases.push_back({key});
  };
  if (const Cordon* cordon = fleet.cordon(step.record.drain())) erase(keys::kCordon + cordon->name, cordon->revision);
  const Drain* drain = fleet.drain(step.record.drain());
  if (!drain) return;
  if (!is_over(drain->stored())) {
    swap_in(transaction, keys::kDrain + drain->name, drain->revision, views.cancelled(*drain));
  } else if (drain->stored().state() == v1::Drain::FINISHED) {
    // Several passes visit every drain on record, so a rollout must not leave one behind for each host.
    erase(keys::kDrain + drain->name, drain->revision);
  }
}

cluster::RolloutRecord last_record(const Rollout& rollout, v1::Rollout::State state, const Context& context) {
  cluster::RolloutRecord record = rollout.record;
  *record.mutable_finished() = context.moment();
  v1::Rollout& stored = *record.mutable_rollout();
  stored.set_state(state);
  stored.set_finished_at(std::max(context.wall_ms(), stored.created_at()));
  stored.mutable_counts()->set_pending(rollout.members.size() - rollout.steps.size());
  return record;
}

Duration lease_left(const RolloutStep& step, const ClusterClock& clock) {
  if (step.record.state() != v1::RolloutHost::READY) return {};
  return std::max<Duration>(from_ms(step.record.lease_ms()) - clock.since(step.record.renewed_at()), 0s);
}

}  // namespace baton::control
