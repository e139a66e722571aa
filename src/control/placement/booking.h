// Keeps two controllers from filling one slot. Any controller may create a VM on a host, while the planner sends others
// there, and each counts only what its mirror shows and what it has asked for itself.
#pragma once

#include "control/state/context.h"

namespace baton::control {

// For a transaction that takes a slot on the host. It fails if another controller may have taken the slot.
void book(store::Transaction& transaction, const Host& host, const Context& context);
// A creation of unknown outcome may yet commit, when no hold counts it any more. So the controller books under a new
// name from then on, and treats what it booked before as another's.
void after_creation(const store::Outcome& outcome, Context& context);

// For one of the planner's. Those come by the thousand, and transactions that write one key go one after another. So
// it writes the booking only to take the host's last slot, or to stop a controller that is creating VMs there.
// Otherwise it leaves a slot free, which is all that a controller can take before it has caught up.
void book_to_place(store::Transaction& transaction, const Host& host, bool last_slot, const Context& context);

}  // namespace baton::control
