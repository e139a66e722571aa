// Finds out whether slowing the guest opens a gap between regrowths, at little cost to a guest that it does not help.
#pragma once

#include "migration/actions.h"
#include "migration/situation.h"

namespace baton::migration {

//   watching --> trial --(no fewer regrowths)--> useless
//                  |
//                  +--(fewer)--> confirming --(they come back)--> throttling --(no fewer)--> useless
class Calming {
 public:
  // `stagnant` is how long the work left has not fallen. Returns the throttle, in percent.
  uint32_t advance(const Situation& situation, Duration stagnant, Actions& actions);

  bool useless() const { return stage_ == Stage::kUseless; }
  // Between regrowths of any device, with the guest at full speed. Zero until known.
  Duration interval() const { return interval_; }

 private:
  enum class Stage { kWatching, kTrial, kConfirming, kThrottling, kUseless };

  void enter(Stage stage, const Situation& situation);
  void watch(const Situation& situation, Duration stagnant, Actions& actions);
  void judge(const Situation& situation, Actions& actions);

  Stage stage_ = Stage::kWatching;
  Time entered_at_{};
  uint32_t regrowths_on_entry_ = 0;
  Duration interval_{};
  bool tried_ = false;
};

}  // namespace baton::migration
