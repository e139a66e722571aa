// Other ways to judge a stall and to spend a legacy acknowledgment, for the study to compare. BATON_RIVAL picks one.
#pragma once

#include <cstdlib>

#include "migration/situation.h"

namespace baton::migration {

inline std::string_view rival() {
  static const char* const name = std::getenv("BATON_RIVAL");
  return name ? name : "";
}

// Each is excused just as the real detector is, and the remedies are the same. One whose name ends in "-late" also
// says nothing before half time.
class RivalDetector {
 public:
  static bool chosen() { return !rival().empty() && rival() != "legacy-first"; }

  void observe(const Situation& situation, bool excused) {
    const Duration elapsed = observed_at_ == Time{} ? Duration::zero() : situation.now - observed_at_;
    observed_at_ = situation.now;
    const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
    if (excused || !wait) return;
    if (rival().starts_with("memory")) {
      const Duration work = situation.flow.best_rate.time_for(situation.flow.memory_left);
      if (situation.fits(work)) stagnant_ = {};
      return against_lowest(work, elapsed);
    }
    const Duration work = *wait + situation.flow.best_rate.time_for(situation.left());
    rival().starts_with("lowest") ? against_lowest(work, elapsed) : against_last(situation, work, elapsed);
  }

  bool stalled(const Situation& situation) const {
    if (rival().ends_with("-late") && !situation.past_half_time()) return false;
    return rival().starts_with("last") ? rises_ >= 2 : stagnant_ >= situation.limits.deadline / 8;
  }

 private:
  void against_lowest(Duration work, Duration elapsed) {
    stagnant_ = work < reference_ ? Duration::zero() : stagnant_ + elapsed;
    reference_ = std::min(reference_, work);
  }

  void against_last(const Situation& situation, Duration work, Duration elapsed) {
    since_sample_ += elapsed;
    if (since_sample_ < situation.limits.deadline / 50) return;
    since_sample_ = {};
    rises_ = work >= std::exchange(reference_, work) ? rises_ + 1 : 0;
  }

  Time observed_at_{};
  Duration reference_ = Duration::max();
  Duration stagnant_{};
  Duration since_sample_{};
  uint32_t rises_ = 0;
};

}  // namespace baton::migration
