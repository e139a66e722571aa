// Which hosts should be the store's voters (quorum.h), so that no small part of the fleet holds a majority.
#pragma once

#include <string>
#include <vector>

#include "control/state/fleet.h"

namespace baton::control {

// Enough that a majority outlasts the loss of any one rack of several, and few enough that a vote is one small write.
inline constexpr size_t kMostVoters = 15;

// An odd number, since half of the voters could be two sets that share no host; or both hosts of a pair.
inline size_t voters_among(size_t hosts) {
  return hosts <= 2 ? hosts : std::min((hosts - 1) | 1, kMostVoters);
}

// In order of name. Hosts that are up and can sync come first, then those that no cordon marks as about to go down.
// None if most are down.
std::vector<std::string> best_voters(const Fleet& fleet);

}  // namespace baton::control
