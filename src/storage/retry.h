// When to try again after a call has failed or a claim was refused.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace baton::storage {

// A healthy network filesystem takes some tens of milliseconds for a claim.
inline constexpr Duration kSlowAfter = 5s;

class Retry {
 public:
  void on_failure() { failed_ = true; }
  // The delay runs from the first call after the failure.
  Time due(Time now) {
    if (std::exchange(failed_, false)) {
      delay_ = std::clamp<Duration>(2 * delay_, 10ms, 1s);
      due_ = now + delay_;
    }
    return due_;
  }

 private:
  bool failed_ = false;
  Duration delay_{};
  Time due_ = Time::min();
};

}  // namespace baton::storage
