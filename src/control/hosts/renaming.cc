// Copies the former name's settings, and leaves its own records as they are.
#include "control/hosts/renaming.h"

#include "control/hosts/labels.h"
#include "control/placement/booking.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// Well within a stock etcd's limits on one transaction.
constexpr size_t kMostOwners = 32;

}  // namespace

void inherit_settings(const Host& former, cluster::HostRecord& record, store::Transaction& transaction,
                      Context& context) {
  const std::string& name = record.spec().name();
  *record.mutable_labels_set() = former.record.labels_set();
  *record.mutable_labels_removed() = former.record.labels_removed();
  apply_label_changes(record);

  const BandwidthTable& links = context.fleet.links();
  if (const StoredBandwidth* link = find(links, former.name); link && !links.contains(name))
    swap_in(transaction, keys::kLink + name, 0, link->record);

  // One plain cordon for each owner. A drain or a rollout goes on with the name that it was given.
  Names owners;
  for (const Cordon* old : former.cordons) {
    if (owners.size() == kMostOwners || !owners.insert(old->stored().owner()).second) continue;
    cluster::CordonRecord copy;
    copy.add_hosts(name);
    v1::Cordon& cordon = *copy.mutable_cordon();
    cordon.set_name(context.new_name("c"));
    cordon.set_owner(old->stored().owner());
    cordon.set_reason("it was cordoned as " + former.name);
    cordon.set_created_at(context.wall_ms());
    swap_in(transaction, keys::kCordon + cordon.name(), 0, copy);
  }
  if (!owners.empty()) stop_bookings(transaction, name);
}

}  // namespace baton::control
