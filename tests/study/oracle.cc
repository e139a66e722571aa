// The borders between the classes.
#include "tests/study/oracle.h"

#include "tests/study/ideal.h"

namespace baton::study {
namespace {

constexpr double kSlack = 2;
// The design allows few undone pauses. This is few, even when it is doubled.
constexpr uint32_t kFewUndonePauses = 5;

bool converges_with_slack(const simulator::Alone& alone, double guest_speed) {
  const auto in_time = [&](Conditions conditions, double share_of_time) {
    const IdealRun run = run_ideal(alone, conditions);
    // A legacy peer is tried again for only half the deadline.
    const double share = run.voided_attempts > 0 ? share_of_time / 2 : share_of_time;
    return run.switchover && *run.switchover <= scaled(from_ms(alone.settings.deadline_ms()), share) &&
           run.undone_pauses <= kFewUndonePauses;
  };
  return in_time({.guest_speed = guest_speed}, 1 / kSlack) &&
         in_time({.handicap = kSlack, .guest_speed = guest_speed}, 1);
}

}  // namespace

std::string_view name_of(Truth truth) {
  constexpr std::array kNames = {"converges",    "converges throttled", "livelock", "livelock unless lucky",
                                 "cannot pause", "in between"};
  return kNames.at(static_cast<size_t>(truth));
}

Truth truth_of(const simulator::Alone& alone) {
  const double slowest = 1 - alone.settings.max_throttle_percent() / 100.0;
  if (converges_with_slack(alone, 1)) return Truth::kConverges;
  if (slowest < 1 && converges_with_slack(alone, slowest)) return Truth::kConvergesThrottled;

  const IdealRun lucky = run_ideal(alone, {.lucky = true});
  const bool with_luck = lucky.switchover || run_ideal(alone, {.guest_speed = slowest, .lucky = true}).switchover;
  const IdealRun throttled = run_ideal(alone, {.guest_speed = slowest});
  const Duration deadline = from_ms(alone.settings.deadline_ms());
  if (throttled.switchover || throttled.first_pass > deadline / 4) return Truth::kInBetween;
  if (throttled.too_large || throttled.undone_pauses + throttled.voided_attempts > 0)
    return with_luck ? Truth::kInBetween : Truth::kCannotPause;
  const Truth livelock = with_luck ? Truth::kLivelockUnlessLucky : Truth::kLivelock;
  // Skewed writes dirty fewer pages than the even ones that the ideal service reckons with.
  if (!throttled.memory_converged) return alone.spec.behaviour().page_skew() == 0 ? livelock : Truth::kInBetween;
  const auto never_passes = [&](const IdealRun& run) { return run.last_regrowth > deadline * 3 / 4; };
  if (!never_passes(throttled)) return Truth::kInBetween;
  return never_passes(lucky) ? livelock : Truth::kLivelockUnlessLucky;
}

}  // namespace baton::study
