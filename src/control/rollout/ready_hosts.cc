// Goes round the hosts that have no lease or one that has ended, and never visits those that workers hold.
#include "control/rollout/ready_hosts.h"

#include "control/status/reboot_safety.h"

namespace baton::control {

const Host* ReadyHosts::choose(const Rollout& rollout, uint64_t draw) const {
  if (rollout.state() != v1::Rollout::RUNNING) return nullptr;
  const auto drawn = rollout.ready.lower_bound({.hash = draw});
  const auto held = rollout.first_held(context_.clock.now_ms());
  const Host* contested = nullptr;
  for (const auto& [first, last] : {std::pair{drawn, held}, std::pair{rollout.ready.begin(), drawn}}) {
    for (auto ready = first; ready != last; ++ready) {
      const Host& host = context_.fleet.hosts().at(ready->host);
      if (contested && offered_.contains(&host)) continue;
      // READY is only what the planner last saw.
      if (!has_cordon(host, rollout.step(host.name).record.drain())) continue;
      if (reboot_hazard(host, context_, reports_) != RebootHazard::kNone) continue;
      if (!offered_.contains(&host)) return &host;
      contested = &host;
    }
  }
  return contested;
}

}  // namespace baton::control
