// Copies the former name's settings, and moves its VMs' records.
#include "control/renaming/renaming.h"

#include "control/state/keys.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"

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
    if (owners.size() == 1) transaction.puts.push_back({keys::kNewestCordon, cordon.name()});
  }
}

void rename_owner(cluster::VmRecord& record, const Host& host) {
  const std::string former = record.owner();
  record.set_owner(host.name);
  if (record.adopted().host() == former) record.mutable_adopted()->set_host(host.name);
  for (cluster::Leftover& leftover : *record.mutable_leftovers()) {
    if (leftover.host() == former) leftover.set_host(host.name);
  }
}

bool follow_rename(cluster::VmRecord& record, const Host& former, const Host& host, const cluster::Copy& copy,
                   const Context& context) {
  if (former.up() || !context.is_current(record) || record.deleting()) return false;
  if (!migration::describes(record, former.name, copy) || migration::names_host(record, HostName{host.name}))
    return false;
  if (copy.epoch() == record.epoch() + 1) {
    // It arrived and ran, and the last agent did not get to say so.
    cluster::Change claim;
    claim.set_kind(cluster::Change::CLAIM);
    claim.set_attempt(copy.newest_attempt());
    migration::apply_change(record, HostName{former.name}, RunNumber{former.record.run()}, claim);
  }
  if (record.owner() != former.name || record.epoch() != copy.epoch()) return false;
  rename_owner(record, host);
  return true;
}

}  // namespace baton::control
