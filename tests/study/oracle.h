// Says how a migration ought to end, from what an ideal service would make of it.
#pragma once

#include "tests/simulator/alone.h"

namespace baton::study {

enum class Truth {
  // It converges with twofold slack: by half its time, and also in time with everything half as fast.
  kConverges,
  // The same, but only if the guest is throttled.
  kConvergesThrottled,
  // Everything is sent and loaded once in a quarter of the deadline; but work keeps coming back, however hard the
  // guest may be throttled, and the gate never opens.
  kLivelock,
  // The same, unless it has luck (see Conditions). It may complete; if it does not, it was a livelock.
  kLivelockUnlessLucky,
  // The gate can open, but every pause is too long or is spoiled, or every legacy acknowledgment is.
  kCannotPause,
  // Any outcome will do.
  kInBetween,
};

std::string_view name_of(Truth truth);
Truth truth_of(const simulator::Alone& alone);

}  // namespace baton::study
