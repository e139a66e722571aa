// Keeps two controllers from giving away the same room. Any controller may create a VM on a host, while the planner
// sends others there, and each counts only what its mirror shows and what it has asked for itself.
#pragma once

#include "control/state/context.h"

namespace baton::control {

// A booking key as the mirror has it.
struct Booking {
  store::Entry entry;
  // The revision at which it took its present value.
  Revision since = 0;
};

// For a transaction that takes room on the host. It fails if another controller may have taken that room.
void book(store::Transaction& transaction, const Host& host, const Context& context);
void book(store::Transaction& transaction, const Booking& booking, const Context& context);
// A creation of unknown outcome may yet commit, when no hold counts it any more. So the controller books under a new
// name from then on, and treats what it booked before as another's.
void after_creation(const store::Outcome& outcome, Context& context);

// For one of the planner's. Those come by the thousand, and transactions that write one key go one after another. So
// it need not write the booking if it leaves room for any VM at all, since one VM is all that a controller can create
// there before it has caught up. It still does so to stop a controller that is creating VMs there.
void book_to_place(store::Transaction& transaction, const Host& host, bool leaves_room, const Context& context);

// For a cordon's. Every transaction that would take room on the host, and was planned without knowing of this one,
// fails.
void stop_bookings(store::Transaction& transaction, const std::string& host);

// A cordon of more hosts stops every placement that is under way, wherever that is to.
inline constexpr size_t kMostHostsOfAScopedCordon = 64;

// The same for a cordon that has a selector, or many hosts. A selector may match a host unknown to this mirror.
//
// Each writes keys::kNewestCordon. A *scoped* one also writes its hosts' bookings and a key for each of its racks, or
// for a label. It leaves the value of the first key as the last scoped cordon did, while any other changes it. So an
// unchanged value shows that all cordons since were scoped, whichever versions of controller wrote them.
void stop_placements(store::Transaction& transaction, const cluster::CordonRecord& cordon, const Fleet& fleet);

// Each transaction that gives a host a VM needs both this and a booking, or the VM could land on a host that has been
// called safe to reboot. Scoped cordons of other racks and labels do not make it fail.
void keep_off_unseen_cordons(store::Transaction& transaction, const Host& host, const Fleet& fleet);

}  // namespace baton::control
