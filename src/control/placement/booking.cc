// The conditions and writes on a host's booking key.
#include "control/placement/booking.h"

#include "control/state/keys.h"

namespace baton::control {
namespace {

Booking booking_of(const Host& host) {
  return {{keys::kBooking + host.name, host.booking.value, host.booking.revision}, host.booked_since};
}

std::string our_name(const Context& context) {
  return fmt::format("{}:{}:{}", context.options.name, context.options.instance, context.creations_in_doubt);
}

// An outcome can bring the key ahead of the watch, and so ahead of the VMs that others placed before it.
bool is_ours(const Booking& booking, const Context& context) {
  return booking.entry.value == our_name(context) && booking.since <= context.fleet.caught_up();
}

// Until the watch has brought all that came before another's booking, this fails.
store::Condition unwritten_since_seen(const Booking& booking, const Context& context) {
  const Revision seen = booking.entry.revision;
  return {.key = booking.entry.key,
          .revision = is_ours(booking, context) ? seen : std::min(seen, context.fleet.caught_up())};
}

}  // namespace

// Our own bookings are counted by their holds, so they need not conflict with each other.
void book(store::Transaction& transaction, const Booking& booking, const Context& context) {
  const store::Entry ours{booking.entry.key, our_name(context)};
  transaction.conditions.push_back(is_ours(booking, context) ? store::Condition{ours.key, ours.value}
                                                             : unwritten_since_seen(booking, context));
  transaction.puts.push_back(ours);
}

void book(store::Transaction& transaction, const Host& host, const Context& context) {
  book(transaction, booking_of(host), context);
}

void after_creation(const store::Outcome& outcome, Context& context) {
  if (unknown(outcome)) ++context.creations_in_doubt;
}

void book_to_place(store::Transaction& transaction, const Host& host, bool leaves_room, const Context& context) {
  const bool anothers = !host.booking.value.empty() && host.booking.value != our_name(context);
  if (!leaves_room || anothers) return book(transaction, host, context);
  // Not even by us. Whoever has seen the booking of the last slot must have seen every placement before it.
  transaction.conditions.push_back(unwritten_since_seen(booking_of(host), context));
}

// No controller books under this name.
void stop_bookings(store::Transaction& transaction, const std::string& host) {
  transaction.puts.push_back({keys::kBooking + host, "cordon"});
}

}  // namespace baton::control
