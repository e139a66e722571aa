// Whether an order that is stored holds yet. An armed attempt can finish with no controller, so an order against one
// holds only once the record shows that its source has heard, or that it has ended.
//
// Each function says what the order waits for, or is empty. It goes by the store alone, so any controller can answer a
// repeat. The mirror must have every write up to the order: no attempt is opened against one after that.
#pragma once

#include <string>

#include "control/state/fleet.h"

namespace baton::control {

// For its cancel, or stricter settings.
std::string awaited_of_migration(const std::string& name, const Fleet& fleet);
// For a withdrawn last resort, or a stricter budget.
std::string awaited_of_policy(const Vm& vm, const Fleet& fleet);
// For drains that are cancelled, or have had hosts taken out. Names of other things are passed over.
// `undrained` may have been taken out by an earlier call, of drains that this one does not name.
std::string awaited_of_drains(const Names& drains, const Fleet& fleet, const Names& undrained = {});
// For its cancel, which the planner passes on to its drains.
std::string awaited_of_rollout(const std::string& name, const Fleet& fleet);

std::string awaited_of_cordon(const std::string& name, const Fleet& fleet);
// A label may put a host in another pool, or under a cordon.
std::string awaited_of_labels(const Names& hosts, const Fleet& fleet);

}  // namespace baton::control
