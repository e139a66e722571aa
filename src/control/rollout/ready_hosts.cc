// Goes round the hosts that have no lease or one that has ended, and never visits those that workers hold.
#include "control/rollout/ready_hosts.h"

#include "control/rollout/steps.h"
#include "control/status/reboot_safety.h"

namespace baton::control {
namespace {

// The limits may have been lowered. After a restore, the hosts that the backup has out come on top of those that are.
bool has_too_many_out(const Rollout& rollout, const Host& host) {
  const v1::RolloutLimits& limits = rollout.stored().limits();
  if (rollout.hosts_out() > limits.max_hosts()) return true;
  const auto* counts = limits.max_per_rack() == 0 ? nullptr : find(rollout.counts_by_rack, host.spec().rack());
  return counts && (*counts)[v1::RolloutHost::EMPTYING] + (*counts)[v1::RolloutHost::READY] > limits.max_per_rack();
}

}  // namespace

const Host* ReadyHosts::choose(const Rollout& rollout, uint64_t draw) const {
  if (rollout.state() != v1::Rollout::RUNNING) return nullptr;
  const auto drawn = rollout.ready.lower_bound({.hash = draw});
  const auto held = rollout.first_held(context_.clock.now_ms());
  const bool some_are_taken = !rollout.ready.empty() && rollout.ready.rbegin()->lease_ends_at != 0;
  const Host* contested = nullptr;
  for (const auto& [first, last] : {std::pair{drawn, held}, std::pair{rollout.ready.begin(), drawn}}) {
    for (auto ready = first; ready != last; ++ready) {
      const Host& host = context_.fleet.hosts().at(ready->host);
      if (contested && offered_.contains(&host)) continue;
      if (some_are_taken && ready->lease_ends_at == 0 && has_too_many_out(rollout, host)) continue;
      const RolloutStep& step = rollout.step(host.name);
      if (may_outlast_lease(step) || lease_left(step, context_.clock) > 0s) continue;
      // READY is only what the planner last saw.
      if (!has_cordon(host, step.record.drain()) || (step.record.lease().empty() && !rollout.selects(host))) continue;
      if (reboot_hazard(host, context_, reports_) != RebootHazard::kNone) continue;
      if (!offered_.contains(&host)) return &host;
      contested = &host;
    }
  }
  return contested;
}

}  // namespace baton::control
