// Each is a compare-and-swap on what the mirror holds.
#include "control/rollout/steps.h"

#include <fmt/core.h>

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
  const RolloutStep& last = rollout.step(host);
  cluster::RolloutStepRecord next = step;
  if (next.tenants_due_at().empty()) *next.mutable_tenants_due_at() = last.record.tenants_due_at();
  next.set_retries(std::max(next.retries(), last.record.retries()));
  swap_in(transaction, step_key(rollout, host), last.revision, next);
}

absl::StatusOr<NewDrain> plan_drain_of(const Rollout& rollout, const std::string& host, const Context& context) {
  v1::StartDrainRequest request;
  request.mutable_selector()->add_hosts(host);
  *request.mutable_settings() = rollout.stored().settings();
  if (rollout.stored().has_overrides()) *request.mutable_overrides() = rollout.stored().overrides();
  request.set_reason("rollout " + rollout.name);
  return plan_drain(request, Caller{kRolloutOwner + rollout.name}, context,
                    rollout.selected_at(context.fleet.hosts().at(host)));
}

void cancel_drain_of(store::Transaction& transaction, const RolloutStep& step, const Fleet& fleet, const Views& views) {
  const Drain* drain = fleet.drain(step.record.drain());
  if (drain && !is_over(drain->stored()))
    swap_in(transaction, keys::kDrain + drain->name, drain->revision, views.cancelled(*drain));
}

void return_to_service(store::Transaction& transaction, const RolloutStep& step, const Fleet& fleet,
                       const Views& views) {
  const auto erase = [&](const std::string& key, Revision revision) {
    transaction.conditions.push_back({.key = key, .revision = revision});
    transaction.erases.push_back({key});
  };
  if (const Cordon* cordon = fleet.cordon(step.record.drain())) erase(keys::kCordon + cordon->name, cordon->revision);
  cancel_drain_of(transaction, step, fleet, views);
  const Drain* drain = fleet.drain(step.record.drain());
  if (drain && drain->stored().state() == v1::Drain::FINISHED) {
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
  const auto has_no_step = [&](const std::string& host) { return !rollout.steps.contains(host); };
  stored.mutable_counts()->set_pending(std::ranges::count_if(rollout.hosts_in[v1::RolloutHost::PENDING], has_no_step));
  return record;
}

std::string new_lease(Context& context) {
  return fmt::format("{:016x}", context.new_id());
}

Duration lease_left(const RolloutStep& step, const ClusterClock& clock) {
  if (step.record.state() != v1::RolloutHost::READY) return {};
  // The controller that renewed it may have had a late estimate of the cluster time. Nothing bounds how late.
  Duration age = clock.since(step.record.renewed_at());
  if (step.record.work() != v1::WORK_HAS_ENDED) age = std::min(age, clock.since(step.seen_at));
  return std::max<Duration>(from_ms(step.record.lease_ms()) - age, 0s);
}

bool may_outlast_lease(const RolloutStep& step) {
  return step.record.work() == v1::WORK_MAY_OUTLAST_LEASE;
}

uint32_t reserve_of(const cluster::RolloutRecord& rollout, uint32_t percent_for_restarts) {
  const uint32_t stored = rollout.rollout().limits().reserve_percent();
  return std::max(rollout.has_asked_reserve_percent() ? rollout.asked_reserve_percent() : stored, percent_for_restarts);
}

}  // namespace baton::control
