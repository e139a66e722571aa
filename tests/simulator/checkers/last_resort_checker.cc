// Compares each write with the VM's policy. It shares no code with the drain's rules.
#include "tests/simulator/checkers/last_resort_checker.h"

#include "baton/fencing.pb.h"
#include "control/state/keys.h"

namespace baton::simulator {
namespace {

// For a write to reach a host, and a process to exit. Also for a controller's clock, which may be a little behind.
constexpr Duration kSlack = 1s;

bool is_ordered(const cluster::VmRecord& vm) {
  return vm.shutdown_epoch() != 0 && vm.shutdown_epoch() == vm.epoch();
}

}  // namespace

LastResortChecker::LastResortChecker(World& world, std::function<void(const Place&)> allow_to_end)
    : world_(world), allow_to_end_(std::move(allow_to_end)) {
  world.witnesses.add(*this);
}

void LastResortChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  if (before.policy().when_stuck() != after.policy().when_stuck()) allowed_at_[after.name()] = world_.now();
  if (after.attempt().long_pause() && !after.attempt().cancel()) check_long_pause(after);
  if (after.attempt().long_pause() && after.attempt().cancel()) world_.log.reach("last resort", "pause called off");
  if (is_ordered(before) && !is_ordered(after)) {
    ordered_until_[{HostName{before.owner()}, VmName{before.name()}}] = world_.now();
    if (before.epoch() == after.epoch()) world_.log.reach("last resort", "shutdown called off");
  }
  if (!is_ordered(after)) return;
  ordered_until_[{HostName{after.owner()}, VmName{after.name()}}] = kNever;
  if (after.policy().when_stuck() != v1::VmPolicy::RESTART)
    world_.log.violate("last resort", "{} is to be shut down, which its policy does not allow", after.name());
  if (!is_ordered(before)) check_order(after);
}

void LastResortChecker::check_long_pause(const cluster::VmRecord& vm) {
  const v1::Settings& given = vm.attempt().settings();
  const uint64_t limit_ms = vm.policy().when_stuck() == v1::VmPolicy::PAUSE ? vm.policy().longest_pause_ms() : 0;
  if (given.pause_budget_ms() <= limit_ms && given.has_max_guest_loss_ms() && given.max_guest_loss_ms() <= limit_ms)
    return;
  world_.log.violate("last resort", "{} may be paused for {} ms and lose {} ms, though its policy allows {}", vm.name(),
                     given.pause_budget_ms(), given.max_guest_loss_ms(), limit_ms);
}

void LastResortChecker::check_order(const cluster::VmRecord& vm) {
  if (vm.restart_host().empty() || vm.restart_host() == vm.owner())
    return world_.log.violate("last resort", "{} is to be shut down, and no other host keeps room", vm.name());
  ordered_.insert(vm.migration());
  if (has_lost_writes_ || vm.policy().restart_notice_ms() == 0) return;
  const v1::Migration& migration = world_.records.migrations.at(vm.migration());
  const Time told = std::max(allowed_at_.at(vm.name()), failed_at_.at({migration.drain(), vm.name()}));
  if (migration.overrides().emergency()) return;
  if (world_.now() + kSlack >= told + from_ms(vm.policy().restart_notice_ms()))
    return world_.log.reach("last resort", "notice given");
  // The write that announced it may have been held up for any time.
  if (world_.faults.hit_between(FaultHistory::kControlPlane, told, told)) return;
  world_.log.violate("last resort", "{} is shut down only {} after it was told", vm.name(),
                     to_string(world_.now() - told));
}

void LastResortChecker::on_migration(const v1::Migration& before, const v1::Migration& after) {
  if (after.method() == v1::METHOD_LIVE) {
    if (after.state() == v1::Migration::FAILED || after.state() == v1::Migration::CLEANING_UP)
      failed_at_.try_emplace({after.drain(), after.vm()}, world_.now());
    return;
  }
  if (before.name().empty()) check_live_migration_failed(after);
  if (is_finished(before) || !is_finished(after)) return;
  world_.log.reach("last resort", v1::MoveMethod_Name(after.method()) + " " + v1::Migration::State_Name(after.state()));
  const bool was_used = after.state() == v1::Migration::COMPLETED || ordered_.contains(after.name());
  if (was_used && !has_lost_writes_) check_event(after);
}

void LastResortChecker::check_live_migration_failed(const v1::Migration& migration) {
  if (!migration.drain().empty() && failed_at_.contains({migration.drain(), migration.vm()})) return;
  world_.log.violate("last resort", "{} is one, though no drain has failed to move {} live", migration.name(),
                     migration.vm());
}

void LastResortChecker::check_event(const v1::Migration& migration) {
  const auto& entries = world_.store.entries();
  int count = 0;
  for (auto entry = entries.lower_bound(control::keys::kEvent);
       entry != entries.end() && entry->first.starts_with(control::keys::kEvent); ++entry) {
    cluster::EventRecord record;
    count += record.ParseFromString(entry->second.value) && record.event().name() == migration.name() &&
             (record.event().kind() == v1::FleetEvent::VM_LONG_PAUSE ||
              record.event().kind() == v1::FleetEvent::VM_SHUTDOWN);
  }
  if (count != 1) world_.log.violate("last resort", "{} has {} events", migration.name(), count);
}

// A host that has not heard that the order was called off may still obey it.
void LastResortChecker::on_exit(const Place& place, bool /*by_fault*/) {
  const auto order = ordered_until_.extract(place);
  if (!order) return;
  const Time until = std::min(order.mapped(), world_.now());
  if (world_.now() < until + kSlack || has_lost_writes_ || world_.faults.hit(place.host, until) ||
      world_.faults.hit(FaultHistory::kControlPlane, until))
    allow_to_end_(place);
}

}  // namespace baton::simulator
