// The deadline of a migration that was given none. It follows from the VM's size and from its path.
//
// It begins as a guess from the size, which holds even if no controller runs. What the path really carries shows only
// later, since caps, other migrations and the destination all have a say. So for as long as the first copy of the
// state is moving, the deadline stays at three to six times the time that the copy has taken. A later attempt makes a
// first copy too, and is measured against the time that was left when it began.
#pragma once

#include "control/state/fleet.h"

namespace baton::control {

inline constexpr Duration kShortestDefaultDeadline = 2min;

// The deadline in the settings, or else the default that this VM would begin with.
Duration first_deadline(const v1::Settings& settings, const Vm& vm, const Fleet& fleet);

// No default is extended beyond this.
Duration longest_default_deadline(const Vm& vm);

// Gives a migration that has no deadline the default.
void set_default_deadline(cluster::MigrationRecord& migration, const Vm& vm, const Fleet& fleet);

// Extends a default deadline if that is due, given what the migration's attempt has reported. Returns how soon to
// ask again, if ever.
std::optional<Duration> extend_default_deadline(cluster::MigrationRecord& migration, const Vm& vm,
                                                const v1::Progress& progress, Duration age);

}  // namespace baton::control
