// A running copy is the VM, whatever the record says. That there is none is known only once every host has reported.
#include "control/restorer.h"

#include "control/keys.h"
#include "control/sessions.h"
#include "migration/ending.h"

namespace baton::control {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr size_t kMostWritesInFlight = 2000;
// A VM that starts again after a restore skips this many epochs and attempts: more than the lost writes can have used.
constexpr uint64_t kNumbersSkipped = 1 << 20;

// Its record stays with the owner, which will start it from the journal.
void start_afresh(cluster::VmRecord& record) {
  record.set_epoch(record.epoch() + kNumbersSkipped);
  record.set_last_attempt(record.last_attempt() + kNumbersSkipped);
  record.set_epoch_run(0);
}

cluster::MigrationRecord ended(cluster::MigrationRecord record, const std::string& owner, const Context& context) {
  v1::Migration& migration = *record.mutable_migration();
  const bool moved = migration.attempts() > 0 && migration.destination() == owner;
  migration.set_state(moved ? v1::Migration::COMPLETED : v1::Migration::FAILED);
  *record.mutable_finished() = context.moment();
  migration.set_finished_at(label_after(migration.created_at(), record.created(), record.finished()));
  migration.clear_failure();
  if (moved) return record;
  *migration.mutable_failure() =
      migration::failed_ending(v1::REASON_PEER_LOST, migration::Retry::kUseless,
                               fmt::format("the store was restored, and the VM was found to belong on {}", owner),
                               "start the migration again if it is still wanted")
          .failure();
  return record;
}

}  // namespace

void follow_copy(cluster::VmRecord& record, const Host& host, const cluster::Copy& copy) {
  record.set_owner(host.name);
  record.set_epoch(copy.epoch());
  record.set_epoch_run(host.record.run());
  record.set_epoch_after_restore(copy.epoch());
  record.set_first_epoch(std::min(record.first_epoch(), copy.epoch() - 1));
  record.set_last_attempt(std::max(record.last_attempt(), copy.newest_attempt()));
}

void swap_in_followed(store::Transaction& transaction, Revision revision, const cluster::VmRecord& record) {
  swap_in(transaction, {}, revision, record);
  transaction.erases.push_back({keys::kLength + record.name()});
}

Restorer::Restorer(Context& context, const Membership& membership)
    : context_(context), membership_(membership), alarm_(context.timers, [this] { work(); }) {
  context.store.on_timeline([this] {
    calls_until_ = kNever;
    if (context_.store.record().restore() != 0) alarm_.ring_soon();
  });
}

void Restorer::work() {
  alarm_.ring_within(kLookEvery);
  if (!membership_.planning()) return;
  const Pulse pulse = Pulse::for_fleet(context_.fleet.hosts().size());
  if (!context_.census.complete()) calls_until_ = kNever;
  calls_until_ = std::min(calls_until_, context_.now() + 2 * (pulse.silence + pulse.spread));
  const bool all_heard = context_.census.complete() && context_.now() >= calls_until_;
  for (const std::string& name : context_.census.vms_to_correct()) {
    if (writing_.size() == kMostWritesInFlight) return;
    if (writing_.contains(name)) continue;
    const Vm& vm = *context_.fleet.vm(name);
    const Holder holder = best_copy(vm);
    const bool certain = holder.copy && !holder.copy->given_up() && holder.copy->epoch() >= vm.record.epoch();
    const bool contested = context_.census.silent_holder(vm.record) ||
                           (!holder.copy && !vm.record.deleting() && context_.census.has_namesake(vm.record));
    if (certain || (all_heard && !contested)) correct(vm, holder);
  }
}

Restorer::Holder Restorer::best_copy(const Vm& vm) const {
  const auto rank = [](const cluster::Copy& copy) {
    return std::tuple{!copy.given_up(), !copy.unrecorded(), copy.epoch()};
  };
  Holder best;
  const auto* holders = find(context_.census.copies(), vm.name);
  if (!holders) return best;
  for (const auto& [name, copy] : *holders) {
    if (copy.silent() || copy.vm_id() != vm.record.id() || !context_.census.has_reported(name)) continue;
    // The VM ran on after that copy gave it up, so the journal is the newer of the two.
    if (copy.given_up() && copy.epoch() < vm.record.epoch()) continue;
    if (!best.copy || rank(copy) > rank(*best.copy)) best = {context_.fleet.host(name), &copy};
  }
  return best;
}

void Restorer::correct(const Vm& vm, const Holder& holder) {
  cluster::VmRecord record = vm.record;
  context_.census.stamp(record);
  // Every agent has started again since the restore, so no attempt is under way.
  record.clear_attempt();
  record.clear_ending();
  record.clear_leftovers();
  record.clear_migration();
  record.clear_start_failures();
  record.clear_running_run();
  store::Transaction transaction{.conditions = {membership_.term()}, .reads = {{keys::kVm + vm.name}}};
  if (holder.copy) {
    follow_copy(record, *holder.host, *holder.copy);
    swap_in_followed(transaction, vm.revision, record);
  } else {
    start_afresh(record);
    record.set_epoch_after_restore(record.epoch());
    swap_in(transaction, vm.record, vm.revision, record);
  }
  if (const Migration* migration = context_.fleet.migration(vm.record.migration())) {
    swap_in(transaction, keys::kMigration + migration->name, migration->revision,
            ended(migration->record, record.owner(), context_));
  } else if (!vm.record.migration().empty()) {
    return;  // The two records are written together, and the mirror has only one of them yet.
  }

  const std::string detail =
      (holder.copy ? "it was found on " : "no host holds it, so it starts again on ") + record.owner();
  writing_.insert(vm.name);
  context_.commit(std::move(transaction), [this, name = vm.name, detail](const store::Outcome& outcome) {
    writing_.erase(name);
    if (committed(outcome)) context_.observer.on_note("vm_record_corrected", name, detail);
  });
}

}  // namespace baton::control
