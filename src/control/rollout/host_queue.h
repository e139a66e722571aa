// The order in which a rollout tries the hosts that wait. Racks take turns, and so do the hosts of each, so that one
// which has to wait holds up no other. See journal/rollouts.md.
#pragma once

#include "control/state/fleet.h"

namespace baton::control {

class HostQueue {
 public:
  // Some host of the rollout must be waiting.
  const std::string& next_rack(const Rollout& rollout);
  // Of the rack that next_rack() gave last.
  const Host& next_host(const Rollout& rollout, const Fleet& fleet);

 private:
  std::string rack_;
  // Those that have yet to have their turn, the next one last.
  std::map<std::string, std::vector<const Host*>> round_by_rack_;
};

}  // namespace baton::control
