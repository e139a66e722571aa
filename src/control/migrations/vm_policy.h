// What a VM's own budget and priority mean for a migration of it.
#pragma once

#include "baton/control.pb.h"

namespace baton::control {

// The most, either way, for a VM or a request.
inline constexpr int32_t kHighestPriority = 1000;

// The stricter of each limit. `settings` has a pause budget.
v1::Settings within_budget(v1::Settings settings, const v1::VmPolicy& policy, const v1::Overrides& overrides);
// Brings the migration's settings and priority in line with the policy and its overrides.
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
