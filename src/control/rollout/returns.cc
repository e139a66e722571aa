// Each controller looks after the hosts that are attached to it.
#include "control/rollout/returns.h"

#include "control/rollout/steps.h"

namespace baton::control {
namespace {

// For a write that failed, or a position that had yet to reach the report.
constexpr Duration kLookAgainAfter = 100ms;

}  // namespace

RolloutReturns::RolloutReturns(Context& context, Sessions& sessions)
    : context_(context), sessions_(sessions), alarm_(context.timers, [this] { review(); }) {
  context.fleet.add_listener(*this);
}

void RolloutReturns::review_soon() {
  if (!context_.fleet.rollouts().empty()) alarm_.ring_soon();
}

void RolloutReturns::on_rollout_step(const Host& host) {
  if (host.maintenance >= Maintenance::kUnconfirmed && sessions_.attached(host.name)) review_soon();
}

void RolloutReturns::review() {
  for (const auto& [name, rollout] : context_.fleet.rollouts()) {
    for (const std::string& host : rollout.awaiting_agents) {
      if (!sessions_.attached(host)) continue;
      alarm_.ring_within(kLookAgainAfter);
      const RolloutStep& step = rollout.step(host);
      const std::string key = step_key(rollout, host);
      if (!has_answered(context_.fleet.hosts().at(host), step.revision) || !writing_.insert(key).second) continue;
      cluster::RolloutStepRecord back = step.record;
      back.clear_awaits_agent();
      store::Transaction transaction;
      put_step(transaction, rollout, host, back);
      context_.commit(std::move(transaction), [this, key](const store::Outcome&) { writing_.erase(key); });
    }
  }
}

bool RolloutReturns::has_answered(const Host& host, Revision report) {
  // A legacy peer of another make keeps no position. That it is attached is all that can be known.
  if (host.spec().protocol() == v1::PROTOCOL_LEGACY && host.spec().version().empty()) return true;
  return sessions_.has_synced(host.name, report);
}

}  // namespace baton::control
