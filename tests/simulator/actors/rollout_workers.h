// Workers that take a rollout's ready hosts and reboot them. Some die, some fail, and some report a host as done that
// they have only just taken down.
#pragma once

#include "tests/simulator/actors/client.h"
#include "tests/simulator/checkers/rollout_checker.h"

namespace baton::simulator {

class RolloutWorkers {
 public:
  RolloutWorkers(World& world, RolloutChecker& checker, std::string rollout)
      : world_(world), checker_(checker), rollout_(std::move(rollout)), client_(world, "worker") {}

  // They ask for hosts until the rollout is over.
  void start(size_t count);
  void stop_misbehaving() { misbehaving_ = false; }

 private:
  struct Job {
    std::string host;
    std::string lease;
    // Its worker ends its command then, unless the lease has been renewed.
    Time deadline;
    bool over = false;
  };

  void take();
  void take_soon();
  void begin(const std::shared_ptr<Job>& job);
  void renew(const std::shared_ptr<Job>& job);
  void report(const std::shared_ptr<Job>& job, v1::RolloutHost::State state);
  Time deadline_after(Time sent) const { return sent + lease_ - lease_ / 8; }

  World& world_;
  RolloutChecker& checker_;
  const std::string rollout_;
  Client client_;
  const Duration lease_ = world_.random.spread(8s, 20s);
  bool misbehaving_ = true;
  // The latest for each host.
  std::map<std::string, std::shared_ptr<Job>> jobs_;
};

}  // namespace baton::simulator
