// Measures work as time, so that bytes and unanswered requests can be added up.
#include "migration/convergence/stall_detector.h"

namespace baton::migration {

void StallDetector::observe(const Situation& situation, bool excused) {
  const Duration elapsed = observed_at_ == Time{} ? Duration::zero() : situation.now - observed_at_;
  observed_at_ = situation.now;
  count_regrowths(situation.devices.regrowths(), elapsed);
  const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
  if (excused || !wait) return;

  // A pile of batches is hard to measure. But it cannot be cleared while no lull is as long as one load.
  const Duration tooth = situation.devices.longest_regrowth_load();
  const bool flooded = regrowths_ >= 2 && std::max(lull_, longest_lull_) < tooth;
  // The best rate never falls, so a busier link does not pass for more work.
  const Duration work = (flooded ? Duration{} : *wait) + situation.flow.best_rate.time_for(situation.left());
  // One regrowth adds one load. Wobbles of that size are the sawtooth itself, and so are any that are tiny.
  const Duration noise = std::max({work / 8, tooth / 2, situation.limits.deadline / 200});
  if (!lowest_ || work + noise < *lowest_) {
    lowest_ = work;
    stagnant_ = {};
    regrowths_at_lowest_ = regrowths_;
  } else {
    stagnant_ += elapsed;
  }
}

void StallDetector::count_regrowths(uint32_t regrowths, Duration elapsed) {
  lull_ += elapsed;
  if (regrowths == regrowths_) return;
  if (regrowths_ > 0) longest_lull_ = std::max(longest_lull_, lull_);
  regrowths_ = regrowths;
  lull_ = {};
}

bool StallDetector::stuck(const Situation& situation) const {
  return situation.past_half_time() && stagnant_ >= situation.limits.deadline / 8;
}

// A lull longer than any before may be the end of the storm.
bool StallDetector::churning() const {
  return regrowths_ - regrowths_at_lowest_ >= 2 && lull_ <= scaled(longest_lull_, 1.25);
}

}  // namespace baton::migration
