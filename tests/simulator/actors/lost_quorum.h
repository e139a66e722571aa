// What an operator does when most of the store's voters are lost, as "Hosts are awaited" in docs/runbook.md says.
#pragma once

#include "tests/simulator/actors/absences.h"

namespace baton::simulator {

// Whether the store waits for its voters, and at most half of them could answer: the rest are away, gone for good, or
// the liar, or have lost their positions. This looks at the hosts themselves, and asks no controller.
bool quorum_is_lost(const World& world);

class LostQuorum {
 public:
  LostQuorum(World& world, Absences& absences) : world_(world), absences_(absences) {}

  // Does nothing unless the quorum is lost. Otherwise it brings back the hosts that are away, removes those that are
  // gone, and fences again those whose replacement is refused.
  void mend();
  // Says of every VM that it runs nowhere but on its owner. That is true only if the store has lost nothing.
  void vouch_for_vms();

 private:
  void remove(const std::string& host);

  World& world_;
  Absences& absences_;
  Client client_{world_, "mender"};
};

}  // namespace baton::simulator
