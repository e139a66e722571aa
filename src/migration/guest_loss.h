// All the time that a migration has cost its guest so far: its pauses, undone or not, and its throttling.
#pragma once

#include <algorithm>

#include "base/units.h"
#include "baton/v1/api.pb.h"

namespace baton::migration {

// The tally counts the pause of a handover that failed as an undone one, but only up to its budget.
inline Duration guest_loss(const v1::Tally& tally, const v1::Migration& migration) {
  const Duration pause = from_us(tally.pause_us());
  const bool is_counted = migration.state() != v1::Migration::COMPLETED;
  const Duration counted = is_counted ? std::min(pause, from_ms(migration.settings().pause_budget_ms())) : Duration{};
  return std::max(from_us(tally.guest_lost_us()), counted) + pause - counted;
}

inline Duration guest_loss(const v1::Migration& migration) {
  return guest_loss(migration.tally(), migration);
}

}  // namespace baton::migration
