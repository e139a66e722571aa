// Works a VM's standing out from the drain's earlier migrations of it, so that nothing more need be stored.
#include "control/status/drain_rules.h"

#include <limits>

#include "control/migrations/course.h"
#include "control/migrations/recovery.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "migration/ending.h"

namespace baton::control {
namespace {

constexpr uint64_t kBackoffMs = 200;
constexpr uint64_t kLongestBackoffMs = 5000;
// Each costs its guest a long pause or a restart. The first may have met a fault.
constexpr int kMostSpoiledLastResorts = 2;

// How many migrations may fail for this reason before the VM is blocked.
int tries_allowed(v1::Reason reason) {
  switch (reason) {
    case v1::REASON_STALLED:
    case v1::REASON_PAUSE_BUDGET:
    case v1::REASON_LEGACY_REGROWTH:
    case v1::REASON_INCOMPATIBLE:
    case v1::REASON_VM_BLOCKED:
    case v1::REASON_NO_SHUTDOWN:
      return 1;
    case v1::REASON_DEADLINE:
      return 2;
    case v1::REASON_DEVICE:
      // These fail at once, so it takes this many, 38 s of backoff in all, to outlast a device that is being reset.
      return 20;
    default:
      return 5;
  }
}

// The same while a host that has not been tried has room. A lost attempt may be the source's fault, and what was
// tried is forgotten in time, so those have a limit. It leaves a try for every host.
int tries_allowed_beside_room(v1::Reason reason, const Fleet& fleet) {
  if (reason == v1::REASON_NO_CAPACITY) return std::numeric_limits<int>::max();
  const bool may_be_the_hosts = reason == v1::REASON_PEER_LOST || reason == v1::REASON_START_FAILED;
  return may_be_the_hosts ? 20 + static_cast<int>(fleet.hosts().size()) : tries_allowed(reason);
}

// Its host's part then depends on what the other hosts have left, and may be less than the VM's state regrows by.
bool shares_a_cap(const Vm& vm, const Drain& drain, const Fleet& fleet) {
  if (drain.hosts.size() < 2 || !vm.owner) return false;
  return fleet.drain_cap(drain).known() || fleet.rack_cap(vm.owner->spec().rack()).known();
}

const v1::Failure& out_of_time() {
  static const v1::Failure kOutOfTime =
      migration::failed_ending(v1::REASON_DEADLINE, migration::Retry::kUseless, "the drain's time limit passed",
                               "drain again, with a longer limit")
          .failure();
  return kOutOfTime;
}

// Its owner has allowed more since it failed.
bool had_shorter_limit(const v1::Migration& migration, const Vm& vm) {
  return migration.method() == v1::METHOD_LONG_PAUSE &&
         migration.settings().pause_budget_ms() < vm.record.policy().longest_pause_ms();
}

// Going by the drain's migrations of this method alone.
Standing standing_by(v1::MoveMethod method, const Vm& vm, const Drain& drain, const Context& context,
                     const Placement& placement) {
  const Fleet& fleet = context.fleet;
  Standing standing{.blocked_by = drain.record.out_of_time() ? &out_of_time() : nullptr};
  std::map<v1::Reason, int> failures;
  uint64_t tries = 0;
  int spoiled = 0;
  const v1::Failure* latest = nullptr;
  const v1::Failure* tried_enough = nullptr;
  for (const auto& name : fleet.migrations_of_vm(vm.name)) {
    const cluster::MigrationRecord& record = fleet.migration(name)->record;
    const v1::Migration& migration = record.migration();
    if (migration.drain() != drain.name || (migration.state() != v1::Migration::FAILED && !record.released_vm()))
      continue;
    if (migration.method() != method || had_shorter_limit(migration, vm)) continue;
    standing.retry_at = record.finished().cluster_ms() + std::min(kBackoffMs * ++tries, kLongestBackoffMs);
    // What an operator did to one migration says nothing about the VM.
    latest = record.cancel() || record.retuned() ? nullptr : &migration.failure();
    if (!latest) continue;
    // With no attempt, it is a verdict on the hosts as they were then, and not on the VM.
    const bool found_no_host = latest->reason() == v1::REASON_INCOMPATIBLE && migration.attempts() == 0;
    const v1::Reason reason = found_no_host ? v1::REASON_NO_CAPACITY : latest->reason();
    // Nothing announces that a host's memory is free again, so only another try can show it.
    if (reason == v1::REASON_NO_CAPACITY && drain.stored().limits().wait_for_room()) continue;
    const Standing blocked{.blocked_by = latest};
    if (record.last_live_try() && last_resort_after(reason, vm.record.policy()) != v1::METHOD_LIVE) return blocked;
    if (method != v1::METHOD_LIVE && (record.ends_epoch() != 0 || has_paused_guest(migration.tally()))) {
      if (++spoiled == kMostSpoiledLastResorts || reason == v1::REASON_NO_SHUTDOWN) return blocked;
      continue;
    }
    const int count = ++failures[reason];
    const bool lacked_bandwidth = reason == v1::REASON_DEADLINE || reason == v1::REASON_STALLED;
    if (lacked_bandwidth && count == tries_allowed(reason) && !drain.record.out_of_time() &&
        shares_a_cap(vm, drain, fleet)) {
      standing.goes_last = true;
      continue;
    }
    // A restart has asked every host already.
    if (method == v1::METHOD_RESTART && reason == v1::REASON_PEER_LOST && count >= tries_allowed(reason))
      return blocked;
    if (count >= tries_allowed_beside_room(reason, fleet)) return blocked;
    if (count >= tries_allowed(reason)) tried_enough = latest;
  }
  const bool lacked_a_host = latest && is_for_lack_of_a_host(*latest);
  if (!lacked_a_host && !tried_enough) return standing;
  const Wish wish = method == v1::METHOD_RESTART ? wish_to_recover(vm.record, context) : Wish::to_migrate(vm, fleet);
  const Placement::Choice choice = placement.choose(wish);
  if (tried_enough && !choice.is_untried()) return {.blocked_by = tried_enough};
  if (lacked_a_host && !choice.host && !placement.is_room_kept_for(wish) && !placement.clearing_for(wish))
    return {.blocked_by = latest, .lacks_a_host = true};
  return standing;
}

}  // namespace

bool is_for_lack_of_a_host(const v1::Failure& failure) {
  return failure.reason() == v1::REASON_NO_CAPACITY || failure.reason() == v1::REASON_INCOMPATIBLE;
}

bool awaits_room(const Drain& drain, const Standing& standing) {
  return drain.stored().limits().wait_for_room() && !drain.record.out_of_time() &&
         (standing.lacks_a_host || standing.blocked_by->reason() == v1::REASON_NO_CAPACITY);
}

Standing standing_of(const Vm& vm, const Drain& drain, const Context& context, const Placement& placement) {
  const Standing live = standing_by(v1::METHOD_LIVE, vm, drain, context, placement);
  if (!live.blocked_by || live.blocked_by == &out_of_time()) return live;
  const v1::MoveMethod method = last_resort_after(live.blocked_by->reason(), vm.record.policy());
  if (method == v1::METHOD_LIVE) return live;
  Standing standing = standing_by(method, vm, drain, context, placement);
  standing.method = method;
  return standing;
}

Duration wait_for_schedule(const Vm& vm, const Drain& drain, const Standing& standing, const Context& context) {
  return standing.method == v1::METHOD_RESTART ? wait_to_restart(vm, drain, context)
                                               : wait_for_schedule(vm, drain, context);
}

void count_last_resort(v1::Drain& view, v1::MoveMethod method) {
  if (method == v1::METHOD_RESTART) view.set_vms_restarted(view.vms_restarted() + 1);
  if (method == v1::METHOD_LONG_PAUSE) view.set_vms_paused_long(view.vms_paused_long() + 1);
}

cluster::DrainRecord with_last_migrations(cluster::DrainRecord record, const Fleet& fleet) {
  v1::Drain& view = *record.mutable_drain();
  const uint32_t left_behind = view.vms_blocked() + view.vms_moving();
  for (const std::string& name : std::exchange(*record.mutable_last_migrations(), {})) {
    const Migration* migration = fleet.migration(name);
    if (!migration) continue;
    const v1::Migration& stored = migration->stored();
    if (!is_finished(stored)) record.add_last_migrations(name);
    if (!has_moved(stored) || std::ranges::count(record.hosts(), stored.destination()) > 0) continue;
    view.set_vms_moved(std::min(view.vms_moved() + 1, view.vms_total()));
    count_last_resort(view, stored.method());
    // It was still on its host when the time limit passed.
    const auto blocker = std::find_if(view.blockers().begin(), view.blockers().end(),
                                      [&](const auto& each) { return each.vm() == stored.vm(); });
    if (blocker != view.blockers().end()) view.mutable_blockers()->erase(blocker);
  }
  view.set_vms_moving(record.last_migrations_size());
  // A VM that is still moving after the time limit counts as blocked only once that has failed.
  const uint32_t others = view.vms_total() - std::min(view.vms_total(), view.vms_moved() + view.vms_moving());
  if (record.out_of_time()) view.set_vms_blocked(std::min(left_behind, others));
  return record;
}

}  // namespace baton::control
