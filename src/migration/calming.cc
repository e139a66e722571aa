// A storm that passes looks like one that the guest drives, so the first trial is short whatever it shows.
#include "migration/calming.h"

namespace baton::migration {
namespace {

constexpr uint32_t kPercent = 90;
// Guests are promised that they lose under a second, unless they cannot converge without it.
constexpr Duration kLongestTrial = 600ms;

}  // namespace

uint32_t Calming::advance(const Situation& situation, Duration stagnant, Actions& actions) {
  const bool regrew = situation.devices.regrowths() > regrowths_on_entry_;
  switch (stage_) {
    case Stage::kWatching:
      watch(situation, stagnant, actions);
      break;
    case Stage::kTrial:
    case Stage::kThrottling:
      judge(situation, actions);
      break;
    case Stage::kConfirming:
      if (regrew) enter(Stage::kThrottling, situation);
      break;
    case Stage::kUseless:
      break;
  }
  const bool on = stage_ == Stage::kTrial || stage_ == Stage::kThrottling;
  return on ? std::min(kPercent, situation.limits.max_throttle_percent) : 0;
}

void Calming::enter(Stage stage, const Situation& situation) {
  stage_ = stage;
  entered_at_ = situation.now;
  regrowths_on_entry_ = situation.devices.regrowths();
}

void Calming::watch(const Situation& situation, Duration stagnant, Actions& actions) {
  if (stagnant == Duration::zero()) return enter(Stage::kWatching, situation);
  const uint32_t regrowths = situation.devices.regrowths() - regrowths_on_entry_;
  if (regrowths < 4) return;
  interval_ = (situation.now - entered_at_) / regrowths;
  const bool storm_goes_on = situation.now - situation.devices.last_regrowth_at() <= interval_;
  if (!storm_goes_on || situation.devices.waiting().empty() || situation.limits.max_throttle_percent == 0) return;

  if (!tried_ && stagnant >= situation.limits.deadline / 12) {
    tried_ = true;
    enter(Stage::kTrial, situation);
    actions.note("calming_tried");
  } else if (tried_ && situation.age >= situation.limits.deadline / 3) {
    enter(Stage::kThrottling, situation);
  }
}

void Calming::judge(const Situation& situation, Actions& actions) {
  const Duration elapsed = situation.now - entered_at_;
  const double expected = to_seconds(elapsed) / to_seconds(std::max<Duration>(interval_, 1ms));
  const uint32_t seen = situation.devices.regrowths() - regrowths_on_entry_;
  const double speed = 1 - std::min(kPercent, situation.limits.max_throttle_percent) / 100.0;
  const bool fewer = seen <= expected * (1 + speed) / 2;

  if (!fewer && seen >= 3 && elapsed >= kLongestTrial / 2) {
    enter(Stage::kUseless, situation);
    actions.note("calming_failed");
  } else if (stage_ == Stage::kTrial && elapsed >= kLongestTrial) {
    // Where regrowths are far apart, a short trial shows nothing. It is repeated at length, when time is short.
    enter(fewer && expected >= 2 ? Stage::kConfirming : Stage::kWatching, situation);
  }
}

}  // namespace baton::migration
