// Compares limits, and words what a policy or an override has done.
#include "control/migrations/vm_policy.h"

#include <fmt/ranges.h>

#include "migration/allowance.h"

namespace baton::control {
namespace {

// No override makes a long pause any longer.
v1::Settings within_limits(const v1::Migration& migration, const v1::VmPolicy& policy) {
  if (migration.method() != v1::METHOD_LONG_PAUSE)
    return within_budget(migration.settings(), policy, migration.overrides());
  v1::VmPolicy limits;
  limits.set_pause_budget_ms(policy.longest_pause_ms());
  limits.set_max_guest_loss_ms(policy.longest_pause_ms());
  return within_budget(migration.settings(), limits, {});
}

}  // namespace

v1::Settings within_budget(v1::Settings settings, const v1::VmPolicy& policy, const v1::Overrides& overrides) {
  if (overrides.budget()) return settings;
  if (policy.pause_budget_ms() != 0 && policy.pause_budget_ms() < settings.pause_budget_ms())
    settings.set_pause_budget_ms(policy.pause_budget_ms());
  if (policy.max_guest_loss_ms() != 0 && from_ms(policy.max_guest_loss_ms()) < migration::guest_allowance(settings))
    settings.set_max_guest_loss_ms(policy.max_guest_loss_ms());
  return settings;
}

v1::MoveMethod last_resort_of(const v1::VmPolicy& policy) {
  if (policy.when_stuck() == v1::VmPolicy::PAUSE) return v1::METHOD_LONG_PAUSE;
  return policy.when_stuck() == v1::VmPolicy::RESTART ? v1::METHOD_RESTART : v1::METHOD_LIVE;
}

v1::MoveMethod last_resort_after(v1::Reason reason, const v1::VmPolicy& policy) {
  const v1::MoveMethod method = last_resort_of(policy);
  switch (reason) {
    case v1::REASON_STALLED:
    case v1::REASON_DEADLINE:
    case v1::REASON_PAUSE_BUDGET:
    case v1::REASON_LEGACY_REGROWTH:
    case v1::REASON_THROTTLE_WASTED:
      return method;
    // The state cannot be sent, however long the guest stands still.
    case v1::REASON_PEER_LOST:
    case v1::REASON_CHECKSUM:
    case v1::REASON_INCOMPATIBLE:
    case v1::REASON_DEVICE:
    case v1::REASON_REJECTED:
    case v1::REASON_VM_BLOCKED:
      return method == v1::METHOD_RESTART ? method : v1::METHOD_LIVE;
    default:
      return v1::METHOD_LIVE;
  }
}

bool is_withdrawn(const v1::Migration& migration, const v1::VmPolicy& policy) {
  return migration.method() != v1::METHOD_LIVE && migration.method() != last_resort_of(policy);
}

v1::Settings for_long_pause(v1::Settings settings, const v1::VmPolicy& policy) {
  settings.set_pause_budget_ms(policy.longest_pause_ms());
  settings.set_max_guest_loss_ms(policy.longest_pause_ms());
  // Throttling has been tried, and would use up the pause.
  settings.set_max_throttle_percent(0);
  // A pause is undone at the deadline.
  if (settings.has_deadline_ms()) settings.set_deadline_ms(settings.deadline_ms() + policy.longest_pause_ms());
  return settings;
}

void apply_policy(cluster::MigrationRecord& migration, const v1::VmPolicy& policy) {
  v1::Migration& view = *migration.mutable_migration();
  view.set_priority(migration.asked_priority() + policy.priority());
  if (is_withdrawn(view, policy)) return migration.set_cancel(true);
  undo_policy(migration);
  const v1::Settings strict = within_limits(view, policy);
  if (strict.pause_budget_ms() == view.settings().pause_budget_ms() &&
      strict.max_guest_loss_ms() == view.settings().max_guest_loss_ms())
    return;
  if (!migration.has_first_settings()) *migration.mutable_first_settings() = view.settings();
  *migration.mutable_asked_settings() = view.settings();
  *migration.mutable_tightened_settings() = *view.mutable_settings() = strict;
}

void undo_policy(cluster::MigrationRecord& migration) {
  if (!migration.has_asked_settings()) return;
  const v1::Settings& asked = migration.asked_settings();
  const v1::Settings& tightened = migration.tightened_settings();
  v1::Settings& settings = *migration.mutable_migration()->mutable_settings();
  if (settings.pause_budget_ms() == tightened.pause_budget_ms()) settings.set_pause_budget_ms(asked.pause_budget_ms());
  if (settings.max_guest_loss_ms() == tightened.max_guest_loss_ms()) {
    settings.clear_max_guest_loss_ms();
    if (asked.has_max_guest_loss_ms()) settings.set_max_guest_loss_ms(asked.max_guest_loss_ms());
  }
  migration.clear_asked_settings();
  migration.clear_tightened_settings();
}

std::string advice_on_budget(const v1::Migration& migration, const v1::VmPolicy& policy) {
  const v1::Reason reason = migration.failure().reason();
  const v1::Settings& settings = migration.settings();
  if (migration.method() == v1::METHOD_LONG_PAUSE) {
    const bool is_too_short = reason == v1::REASON_PAUSE_BUDGET || reason == v1::REASON_STALLED;
    return is_too_short ? "; the limit is the VM's own --longest-pause" : "";
  }
  const bool sets_pause = reason == v1::REASON_PAUSE_BUDGET && policy.pause_budget_ms() == settings.pause_budget_ms();
  const bool sets_loss =
      (reason == v1::REASON_PAUSE_BUDGET || reason == v1::REASON_STALLED || reason == v1::REASON_THROTTLE_WASTED) &&
      policy.max_guest_loss_ms() != 0 && policy.max_guest_loss_ms() == settings.max_guest_loss_ms();
  if (migration.overrides().budget() || !(sets_pause || sets_loss)) return "";
  return "; that limit is the VM's own, so change it with `baton vm set`, or add --override-budget";
}

int32_t urgency_of(int32_t priority, const v1::Overrides& overrides) {
  // A migration's priority is the sum of two.
  return priority + (overrides.emergency() ? 4 * kHighestPriority + 1 : 0);
}

std::string describe(const v1::Overrides& overrides) {
  std::vector<std::string_view> parts;
  if (overrides.budget()) parts.emplace_back("overrides VMs' own budgets");
  if (overrides.emergency()) parts.emplace_back("an emergency, which overrides notice and windows");
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace baton::control
