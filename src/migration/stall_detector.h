// Tells a migration that is stuck from one that is slow.
//
// The work left is a sawtooth, so only its minima count. And time counts only while the migration has what it
// needs: not in its first round, not while it waits for the link, and not while a device loads for the first time.
#pragma once

#include "migration/situation.h"

namespace baton::migration {

class StallDetector {
 public:
  // `churn` counts the times that work has come back: regrowths, and rounds that ended without the rest fitting.
  // `excused`: the attempt is waiting for something that is not its own work.
  void observe(const Situation& situation, uint32_t churn, bool excused);

  // How long the work left has gone without a new minimum.
  Duration stagnant() const { return stagnant_; }
  bool stalled(const Situation& situation) const;

 private:
  Time observed_at_{};
  Duration best_ = Duration::max();
  Duration stagnant_{};
  uint32_t churn_ = 0;
  uint32_t churn_at_best_ = 0;
  Duration since_churn_{};
  Duration longest_lull_{};
};

}  // namespace baton::migration
