// Queues one ordinary migration for each, so the VM's notice, window and budget hold as for any other.
#include "control/drain/late_arrivals.h"

#include "control/migrations/course.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr Duration kLookEvery = 1s;

// A drain moves its host's VMs itself, or has been told not to.
bool is_cordoned_and_not_drained(const Host& host, const Fleet& fleet) {
  return host.cordoned() && std::ranges::none_of(host.cordons, [&](const Cordon* cordon) {
           const Drain* drain = fleet.drain(cordon->stored().drain());
           return drain && !is_over(drain->stored());
         });
}

}  // namespace

LateArrivals::LateArrivals(Context& context, const Membership& membership, const Placement& placement)
    : context_(context), membership_(membership), placement_(placement), alarm_(context.timers, [this] { work(); }) {
  context.fleet.add_listener(*this);
}

void LateArrivals::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) {
  if (!vm) return void(landed_.erase(before.name()));
  const bool has_landed = before.has_attempt() && before.attempt().destination() == vm->record.owner();
  if (has_landed && is_cordoned_and_not_drained(*vm->owner, context_.fleet) && vm->owner->cordoned_at < revision)
    landed_[vm->name] = before.migration();
  if (landed_.contains(vm->name)) alarm_.ring_soon();
}

void LateArrivals::on_migration(const Migration& migration) {
  if (landed_.contains(migration.stored().vm())) alarm_.ring_soon();
}

void LateArrivals::work() {
  for (auto next = landed_.begin(); next != landed_.end();) {
    const Vm& vm = *context_.fleet.vm(next->first);
    const Migration* arrival = arrival_of(vm, next->second);
    next = arrival ? std::next(next) : landed_.erase(next);
    if (arrival && membership_.planning() && placement_.is_free_to_move(vm) &&
        placement_.choose(Wish::to_migrate(vm, context_.fleet)).host)
      move_on(vm, *arrival);
  }
  if (!landed_.empty()) alarm_.ring_within(kLookEvery);
}

const Migration* LateArrivals::arrival_of(const Vm& vm, const std::string& name) const {
  const Migration* arrival = context_.fleet.migration(name);
  if (!arrival || arrival->record.pinned() || arrival->stored().destination() != vm.record.owner()) return nullptr;
  const bool has_another = !vm.record.migration().empty() && vm.record.migration() != name;
  return !has_another && is_cordoned_and_not_drained(*vm.owner, context_.fleet) ? arrival : nullptr;
}

// The limits that it was given are known to get it moved.
void LateArrivals::move_on(const Vm& vm, const Migration& arrival) {
  const cluster::MigrationRecord& last = arrival.record;
  v1::Settings settings = arrival.stored().settings();
  if (last.has_sent_at_default_deadline()) settings.clear_deadline_ms();
  const cluster::MigrationRecord migration = new_migration(context_, vm, settings);
  cluster::VmRecord record = vm.record;
  record.set_migration(migration.migration().name());
  store::Transaction transaction{.conditions = {membership_.term()}};
  swap_in(transaction, keys::kMigration + record.migration(), 0, migration);
  swap_in(transaction, vm.record, vm.revision, record);
  context_.commit(std::move(transaction), [this, name = vm.name, host = vm.record.owner()](const auto& outcome) {
    if (committed(outcome))
      context_.observer.on_note("moving_on", name, "host " + host + " was cordoned before it landed");
  });
}

}  // namespace baton::control
