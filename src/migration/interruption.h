// An attempt that has lost its link before the pause: how long to wait for a new one, and when to try elsewhere.
#pragma once

#include "base/units.h"

namespace baton::migration {

enum class LinkFailure {
  // It was reset, went silent, or could not be reached. A new link may well work.
  kBroken,
  // No agent listens there, or one host does not accept the other: for its certificate, or for breaking the protocol.
  kRefused,
  // The two hosts share no version.
  kIncompatible,
};

// The longest that a source, a destination or a controller waits for a host of an attempt that it cannot reach. It
// leaves most of the deadline for another attempt.
inline Duration longest_interruption(Duration deadline) {
  return deadline / 3;
}

struct TransferCosts {
  // The time that it takes to send what the destination holds, and to send the whole VM.
  Duration held{};
  Duration whole{};
  Duration until_deadline{};
};

// How long to wait for the destination when there is another. Nothing says how long an outage will last, so the source
// waits for as long as starting again would cost: it then loses at most twice what the right choice would have. It
// leaves time for that other attempt, and if there is none anyway, waiting is its only chance.
inline Duration time_worth_waiting(const TransferCosts& costs) {
  if (costs.until_deadline < costs.whole) return costs.until_deadline;
  return std::min(costs.held, (costs.until_deadline - costs.whole) / 2);
}

}  // namespace baton::migration
