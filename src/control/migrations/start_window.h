// How many of the planner's writes may be in flight before a drain starts no more, or no more VMs are restarted.
//
// The store takes writes in the order in which they come. So each start that waits there holds up every later retry,
// whose deadline is running, and the beats that keep this controller alive in its colleagues' eyes.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace baton::control {

class StartWindow {
 public:
  size_t size(Time now) const { return now < measured_at_ + kForgottenAfter ? size_ : kSmallest; }

  // Of a write that was the last of `in_flight` when it was sent. While answers are prompt, each round trip doubles it.
  void on_answer(Time now, Duration took, size_t in_flight) {
    const bool prompt = took < kPrompt;
    if (prompt && 2 * in_flight < size(now)) return;
    size_ = std::max(kSmallest, prompt ? 2 * in_flight : std::min(size(now), in_flight / 2));
    measured_at_ = now;
  }

 private:
  static constexpr size_t kSmallest = 128;
  static constexpr Duration kPrompt = 200ms;
  static constexpr Duration kForgottenAfter = 1s;

  size_t size_ = kSmallest;
  Time measured_at_ = Time::min();
};

}  // namespace baton::control
