// When a VM's devices regrow and shrink during one migration, as docs/workloads.md defines it.
#pragma once

#include <vector>

#include "base/units.h"
#include "baton/sim.pb.h"

namespace baton::sim {

// How long ago the migration's first precopy began: by the host's clock, and by the guest's.
struct Elapsed {
  Duration host{};
  Duration guest{};
};

// The inputs that it returns have no step yet.
class Schedule {
 public:
  Schedule(const v1::VmSpec& spec, uint64_t epoch);

  // The soonest that a timer of each kind is due; Duration::max() if none is.
  Elapsed next_due() const;
  std::vector<wire::Input> fire_timers(Elapsed now);
  // Passes over what fell due while no attempt was under way.
  void skip_to(Elapsed now);
  // A rule for such a trigger applies from its `first_ms`.
  std::vector<wire::Input> fire(v1::Regrowth::Trigger trigger, uint32_t device, Elapsed now);

 private:
  // One rule, for one device.
  struct Rule {
    wire::Input input;
    v1::Regrowth::Trigger trigger = v1::Regrowth::TIMER;
    double chance = 1;
    uint32_t times = 0;
    Duration first{};
    Duration every{};
    Duration jitter{};
    Duration Elapsed::*clock = &Elapsed::guest;
    uint64_t key = 0;

    // How often it has been due, and how often it has fired.
    uint64_t turn = 0;
    uint32_t fired = 0;

    bool spent() const { return times != 0 && fired >= times; }
    bool is_live_timer() const { return trigger == v1::Regrowth::TIMER && !spent(); }
    Duration due() const;
    void take_turn(std::vector<wire::Input>& inputs);
    void skip_to(Elapsed now);
  };

  void add(const v1::Regrowth& regrowth, uint32_t device, uint32_t place_in_group);
  void add(const v1::Shrink& shrink, uint32_t device);

  std::vector<Rule> rules_;
};

}  // namespace baton::sim
