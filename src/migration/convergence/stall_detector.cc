// Measures work as time, so that bytes and unanswered requests can be added up.
#include "migration/convergence/stall_detector.h"

namespace baton::migration {

void StallDetector::observe(const Situation& situation, bool excused) {
  const Duration watched = regrowths_.length();
  regrowths_.observe(situation.now, situation.devices);
  const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
  if (excused || !wait) return;

  // A pile of batches is hard to measure. But it cannot be cleared while no lull is as long as one load.
  const Duration tooth = situation.devices.longest_regrowth_load();
  const bool flooded =
      situation.devices.regrowths() >= 2 && std::max(regrowths_.lull(), regrowths_.longest_lull()) < tooth;
  // The best rate never falls, so a busier link does not pass for more work.
  const Duration work = (flooded ? Duration{} : *wait) + situation.flow.best_rate.time_for(situation.left());
  // One regrowth adds one load. Wobbles of that size are the sawtooth itself, and so are any that are tiny.
  const Duration noise = std::max({work / 8, tooth / 2, situation.limits.deadline / 200});
  if (!lowest_ || work + noise < *lowest_) {
    lowest_ = work;
    stagnant_ = {};
    regrowths_at_lowest_ = regrowths_.count();
  } else {
    stagnant_ += regrowths_.length() - watched;
  }
}

bool StallDetector::stuck(const Situation& situation) const {
  return situation.past_half_time() && stagnant_ >= situation.limits.deadline / 8;
}

// A lull longer than any before may be the end of the storm.
bool StallDetector::churning() const {
  return regrowths_.count() - regrowths_at_lowest_ >= 2 && regrowths_.lull() <= scaled(regrowths_.longest_lull(), 1.25);
}

}  // namespace baton::migration
