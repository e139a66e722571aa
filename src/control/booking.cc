// The conditions and writes on a host's booking key.
#include "control/booking.h"

#include "control/keys.h"

namespace baton::control {
namespace {

store::Entry our_booking(const Host& host, const Context& context) {
  return {keys::kBooking + host.name,
          fmt::format("{}:{}:{}", context.options.name, context.options.instance, context.creations_in_doubt)};
}

// Our own bookings are counted by their holds, so they need not conflict with each other. An outcome can bring the key
// ahead of the watch, and so ahead of the VMs that others placed before it; until the watch is there, this fails.
store::Condition unchanged(const Host& host, const store::Entry& ours, Revision caught_up) {
  if (host.booking.value == ours.value && host.booked_since <= caught_up) return {ours.key, ours.value};
  return {.key = ours.key, .revision = std::min(host.booking.revision, caught_up)};
}

}  // namespace

void book_to_create(store::Transaction& transaction, const Host& host, const Context& context) {
  const store::Entry ours = our_booking(host, context);
  transaction.conditions.push_back(unchanged(host, ours, context.fleet.caught_up()));
  transaction.puts.push_back(ours);
}

void after_booking_to_create(const store::Outcome& outcome, Context& context) {
  if (unknown(outcome)) ++context.creations_in_doubt;
}

void book_to_place(store::Transaction& transaction, const Host& host, bool last_slot, const Context& context) {
  const store::Entry ours = our_booking(host, context);
  transaction.conditions.push_back(unchanged(host, ours, context.fleet.caught_up()));
  const bool anothers = !host.booking.value.empty() && host.booking.value != ours.value;
  if (last_slot || anothers) transaction.puts.push_back(ours);
}

}  // namespace baton::control
