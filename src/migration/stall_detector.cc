// Measures work as time, so that bytes and unanswered requests can be added up.
#include "migration/stall_detector.h"

namespace baton::migration {

void StallDetector::observe(const Situation& situation, uint32_t churn, bool excused) {
  const Duration elapsed = observed_at_ == Time{} ? Duration::zero() : situation.now - observed_at_;
  observed_at_ = situation.now;
  const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
  const bool first_round = situation.flow.round <= 1 && !situation.flow.round_sent;
  if (excused || !wait || first_round || situation.flow.held_back) return;

  // The best rate never falls, so a busier link does not pass for more work.
  const Duration work = *wait + situation.flow.best_rate.time_for(situation.left());
  if (best_ == Duration::max() || work < scaled(best_, 0.75)) {
    best_ = work;
    stagnant_ = longest_lull_ = {};
    churn_at_best_ = churn;
  } else {
    stagnant_ += elapsed;
  }
  since_churn_ += elapsed;
  if (std::exchange(churn_, churn) != churn) longest_lull_ = std::max(longest_lull_, std::exchange(since_churn_, {}));
}

bool StallDetector::stalled(const Situation& situation) const {
  // Without work that keeps coming back, it is only a slow answer. A lull longer than any before may be the end.
  const bool churning = churn_ - churn_at_best_ >= 2 && since_churn_ <= scaled(longest_lull_, 1.25);
  return churning && situation.past_half_time() && stagnant_ >= situation.limits.deadline / 5;
}

}  // namespace baton::migration
