// Tells a migration that is stuck from one that is slow. journal/stall-detector.md compares it with others.
//
// The work left is a sawtooth, so only its minima count. And time counts only while the migration has what it
// needs: not while it waits for the link, and not while a device loads for the first time.
#pragma once

#include "migration/convergence/regrowth_meter.h"
#include "migration/convergence/situation.h"

namespace baton::migration {

class StallDetector {
 public:
  // `excused`: the attempt is waiting for something that is not its own work.
  void observe(const Situation& situation, bool excused);

  // How long the work left has gone without a new minimum.
  Duration stagnant() const { return stagnant_; }
  // The work left has stopped falling, and it is time to say so.
  bool stuck(const Situation& situation) const;
  // Devices keep regrowing. If not, any wait for them is only a slow answer.
  bool churning() const;

 private:
  std::optional<Duration> lowest_;
  Duration stagnant_{};
  RegrowthMeter regrowths_;
  uint32_t regrowths_at_lowest_ = 0;
};

}  // namespace baton::migration
