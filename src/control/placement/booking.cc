// The conditions and writes on a host's booking key.
#include "control/placement/booking.h"

#include "control/state/keys.h"

namespace baton::control {
namespace {

store::Entry our_booking(const Host& host, const Context& context) {
  return {keys::kBooking + host.name,
          fmt::format("{}:{}:{}", context.options.name, context.options.instance, context.creations_in_doubt)};
}

// An outcome can bring the key ahead of the watch, and so ahead of the VMs that others placed before it.
bool is_ours(const Host& host, const Context& context) {
  return host.booking.value == our_booking(host, context).value && host.booked_since <= context.fleet.caught_up();
}

// Until the watch has brought all that came before another's booking, this fails.
store::Condition unwritten_since_seen(const Host& host, const Context& context) {
  const Revision seen = host.booking.revision;
  return {.key = keys::kBooking + host.name,
          .revision = is_ours(host, context) ? seen : std::min(seen, context.fleet.caught_up())};
}

}  // namespace

// Our own bookings are counted by their holds, so they need not conflict with each other.
void book(store::Transaction& transaction, const Host& host, const Context& context) {
  const store::Entry ours = our_booking(host, context);
  transaction.conditions.push_back(is_ours(host, context) ? store::Condition{ours.key, ours.value}
                                                          : unwritten_since_seen(host, context));
  transaction.puts.push_back(ours);
}

void after_creation(const store::Outcome& outcome, Context& context) {
  if (unknown(outcome)) ++context.creations_in_doubt;
}

void book_to_place(store::Transaction& transaction, const Host& host, bool leaves_room, const Context& context) {
  const bool anothers = !host.booking.value.empty() && host.booking.value != our_booking(host, context).value;
  if (!leaves_room || anothers) return book(transaction, host, context);
  // Not even by us. Whoever has seen the booking of the last slot must have seen every placement before it.
  transaction.conditions.push_back(unwritten_since_seen(host, context));
}

// No controller books under this name.
void stop_bookings(store::Transaction& transaction, const std::string& host) {
  transaction.puts.push_back({keys::kBooking + host, "cordon"});
}

}  // namespace baton::control
