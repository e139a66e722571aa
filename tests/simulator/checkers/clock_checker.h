// What a wrong or stepping wall clock must not cause: a migration that fails with `deadline` before its time, a record
// that is erased before its time, or a drain that counts VMs which moved before it began.
// It goes by the simulator's own clock, and by no time that a controller has written down.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class ClockChecker final : public Witness {
 public:
  explicit ClockChecker(World& world);

  void on_migration(const v1::Migration& before, const v1::Migration& after) override;
  void on_drain(const cluster::DrainRecord& before, const cluster::DrainRecord& after) override;

 private:
  struct Migration {
    // When a controller first tried to record that it had left the queue.
    Time started = kNever;
    // The least that it has had, since a host may not have heard of a change.
    Duration deadline = Duration::max();
    Time completed = Time::min();
  };

  void on_sent(const store::Transaction& transaction);
  void check_erasure(const std::string& key);

  World& world_;
  std::map<std::string, Migration> migrations_;
  // By key, for records that expire: when a controller first tried to write one.
  std::map<std::string, Time> first_sent_;
};

}  // namespace baton::simulator
