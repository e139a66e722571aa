// One write in flight for each host, and none unless the record would change.
#include "control/inventories.h"

#include "control/keys.h"
#include "control/validation.h"

namespace baton::control {
namespace {

// Every host reports at once when a timeline begins. This leaves most of the store's time to guests and migrations.
constexpr size_t kMostWritesInFlight = 200;
constexpr Duration kRetryAfter = 200ms;
// A host cannot fill the store with its record, nor make it too large for etcd to take (1.5 MiB).
constexpr size_t kLargestRecord = 512 << 10;

// Whether the copy has been through something that the record should know of, and does not.
bool is_ahead(const cluster::Copy& copy, const std::string& host, const cluster::VmRecord& record) {
  if (copy.vm_id() != record.id() || record.epoch() > copy.epoch()) return false;
  if (copy.newest_attempt() > record.last_attempt()) return true;
  const bool owned = record.epoch() == copy.epoch() && record.owner() == host;
  // No copy runs before its attempt is armed. One that is still open has only been given a lost attempt's number.
  const cluster::Attempt& attempt = record.attempt();
  const bool arriving = attempt.destination() == host && attempt.number() == copy.arrived_by() &&
                        attempt.state() != cluster::Attempt::OPEN;
  return !owned && !arriving;
}

bool is_well_formed(const cluster::Copy& copy) {
  return is_valid_name(copy.vm()) && (copy.cluster_id().empty() || is_valid_name(copy.cluster_id())) &&
         (!copy.has_spec() || validate(copy.spec()).ok());
}

// The same copy, if the store already lists it as unrecorded; otherwise an empty one.
const cluster::Copy& as_listed(const cluster::Copy& copy, const cluster::InventoryRecord& stored) {
  const auto listed = std::ranges::find_if(stored.copies(), [&](const cluster::Copy& earlier) {
    return earlier.unrecorded() && earlier.vm() == copy.vm() && earlier.vm_id() == copy.vm_id() &&
           earlier.epoch() == copy.epoch();
  });
  return listed == stored.copies().end() ? cluster::Copy::default_instance() : *listed;
}

bool was_silent(const cluster::Copy& copy, const cluster::InventoryRecord& stored) {
  return std::ranges::any_of(
      stored.copies(), [&](const cluster::Copy& earlier) { return earlier.silent() && earlier.vm() == copy.vm(); });
}

}  // namespace

Inventories::Inventories(Context& context, Barrier& barrier)
    : context_(context), barrier_(barrier), alarm_(context.timers, [this] { work(); }) {
  context.store.on_timeline([this] { pending_.clear(); });
}

void Inventories::on_inventory(const std::string& host, const cluster::CopyList& inventory) {
  if (inventory.partial()) return on_detached(host);
  pending_[host] = {inventory, ++received_};
  alarm_.ring_soon();
}

void Inventories::work() {
  if (pending_.empty()) return;
  alarm_.ring_within(kRetryAfter);
  if (fresh_up_to_ < received_ && !std::exchange(refreshing_, true)) {
    barrier_.await([this, received = received_](bool fresh) {
      refreshing_ = false;
      if (fresh) fresh_up_to_ = received;
      alarm_.ring_soon();
    });
  }
  if (context_.fleet.caught_up() < context_.store.timeline_began()) return;
  for (auto next = pending_.begin(); next != pending_.end() && writing_.size() < kMostWritesInFlight;) {
    const auto& [name, pending] = *next;
    const bool ready = pending.number <= fresh_up_to_ && !writing_.contains(name);
    next = ready && store(*context_.fleet.host(name), pending.inventory) ? pending_.erase(next) : std::next(next);
  }
}

bool Inventories::store(const Host& host, const cluster::CopyList& inventory) {
  // A rollback always brings a new timeline, so a copy that strays from its record later is only listed.
  for (const cluster::Copy& copy : inventory.copies()) {
    const Vm* vm = context_.fleet.vm(copy.vm());
    if (!vm || context_.census.needs_correction(vm->record)) continue;
    if (context_.census.has_reported(host.name) && !was_silent(copy, host.inventory)) continue;
    if (as_listed(copy, host.inventory).unrecorded() || !is_ahead(copy, host.name, vm->record)) continue;
    context_.store.declare_restore(
        fmt::format("{} holds a copy of {} that is newer than its record", host.name, vm->name));
    return false;
  }

  const cluster::InventoryRecord record = record_of(host, inventory);
  if (record.SerializeAsString() == host.inventory.SerializeAsString()) return true;
  store::Transaction transaction{.reads = {{keys::kInventory + host.name}}};
  swap_in(transaction, keys::kInventory + host.name, host.inventory_revision, record);
  writing_.insert(host.name);
  context_.commit(std::move(transaction), [this, &host](const store::Outcome& outcome) {
    writing_.erase(host.name);
    if (committed(outcome)) alarm_.ring_soon();
  });
  return false;
}

cluster::InventoryRecord Inventories::record_of(const Host& host, const cluster::CopyList& inventory) const {
  cluster::InventoryRecord record;
  record.set_timeline(context_.store.position().timeline());
  record.set_restore(context_.store.position().restore());
  Names seen;
  Names running;
  size_t size = 0;
  for (const cluster::Copy& copy : inventory.copies()) {
    const Vm* vm = context_.fleet.vm(copy.vm());
    const bool known = vm && !copy.silent() && vm->record.id() == copy.vm_id();
    if (!seen.insert(copy.vm()).second) continue;
    if (known && !copy.given_up() && !copy.unrecorded()) running.insert(copy.vm());
    const bool needed = known && context_.census.needs_correction(vm->record);
    if ((known && !needed && !copy.unrecorded()) || !is_well_formed(copy)) continue;
    cluster::Copy kept = copy;
    kept.DiscardUnknownFields();
    kept.set_end(as_listed(copy, host.inventory).end());
    if (needed) kept.clear_spec();
    size += kept.ByteSizeLong();
    if (needed || (vm && copy.silent()) || size < kLargestRecord) *record.add_copies() = std::move(kept);
  }
  if (context_.census.has_reported(host.name)) {
    *record.mutable_missing() = host.inventory.missing();
    return record;
  }
  for (const Vm* vm : host.vms) {
    if (vm->owner == &host && !running.contains(vm->name)) record.add_missing(vm->name);
  }
  return record;
}

}  // namespace baton::control
