// Adds what is left of the notice to the time from then until the window opens.
#include "control/migrations/schedule.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <bitset>

#include "migration/ownership/record.h"

namespace baton::control {
namespace {

constexpr uint64_t kMinuteMs = 60'000;
constexpr uint64_t kWeekMs = kMinutesInAWeek * kMinuteMs;
// 1970 began on a Thursday.
constexpr uint64_t kMondayToEpochMs = 3 * kWeekMs / 7;

Duration until_open(const v1::VmPolicy& policy, uint64_t wall_ms) {
  if (!policy.has_window()) return {};
  const uint64_t since_opening =
      (wall_ms + kMondayToEpochMs + kWeekMs - policy.window().start_minute() * kMinuteMs) % kWeekMs;
  return since_opening < policy.window().minutes() * kMinuteMs ? Duration{} : from_ms(kWeekMs - since_opening);
}

Duration notice_left(const Vm& vm, uint64_t announced_at, const Context& context) {
  const Duration given = context.clock.since(std::max(announced_at, vm.record.notice_from()));
  return std::max<Duration>(from_ms(vm.record.policy().notice_ms()) - given, 0s);
}

bool has_guest_to_disturb(const Vm& vm) {
  return vm.record.start_failures().empty() && !migration::is_powered_off(vm.record);
}

Duration wait_since(const Vm& vm, uint64_t announced_at, const v1::Overrides& overrides, const Context& context) {
  if (!vm.record.has_policy() || overrides.emergency() || !has_guest_to_disturb(vm)) return {};
  const Duration notice = notice_left(vm, announced_at, context);
  return notice + until_open(vm.record.policy(), context.wall_ms() + to_ms(notice));
}

std::vector<const Drain*> unfinished_drains_of(const Host& host, const Fleet& fleet) {
  std::vector<const Drain*> drains;
  for (const Cordon* cordon : host.cordons) {
    const Drain* drain = fleet.drain(cordon->stored().drain());
    if (drain && !is_over(drain->stored())) drains.push_back(drain);
  }
  return drains;
}

bool have_a_minute_in_common(const std::vector<const Vm*>& vms) {
  std::bitset<kMinutesInAWeek> common = ~std::bitset<kMinutesInAWeek>{};
  for (const Vm* vm : vms) {
    const v1::VmPolicy::Window& window = vm->record.policy().window();
    const auto open = ~std::bitset<kMinutesInAWeek>{} >> (kMinutesInAWeek - window.minutes());
    common &= open << window.start_minute() | open >> (kMinutesInAWeek - window.start_minute());
  }
  return common.any();
}

}  // namespace

Duration wait_for_schedule(const Vm& vm, const Drain& drain, const Context& context) {
  const cluster::DrainRecord& record = drain.record;
  const uint64_t announced_at = record.has_noticed_at() ? record.noticed_at() : record.created().cluster_ms();
  return wait_since(vm, announced_at, drain.stored().overrides(), context);
}

Duration wait_for_schedule(const Vm& vm, const Rollout& rollout, const Context& context) {
  return wait_since(vm, rollout.record.started_at(), rollout.stored().overrides(), context);
}

Duration wait_for_schedule(const Vm& vm, const cluster::MigrationRecord& migration, const Context& context) {
  // A drain stores a migration only once it is due.
  if (!migration.migration().drain().empty()) return {};
  Duration wait = wait_since(vm, migration.created().cluster_ms(), migration.migration().overrides(), context);
  if (wait == 0s) return wait;
  // No drain can start another migration of the VM, so this one moves it as soon as any of them would.
  for (const Drain* drain : unfinished_drains_of(*vm.owner, context.fleet)) {
    if (drain->stored().state() == v1::Drain::RUNNING) wait = std::min(wait, wait_for_schedule(vm, *drain, context));
  }
  return wait;
}

const Vm* vm_not_yet_due(const Host& host, const Rollout& rollout, const Context& context) {
  std::vector<const Vm*> with_windows;
  std::vector<const Vm*> waiting;
  for (const Vm* vm : host.vms) {
    if (vm->owner != &host || !has_guest_to_disturb(*vm)) continue;
    if (vm->record.policy().has_window()) with_windows.push_back(vm);
    if (wait_for_schedule(*vm, rollout, context) == 0s) continue;
    if (notice_left(*vm, rollout.record.started_at(), context) > 0s) return vm;
    waiting.push_back(vm);
  }
  if (waiting.empty()) return nullptr;
  return waiting.size() == with_windows.size() || have_a_minute_in_common(with_windows) ? waiting.front() : nullptr;
}

std::optional<v1::PlannedMove> planned_move_of(const Vm& vm, const Context& context) {
  const Fleet& fleet = context.fleet;
  std::vector<std::pair<Duration, std::string>> moves;
  if (const Migration* migration = fleet.migration(vm.record.migration())) {
    if (migration->stored().state() != v1::Migration::QUEUED) return std::nullopt;
    moves.emplace_back(wait_for_schedule(vm, migration->record, context), "migration " + migration->name);
  }
  for (const Drain* drain : unfinished_drains_of(*vm.owner, fleet))
    moves.emplace_back(wait_for_schedule(vm, *drain, context), "drain " + drain->name);
  for (const auto& [name, rollout] : fleet.rollouts()) {
    if (rollout.has_yet_to_begin(vm.owner->name))
      moves.emplace_back(wait_for_schedule(vm, rollout, context), "rollout " + name);
  }
  if (moves.empty() || vm.record.deleting()) return std::nullopt;
  const auto& [wait, cause] = *std::ranges::min_element(moves);
  v1::PlannedMove move;
  move.set_cause(cause);
  if (wait > 0s) move.set_not_before(context.wall_ms() + to_ms(wait));
  return move;
}

std::string describe_wait(const Vm& vm, Duration wait, const Context& context) {
  const absl::Time due = absl::FromUnixMillis(static_cast<int64_t>(context.wall_ms() + to_ms(wait + 500ms)));
  return fmt::format("the notice or window of VM {} allows no move before {}", vm.name,
                     absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", due, absl::UTCTimeZone()));
}

}  // namespace baton::control
