// Adds what is left of the notice to the time from then until the window opens.
#include "control/migrations/schedule.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <bitset>

#include "control/migrations/default_deadline.h"
#include "control/migrations/vm_policy.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

constexpr uint64_t kMinuteMs = 60'000;
constexpr uint64_t kWeekMs = kMinutesInAWeek * kMinuteMs;
// 1970 began on a Thursday.
constexpr uint64_t kMondayToEpochMs = 3 * kWeekMs / 7;

uint64_t ms_since_opening(const v1::VmPolicy::Window& window, uint64_t wall_ms) {
  return (wall_ms + kMondayToEpochMs + kWeekMs - window.start_minute() * kMinuteMs) % kWeekMs;
}

Duration until_open(const v1::VmPolicy& policy, uint64_t wall_ms) {
  if (!policy.has_window()) return {};
  const uint64_t since_opening = ms_since_opening(policy.window(), wall_ms);
  return since_opening < policy.window().minutes() * kMinuteMs ? Duration{} : from_ms(kWeekMs - since_opening);
}

// Negative until it has passed.
Duration time_since_notice(const Vm& vm, uint64_t announced_at, const Context& context) {
  return context.clock.since(std::max(announced_at, vm.record.notice_from())) - from_ms(vm.record.policy().notice_ms());
}

Duration notice_left(const Vm& vm, uint64_t announced_at, const Context& context) {
  return std::max<Duration>(-time_since_notice(vm, announced_at, context), 0s);
}

uint64_t announced_on(const Host& host, const Drain& drain, const Context& context) {
  // It has just come to match, and the planner has yet to record that.
  if (!drain.hosts.contains(host.name)) return context.clock.now_ms();
  const cluster::DrainRecord& record = drain.record;
  if (record.joined_at().contains(host.name)) return record.joined_at().at(host.name);
  return record.has_noticed_at() ? record.noticed_at() : record.created().cluster_ms();
}

bool has_guest_to_disturb(const Vm& vm) {
  return vm.record.start_failures().empty() && !migration::is_powered_off(vm.record);
}

bool keeps_to_schedule(const Vm& vm, const v1::Overrides& overrides) {
  return vm.record.has_policy() && !overrides.emergency() && has_guest_to_disturb(vm);
}

Duration wait_since(const Vm& vm, uint64_t announced_at, const v1::Overrides& overrides, const Context& context) {
  if (!keeps_to_schedule(vm, overrides)) return {};
  const Duration notice = notice_left(vm, announced_at, context);
  return notice + until_open(vm.record.policy(), context.wall_ms() + to_ms(notice));
}

// For one that is due.
Duration time_due_since(const Vm& vm, uint64_t announced_at, const v1::Overrides& overrides, const Context& context) {
  if (!keeps_to_schedule(vm, overrides)) return context.clock.since(announced_at);
  const Duration since_notice = time_since_notice(vm, announced_at, context);
  if (!vm.record.policy().has_window()) return since_notice;
  return std::min(since_notice, from_ms(ms_since_opening(vm.record.policy().window(), context.wall_ms())));
}

Duration wait_under_running_drains(const Vm& vm, const Context& context) {
  Duration wait = Duration::max();
  for (const Drain* drain : unfinished_drains_of(*vm.owner, context.fleet)) {
    if (drain->stored().state() == v1::Drain::RUNNING) wait = std::min(wait, wait_for_schedule(vm, *drain, context));
  }
  return wait;
}

int32_t urgency_under_drains(int32_t priority, const v1::Overrides& overrides, const Vm* vm, const Fleet& fleet) {
  int32_t urgency = urgency_of(priority, overrides);
  if (!vm) return urgency;
  for (const Drain* drain : unfinished_drains_of(*vm->owner, fleet))
    urgency = std::max(urgency, urgency_of(priority, drain->stored().overrides()));
  return urgency;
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

// In cluster time. One that waits for a destination to clean up has freed the VM, and is not finished yet.
uint64_t last_live_failure(const Vm& vm, const Drain& drain, const Fleet& fleet) {
  uint64_t latest = 0;
  for (const std::string& name : fleet.migrations_of_vm(vm.name)) {
    const cluster::MigrationRecord& record = fleet.migration(name)->record;
    if (record.migration().drain() != drain.name || record.migration().method() != v1::METHOD_LIVE) continue;
    latest = std::max(latest, record.released_vm() ? record.retry_at() : record.finished().cluster_ms());
  }
  return latest;
}

// Long pauses share their host's link, and take turns.
Duration time_for_long_pauses(const Host& host, Rate link) {
  constexpr Duration kTimeToBegin = 5s;
  Duration time = kTimeToBegin;
  for (const Vm* vm : host.vms) {
    if (vm->owner != &host || last_resort_of(vm->record.policy()) != v1::METHOD_LONG_PAUSE) continue;
    time += 2 * link.time_for(vm->size) + from_ms(vm->record.policy().longest_pause_ms());
  }
  return time;
}

}  // namespace

std::vector<const Drain*> unfinished_drains_of(const Host& host, const Fleet& fleet) {
  std::vector<const Drain*> drains;
  for (const Cordon* cordon : host.cordons) {
    const Drain* drain = fleet.drain(cordon->stored().drain());
    if (drain && !is_over(drain->stored())) drains.push_back(drain);
  }
  return drains;
}

Duration wait_for_schedule(const Vm& vm, const Drain& drain, const Context& context) {
  return wait_since(vm, announced_on(*vm.owner, drain, context), drain.stored().overrides(), context);
}

Duration wait_for_schedule(const Vm& vm, const Rollout& rollout, const Context& context) {
  return wait_since(vm, rollout.selected_at(*vm.owner), rollout.stored().overrides(), context);
}

Duration restart_notice_of(const Vm& vm, const v1::Overrides& overrides) {
  return keeps_to_schedule(vm, overrides) ? from_ms(vm.record.policy().restart_notice_ms()) : 0s;
}

Duration wait_to_restart(const Vm& vm, const Drain& drain, const Context& context) {
  const v1::Overrides& overrides = drain.stored().overrides();
  if (!keeps_to_schedule(vm, overrides)) return {};
  const Duration given =
      context.clock.since(std::max(last_live_failure(vm, drain, context.fleet), vm.record.restart_allowed_at()));
  const Duration notice = std::max(notice_left(vm, announced_on(*vm.owner, drain, context), context),
                                   restart_notice_of(vm, overrides) - given);
  return notice + until_open(vm.record.policy(), context.wall_ms() + to_ms(notice));
}

std::optional<Duration> time_to_move_live(const Vm& vm, const Drain& drain, Rate link, const Context& context) {
  const v1::Drain& asked = drain.stored();
  const v1::MoveMethod method = last_resort_of(vm.record.policy());
  const Duration left = from_ms(asked.limits().time_limit_ms()) -
                        context.clock.since(drain.record.created().cluster_ms()) -
                        restart_notice_of(vm, asked.overrides());
  if (method == v1::METHOD_LIVE || left <= 0s) return std::nullopt;
  // A guest has as long to shut down as to migrate.
  const Duration needed = method == v1::METHOD_RESTART ? first_deadline(asked.settings(), vm, context.fleet)
                          : link.known()               ? time_for_long_pauses(*vm.owner, link)
                                                       : left;
  return left - std::min(needed, left / 2);
}

Duration wait_for_schedule(const Vm& vm, const cluster::MigrationRecord& migration, const Context& context) {
  // A drain stores a migration only once it is due.
  if (!migration.migration().drain().empty()) return {};
  const Duration wait = wait_since(vm, migration.created().cluster_ms(), migration.migration().overrides(), context);
  if (wait == 0s) return wait;
  // No drain can start another migration of the VM, so this one moves it as soon as any of them would.
  return std::min(wait, wait_under_running_drains(vm, context));
}

const Vm* vm_not_yet_due(const Host& host, const Rollout& rollout, const Context& context) {
  std::vector<const Vm*> with_windows;
  std::vector<const Vm*> waiting;
  for (const Vm* vm : host.vms) {
    if (vm->owner != &host || !has_guest_to_disturb(*vm)) continue;
    if (vm->record.policy().has_window()) with_windows.push_back(vm);
    if (wait_for_schedule(*vm, rollout, context) == 0s) continue;
    if (notice_left(*vm, rollout.selected_at(host), context) > 0s) return vm;
    waiting.push_back(vm);
  }
  if (waiting.empty()) return nullptr;
  return waiting.size() == with_windows.size() || have_a_minute_in_common(with_windows) ? waiting.front() : nullptr;
}

const Vm* vm_awaited_on(const Host& host, const Rollout& rollout, const Context& context) {
  const auto wait = [&](const Vm* vm) -> Duration {
    return vm->owner == &host ? wait_for_schedule(*vm, rollout, context) : 0s;
  };
  const auto first = std::ranges::min_element(host.vms, {}, wait);
  return first != host.vms.end() && wait(*first) > 0s ? *first : nullptr;
}

std::set<uint64_t> ends_of_waits(const Host& host, const Rollout& rollout, const Context& context) {
  const v1::Overrides& overrides = rollout.stored().overrides();
  const uint64_t now_ms = context.clock.now_ms();
  std::set<uint64_t> ends;
  Duration since_latest = Duration::max();
  for (const Vm* vm : host.vms) {
    if (vm->owner != &host || !keeps_to_schedule(*vm, overrides)) continue;
    if (const Duration wait = wait_for_schedule(*vm, rollout, context); wait > 0s) {
      ends.insert(now_ms + to_ms(wait));
    } else {
      since_latest = std::min(since_latest, time_due_since(*vm, rollout.selected_at(host), overrides, context));
    }
  }
  if (since_latest == Duration::max() || !rollout.hosts_in[v1::RolloutHost::READY].empty()) return ends;
  const auto waits = [&](const std::string& name) {
    return vm_awaited_on(context.fleet.hosts().at(name), rollout, context) != nullptr;
  };
  if (std::ranges::all_of(rollout.hosts_in[v1::RolloutHost::EMPTYING], waits))
    ends.insert(now_ms - to_ms(since_latest));
  return ends;
}

Duration wait_under_new_drain(const Vm& vm, const v1::Overrides& overrides, const Context& context) {
  Duration wait = wait_since(vm, context.clock.now_ms(), overrides, context);
  if (const Migration* migration = context.fleet.migration(vm.record.migration())) {
    if (migration->stored().state() == v1::Migration::RUNNING) return {};
    if (migration->stored().state() == v1::Migration::QUEUED)
      wait = std::min(wait, wait_for_schedule(vm, migration->record, context));
  }
  return std::min(wait, wait_under_running_drains(vm, context));
}

Duration time_due(const Vm& vm, const Drain& drain, const Context& context) {
  if (wait_for_schedule(vm, drain, context) > 0s) return {};
  return time_due_since(vm, announced_on(*vm.owner, drain, context), drain.stored().overrides(), context);
}

int32_t urgency_of(const v1::Migration& migration, const Fleet& fleet) {
  const int32_t own =
      urgency_under_drains(migration.priority(), migration.overrides(), fleet.vm(migration.vm()), fleet);
  const Vm* waiting = fleet.vm(migration.makes_room_for());
  if (!waiting) return own;
  // A drain stores no migration of that one until there is room.
  const Migration* its = fleet.migration(waiting->record.migration());
  return std::max(own, its ? urgency_under_drains(its->stored().priority(), its->stored().overrides(), waiting, fleet)
                           : urgency_under_drains(waiting->record.policy().priority(), {}, waiting, fleet));
}

std::optional<v1::PlannedMove> planned_move_of(const Vm& vm, const std::function<NextMove(const Drain&)>& next_move_in,
                                               const Context& context) {
  const Fleet& fleet = context.fleet;
  using Move = std::tuple<Duration, std::string, v1::MoveMethod>;
  std::vector<Move> moves;
  // Notice runs on while another migration does, since that may fail. So what would follow it is shown meanwhile.
  const Migration* migration = fleet.migration(vm.record.migration());
  if (migration && migration->stored().state() == v1::Migration::QUEUED) {
    moves.emplace_back(wait_for_schedule(vm, migration->record, context), "migration " + migration->name,
                       v1::METHOD_LIVE);
  }
  for (const Drain* drain : unfinished_drains_of(*vm.owner, fleet)) {
    if (migration && migration->stored().drain() == drain->name) continue;
    const NextMove next = next_move_in(*drain);
    moves.emplace_back(next.wait, "drain " + drain->name, next.method);
  }
  for (const auto& [name, rollout] : fleet.rollouts()) {
    if (rollout.has_yet_to_begin(vm.owner->name))
      moves.emplace_back(wait_for_schedule(vm, rollout, context), "rollout " + name, v1::METHOD_LIVE);
  }
  if (moves.empty() || vm.record.deleting()) return std::nullopt;
  const auto view_of = [&](const Move& each) {
    const auto& [wait, cause, method] = each;
    v1::PlannedMove move;
    move.set_cause(cause);
    move.set_method(method);
    if (wait > 0s) move.set_not_before(context.wall_ms() + to_ms(wait));
    return move;
  };
  std::ranges::sort(moves);
  const auto restart = std::ranges::find(moves, v1::METHOD_RESTART, [](const Move& each) { return std::get<2>(each); });
  if (restart == moves.end()) return view_of(moves.front());
  v1::PlannedMove move = view_of(*restart);
  if (std::get<0>(moves.front()) < std::get<0>(*restart)) *move.mutable_sooner() = view_of(moves.front());
  return move;
}

std::string describe_wait(const Vm& vm, Duration wait, const Context& context) {
  const absl::Time due = absl::FromUnixMillis(static_cast<int64_t>(context.wall_ms() + to_ms(wait + 500ms)));
  return fmt::format("the notice or window of VM {} allows no move before {}", vm.name,
                     absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", due, absl::UTCTimeZone()));
}

}  // namespace baton::control
