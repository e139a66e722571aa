// When a planned move may begin: after the VM's notice, and within its weekly window.
//
// Nothing is stored to give notice. The API shows a planned move from the moment that its cause is stored, so the
// notice counts from then, in cluster time. A window goes by the controller's wall clock.
#pragma once

#include <optional>

#include "control/state/context.h"

namespace baton::control {

inline constexpr uint32_t kMinutesInAWeek = 7 * 24 * 60;

// Each is zero if the move may begin now.
Duration wait_for_schedule(const Vm& vm, const Drain& drain, const Context& context);
Duration wait_for_schedule(const Vm& vm, const Rollout& rollout, const Context& context);
// For one that is queued.
Duration wait_for_schedule(const Vm& vm, const cluster::MigrationRecord& migration, const Context& context);

// A VM for whose sake the rollout should not begin this host yet, or null. It waits until all the VMs may move, unless
// their windows never coincide.
const Vm* vm_not_yet_due(const Host& host, const Rollout& rollout, const Context& context);

// The soonest, if there are several.
std::optional<v1::PlannedMove> planned_move_of(const Vm& vm, const Context& context);
// Such as "the notice or window of VM web-0 allows no move before 2027-01-09 02:00 UTC".
std::string describe_wait(const Vm& vm, Duration wait, const Context& context);

}  // namespace baton::control
