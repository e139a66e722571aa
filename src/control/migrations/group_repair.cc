// Queues one ordinary migration at a time, so the VM's notice, window and budget hold as for any other.
#include "control/migrations/group_repair.h"

#include "control/migrations/course.h"
#include "control/migrations/schedule.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr Duration kLookEvery = 250ms;
// A look at one VM visits its whole group, and holds up the controller's one thread.
constexpr size_t kMostVisitedInOneTurn = 10'000;
// After such a move has failed, or an operator has cancelled it.
constexpr Duration kRestAfterFailure = 10min;
// A VM is not moved to part from one that will leave at most this much later anyway.
constexpr Duration kWorthAnotherMove = 1min;

}  // namespace

const Vm* rival_beside(const Vm& vm, const Context& context, absl::FunctionRef<bool(const Vm&)> skip) {
  const auto is_there = [&](const Vm& each) {
    return context.is_current(each.record) && !each.record.deleting() && each.owner->in_service();
  };
  const auto wants_a_rack = [](const Vm& each) { return each.record.policy().spread() == v1::VmPolicy::RACKS; };
  if (vm.record.policy().group().empty() || !is_there(vm)) return nullptr;
  for (const std::string& name : context.fleet.vms_in_group(vm.record.policy().group())) {
    const Vm& other = *context.fleet.vm(name);
    if (&other == &vm || other.owner->spec().rack() != vm.owner->spec().rack() || !is_there(other)) continue;
    if ((other.owner == vm.owner || wants_a_rack(vm) || wants_a_rack(other)) && !skip(other)) return &other;
  }
  return nullptr;
}

GroupRepair::GroupRepair(Context& context, const Membership& membership, const Placement& placement)
    : context_(context), membership_(membership), placement_(placement), alarm_(context.timers, [this] { work(); }) {
  context.fleet.add_listener(*this);
}

void GroupRepair::on_host(const Host& host) {
  for (const Vm* vm : host.vms) suspect(*vm);
}

void GroupRepair::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  vm ? suspect(*vm) : void(suspects_.erase(before.name()));
}

void GroupRepair::suspect(const Vm& vm) {
  if (vm.record.policy().group().empty()) return;
  suspects_.insert(vm.name);
  alarm_.ring_within(kLookEvery);
}

void GroupRepair::work() {
  if (!suspects_.empty()) alarm_.ring_within(kLookEvery);
  if (!membership_.planning() || !context_.fleet.ready()) return;
  size_t visited = 0;
  for (size_t left = suspects_.size(); left > 0 && !writing_ && visited < kMostVisitedInOneTurn; --left) {
    const auto next = suspects_.upper_bound(last_reviewed_);
    last_reviewed_ = next == suspects_.end() ? *suspects_.begin() : *next;
    const Vm& vm = *context_.fleet.vm(last_reviewed_);
    visited += 1 + context_.fleet.vms_in_group(vm.record.policy().group()).size();
    if (!review(vm)) suspects_.erase(vm.name);
  }
}

bool GroupRepair::review(const Vm& vm) {
  const Vm* rival = rival_beside(vm, context_);
  if (!rival) {
    const Migration* needless = context_.fleet.migration(vm.record.migration());
    if (!needless || needless->stored().separates_from().empty()) return false;
    if (needless->stored().state() != v1::Migration::QUEUED || needless->record.cancel()) return false;
    cluster::MigrationRecord cancelled = needless->record;
    cancelled.set_cancel(true);
    write(vm, cancelled, needless->revision);
    return true;
  }
  for (const std::string& name : context_.fleet.vms_in_group(vm.record.policy().group())) suspects_.insert(name);
  if (!can_move(vm)) return true;
  rival = rival_beside(vm, context_, [&](const Vm& other) { return leaves_first(other, vm); });
  if (!rival) return true;
  // An outcome can bring one of the two records ahead of the watch, and so ahead of the other's move.
  if (context_.fleet.caught_up() < std::max(vm.revision, rival->revision)) return true;
  cluster::MigrationRecord migration = new_migration(context_, vm, with_defaults({}));
  migration.mutable_migration()->set_separates_from(rival->name);
  write(vm, migration, 0);
  return true;
}

bool GroupRepair::leaves_first(const Vm& rival, const Vm& vm) const {
  const Duration wait = wait_under_new_drain(vm, {}, context_);
  if (rival.record.migration().empty()) return wait_under_new_drain(rival, {}, context_) < wait && can_move(rival);
  const Migration* migration = context_.fleet.migration(rival.record.migration());
  return !migration || migration->stored().state() != v1::Migration::QUEUED ||
         wait_for_schedule(rival, migration->record, context_) < wait + kWorthAnotherMove;
}

bool GroupRepair::can_move(const Vm& vm) const {
  if (!vm.owner->up() || !placement_.is_free_to_move(vm)) return false;
  const auto failed_lately = [this](const std::string& name) {
    const Migration& migration = *context_.fleet.migration(name);
    return !migration.stored().separates_from().empty() && !has_moved(migration.stored()) &&
           (!is_finished(migration.stored()) ||
            context_.clock.since(migration.record.finished().cluster_ms()) < kRestAfterFailure);
  };
  return std::ranges::none_of(context_.fleet.migrations_of_vm(vm.name), failed_lately) &&
         placement_.choose(Wish::to_migrate(vm, context_.fleet)).is_sound();
}

void GroupRepair::write(const Vm& vm, const cluster::MigrationRecord& migration, Revision revision) {
  cluster::VmRecord record = vm.record;
  record.set_migration(migration.migration().name());
  store::Transaction transaction{.conditions = {membership_.term()}};
  swap_in(transaction, keys::kMigration + record.migration(), revision, migration);
  swap_in(transaction, vm.record, vm.revision, record);
  writing_ = true;
  context_.commit(std::move(transaction), [this](const store::Outcome&) { writing_ = false; });
}

}  // namespace baton::control
