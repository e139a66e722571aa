// What keeps a VM from migrating to any host. The planner, dry runs and views all read this one list.
//
// What depends on the destination is placement's to say: see need.h.
#pragma once

#include <optional>
#include <vector>

#include "control/condition/condition.h"

namespace baton::control {

struct Blocker {
  enum Effect {
    // It passes by itself within moments. The planner waits, and a dry run passes.
    kDelays,
    // Nothing says when it will pass. The planner waits, and a dry run fails.
    kHolds,
    // An attempt would fail, so a dry run does. The planner makes one all the same, since hosts have later news.
    kDooms,
    // It lasts as long as the VM's process. A migration fails with no attempt, and so does a dry run.
    kRefuses,
  };

  Effect effect;
  v1::Failure failure;
};

// The most fundamental comes first. It costs nothing for a VM that has none.
std::vector<Blocker> blockers_of(const Vm& vm, const Context& context, const Reports& reports);

// The first of those for which the planner makes no attempt.
std::optional<Blocker> awaited_blocker(const Vm& vm, const Context& context, const Reports& reports);
// The first for which a dry run fails; or else why no pause of the VM could keep these settings.
std::optional<v1::Failure> foreseen_failure(const Vm& vm, const v1::Settings& settings, const Context& context,
                                            const Reports& reports);
// Whether the service should move it unasked, as to make room: nothing at all stands in the way.
bool is_free_to_move(const Vm& vm, const v1::Settings& settings, const Context& context, const Reports& reports);
// Whether a defect that an inspection has found would also keep the VM from starting on another host.
bool prevents_start(const v1::Failure& defect);

}  // namespace baton::control
