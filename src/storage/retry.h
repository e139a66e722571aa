// When to try again after a call has failed or a claim was refused.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace baton::storage {

class Retry {
 public:
  Retry() = default;
  explicit Retry(Duration longest) : longest_(longest) {}

  void on_failure() { failed_ = true; }
  void reset() { *this = Retry(longest_); }
  // The delay runs from the first call after the failure.
  Time due(Time now) {
    if (std::exchange(failed_, false)) {
      delay_ = std::clamp<Duration>(2 * delay_, 10ms, longest_);
      due_ = now + delay_;
    }
    return due_;
  }

 private:
  Duration longest_ = 1s;
  bool failed_ = false;
  Duration delay_{};
  Time due_ = Time::min();
};

}  // namespace baton::storage
