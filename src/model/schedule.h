// When a byte-free VM's devices regrow and shrink during one migration. docs/workloads.md has the rules.
#pragma once

#include <string>
#include <vector>

#include "model/machine.h"

namespace baton::model {

class Schedule {
 public:
  struct Firing {
    enum class Kind { kRegrow, kShrinkInitial, kShrinkBulk };
    Kind kind;
    uint32_t device;
    Bytes bytes;
  };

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
  // One regrow or shrink table, for one device.
  struct Rule {
    Firing firing;
    v1::Regrowth::Trigger trigger = v1::Regrowth::TIMER;
    double chance = 1;
    uint32_t times = 0;
    Duration first{};
    Duration every{};
    Duration jitter{};
    bool guest_driven = false;

    uint64_t seed = 0;
    // How often it has come due, and how often it has fired.
    uint64_t turn = 0;
    uint32_t fired = 0;

    bool spent() const { return times != 0 && fired >= times; }
    bool is_live_timer() const { return trigger == v1::Regrowth::TIMER && !spent(); }
    Duration due() const;
    bool try_firing();
    void skip_to(Duration elapsed);
  };

  void add_rules(uint32_t device, uint32_t place_in_group, const v1::DeviceBehaviour& behaviour);
  Duration elapsed(const Rule& rule) const;

  const Scheduler& clock_;
  const Machine& machine_;
  std::string migration_;
  Time origin_;
  Duration guest_origin_;
  std::vector<Rule> rules_;
};

}  // namespace baton::model
