// When a planned move may begin: after the VM's notice, and within its weekly window. And which goes first.
//
// The API shows a planned move from the moment that its cause is stored and covers the VM's host, so the
// notice counts from then, in cluster time. A window goes by the controller's wall clock.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "control/state/context.h"

namespace baton::control {

inline constexpr uint32_t kMinutesInAWeek = 7 * 24 * 60;

// Each is zero if the move may begin now.
Duration wait_for_schedule(const Vm& vm, const Drain& drain, const Context& context);
Duration wait_for_schedule(const Vm& vm, const Rollout& rollout, const Context& context);
// For a restart, whose own notice counts from when it was both needed and allowed.
Duration wait_to_restart(const Vm& vm, const Drain& drain, const Context& context);
// For one that is queued.
Duration wait_for_schedule(const Vm& vm, const cluster::MigrationRecord& migration, const Context& context);

// A VM for whose sake the rollout should not begin this host yet, or null. It waits until all the VMs may move, unless
// their windows never coincide.
const Vm* vm_not_yet_due(const Host& host, const Rollout& rollout, const Context& context);
// Null unless every VM that is left on the host waits for its notice or window. Then, the one that is due first.
const Vm* vm_awaited_on(const Host& host, const Rollout& rollout, const Context& context);
// For a host that is begun now: the cluster times at which its VMs come due. If the rollout is idle, it may have
// waited for those that are due already, so it also has the latest of theirs.
std::set<uint64_t> ends_of_waits(const Host& host, const Rollout& rollout, const Context& context);

// For a dry run: the wait under a drain that began now.
Duration wait_under_new_drain(const Vm& vm, const v1::Overrides& overrides, const Context& context);
// For how long the VM's notice and window have allowed the drain to move it, without a break.
Duration time_due(const Vm& vm, const Drain& drain, const Context& context);

// How much longer a live migration may go on, if the VM's last resort is to end within the drain's time limit. That
// gets half of the time at most, after its notice. Absent if there is no such limit to keep, or it cannot be kept.
std::optional<Duration> time_to_move_live(const Vm& vm, const Drain& drain, Rate link, const Context& context);
// What a restart must wait, under these overrides.
Duration restart_notice_of(const Vm& vm, const v1::Overrides& overrides);

// A migration is as urgent as whatever waits for it: a drain of its source, or the VM that it makes room for.
int32_t urgency_of(const v1::Migration& migration, const Fleet& fleet);

std::vector<const Drain*> unfinished_drains_of(const Host& host, const Fleet& fleet);

struct NextMove {
  Duration wait{};
  v1::MoveMethod method = v1::METHOD_LIVE;
};
// If there are several: a restart, which has a notice of its own, or else the soonest.
std::optional<v1::PlannedMove> planned_move_of(const Vm& vm, const std::function<NextMove(const Drain&)>& next_move_in,
                                               const Context& context);
// Such as "the notice or window of VM web-0 allows no move before 2027-01-09 02:00 UTC".
std::string describe_wait(const Vm& vm, Duration wait, const Context& context);

}  // namespace baton::control
