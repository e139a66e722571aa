// How much time a guest may lose in one migration, to pauses and throttling together.
#pragma once

#include <algorithm>

#include "base/units.h"
#include "baton/v1/progress.pb.h"

namespace baton::migration {

// The advice of an attempt that ends for what its undone pauses have cost, and not for a pause that could never fit.
inline constexpr const char* kAllowMoreLoss = "allow a larger --max-guest-loss";
inline constexpr const char* kAllowALongerPause = "allow a longer pause";

// An operator who allows long pauses has allowed more than the usual second.
inline Duration guest_allowance(const v1::Settings& settings) {
  if (settings.has_max_guest_loss_ms()) return from_ms(settings.max_guest_loss_ms());
  return std::max<Duration>(1s, 3 * from_ms(settings.pause_budget_ms()));
}

}  // namespace baton::migration
