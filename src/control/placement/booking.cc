// The conditions and writes on a host's booking key.
#include "control/placement/booking.h"

#include <xxhash.h>

#include "control/state/keys.h"

namespace baton::control {
namespace {

// No cordon's name begins so.
constexpr std::string_view kScoped = "scoped since ";
// These keep a cordon, and a placement, well within the 128 operations of a stock etcd.
constexpr int kMostRacks = 16;
constexpr size_t kMostLabels = 32;

// Racks and labels share these keys, so that none need ever be erased.
std::string scope_key(const std::string& rack_or_label) {
  constexpr uint64_t kScopeKeys = 4096;
  return fmt::format("{}cordon-{}", keys::kTopic, XXH3_64bits(rack_or_label.data(), rack_or_label.size()) % kScopeKeys);
}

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

void stop_placements(store::Transaction& transaction, const cluster::CordonRecord& cordon, const Fleet& fleet) {
  const v1::HostSelector& selector = cordon.selector();
  const std::string& name = cordon.cordon().name();
  if (std::cmp_greater(cordon.hosts_size(), kMostHostsOfAScopedCordon) || selector.racks_size() > kMostRacks)
    return transaction.puts.push_back({keys::kNewestCordon, name});

  for (const std::string& host : cordon.hosts()) stop_bookings(transaction, host);
  Names scopes;
  for (const std::string& rack : selector.racks()) scopes.insert(scope_key(rack));
  // A host must have every label, so any one will do.
  if (const auto label = selector.labels().begin(); scopes.empty() && label != selector.labels().end())
    scopes.insert(scope_key(label->first + "=" + label->second));
  for (const std::string& key : scopes) transaction.puts.push_back({key, name});

  std::string value(fleet.newest_cordon());
  if (value.starts_with(kScoped)) {
    transaction.conditions.push_back({keys::kNewestCordon, value});
  } else {
    value = std::string(kScoped) + name;
  }
  transaction.puts.push_back({keys::kNewestCordon, value});
}

void keep_off_unseen_cordons(store::Transaction& transaction, const Host& host, const Fleet& fleet) {
  const v1::HostSpec& spec = host.spec();
  if (!fleet.newest_cordon().starts_with(kScoped) || spec.labels().size() > kMostLabels)
    return transaction.conditions.push_back(fleet.no_new_cordons());
  transaction.conditions.push_back({keys::kNewestCordon, std::string(fleet.newest_cordon())});
  // It has the rack and the labels that the mirror says.
  transaction.conditions.push_back(
      {.key = keys::kHost + host.name, .revision = std::min(host.revision, fleet.caught_up())});
  transaction.conditions.push_back(fleet.no_new_decisions(scope_key(spec.rack())));
  for (const auto& [key, value] : spec.labels())
    transaction.conditions.push_back(fleet.no_new_decisions(scope_key(key + "=" + value)));
}

}  // namespace baton::control
