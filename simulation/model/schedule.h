// When a byte-free VM's devices regrow and shrink during one migration. docs/workloads.md has the rules.
#pragma once

#include <string>
#include <vector>

#include "simulation/model/machine.h"
#include "simulation/model/rules.h"

namespace baton::model {

class Schedule {
 public:
  // Its timers count from now.
  Schedule(const Scheduler& clock, const Machine& machine, std::string migration);

  const std::string& migration() const { return migration_; }

  // When the next timer is due, at the guest's present speed.
  Time next() const;
  // A timer that has come due several times since the last call fires once.
  std::vector<Firing> fire_timers();
  // Forgets what came due while no attempt was tracking.
  void skip_timers();
  std::vector<Firing> fire(v1::Regrowth::Trigger trigger, uint32_t device);

 private:
  Duration elapsed(const Rule& rule) const;

  const Scheduler& clock_;
  const Machine& machine_;
  std::string migration_;
  Time origin_;
  Duration guest_origin_;
  std::vector<Rule> rules_;
};

}  // namespace baton::model
