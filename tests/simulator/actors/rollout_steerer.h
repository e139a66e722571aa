// An operator who keeps changing a rollout's limits, halting it, and having its failed hosts tried again.
#pragma once

#include "tests/simulator/actors/client.h"
#include "tests/simulator/checkers/rollout_checker.h"

namespace baton::simulator {

class RolloutSteerer {
 public:
  RolloutSteerer(World& world, RolloutChecker& checker, std::string rollout)
      : world_(world), checker_(checker), rollout_(std::move(rollout)), client_(world, "steerer") {}

  // `link` is the rate of a host's link. Its last change lifts any cap.
  void work_until(Time end, Rate link);
  bool idle() const { return !working_; }

 private:
  // One change at a time, so that the limits in each answer stand until the next.
  void go_on();
  void update(const v1::UpdateRolloutRequest& changes, std::function<void()> then);
  v1::UpdateRolloutRequest draw_changes();
  void retry(const std::string& host);

  World& world_;
  RolloutChecker& checker_;
  const std::string rollout_;
  Client client_;
  Time end_;
  Rate link_;
  bool working_ = false;
};

}  // namespace baton::simulator
