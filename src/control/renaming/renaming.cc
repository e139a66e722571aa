// Copies the former name's settings, and moves its VMs' records.
#include "control/renaming/renaming.h"

#include "control/state/keys.h"
#include "migration/ending.h"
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
  record.mutable_former()->set_host(former.name);
  record.mutable_former()->set_run(former.record.run());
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

bool has_succeeded(const Host& host, const Host& former) {
  const cluster::HostRun& named = host.record.former();
  const cluster::Machine& here = host.record.machine();
  const cluster::Machine& there = former.record.machine();
  return named.host() == former.name && named.run() == former.record.run() && !former.up() && host.up() &&
         host.accounted_for && !host.unrecorded.cut_short() && !here.boot_id().empty() &&
         here.boot_id() == there.boot_id() && here.lock_id() == there.lock_id();
}

bool answer_for_former_name(cluster::VmRecord& record, const Host& former, const Context& context) {
  if (!context.is_current(record)) return false;
  const cluster::VmRecord before = record;
  const auto say = [&](cluster::Change::Kind kind) {
    cluster::Change change;
    change.set_kind(kind);
    change.set_attempt(record.last_attempt());
    if (kind == cluster::Change::REFUSE) {
      *change.mutable_ending() = migration::failed_ending(v1::REASON_PEER_LOST, migration::Retry::kMayHelp,
                                                          "host " + former.name + " was renamed during the attempt");
    }
    return migration::apply_change(record, HostName{former.name}, RunNumber{former.record.run()}, change);
  };
  const bool refused = say(cluster::Change::REFUSE);
  context.doubt_refusal(before, record);
  return say(cluster::Change::RELEASE) || refused;
}

}  // namespace baton::control
