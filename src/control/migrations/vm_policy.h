// What a VM's own budget, priority and last resort mean for a migration of it.
#pragma once

#include "baton/control.pb.h"

namespace baton::control {

// The most, either way, for a VM or a request.
inline constexpr int32_t kHighestPriority = 1000;

// The stricter of each limit. `settings` has a pause budget.
v1::Settings within_budget(v1::Settings settings, const v1::VmPolicy& policy, const v1::Overrides& overrides);
// METHOD_LIVE if it allows none.
v1::MoveMethod last_resort_of(const v1::VmPolicy& policy);
// The same, and also if that would be of no use to a VM whose live migration has failed for this reason.
v1::MoveMethod last_resort_after(v1::Reason reason, const v1::VmPolicy& policy);
// The migration is a last resort, and the policy no longer allows it.
bool is_withdrawn(const v1::Migration& migration, const v1::VmPolicy& policy);
// Those of a long pause, from those of the live migration that failed.
v1::Settings for_long_pause(v1::Settings settings, const v1::VmPolicy& policy);

// Brings the migration's settings and priority in line with the policy and its overrides, and cancels one that is
// withdrawn.
void apply_policy(cluster::MigrationRecord& migration, const v1::VmPolicy& policy);
// Gives the migration its own limits back, so that they can be changed.
void undo_policy(cluster::MigrationRecord& migration);
// What to add to the advice on a failure that the policy may have caused. Empty otherwise.
std::string advice_on_budget(const v1::Migration& migration, const v1::VmPolicy& policy);

// A priority that is above every other in an emergency.
int32_t urgency_of(int32_t priority, const v1::Overrides& overrides);

// For the audit trail. Empty if nothing is overridden.
std::string describe(const v1::Overrides& overrides);

}  // namespace baton::control
