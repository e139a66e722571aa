// When a VM's devices regrow and shrink during one migration, as docs/workloads.md defines it.
#pragma once

#include <functional>
#include <vector>

#include "base/units.h"
#include "baton/sim.pb.h"
#include "simulation/model/rules.h"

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

  // Whether a device is still at work on its last change. Its timers wait meanwhile, or work would pile up behind it.
  using IsChanging = std::function<bool(uint32_t device)>;

  // The soonest that a timer of each kind is due; Duration::max() if none is.
  Elapsed next_due(const IsChanging& is_changing = nullptr) const;
  std::vector<wire::Input> fire_timers(Elapsed now, const IsChanging& is_changing = nullptr);
  // Passes over what fell due while no attempt was under way.
  void skip_to(Elapsed now);
  // A rule for such a trigger applies from its `first_ms`.
  std::vector<wire::Input> fire(v1::Regrowth::Trigger trigger, uint32_t device, Elapsed now);

 private:
  std::vector<model::Rule> rules_;
};

}  // namespace baton::sim
