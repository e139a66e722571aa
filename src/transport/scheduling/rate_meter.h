// Measures what a path carries while it is kept busy. Idle time says nothing about it, and is left out.
#pragma once

#include <cmath>
#include <utility>

#include "base/units.h"

namespace baton::transport {

class RateMeter {
 public:
  // `memory` is how much busy time the figure mostly rests on.
  explicit RateMeter(Duration memory) : memory_(to_seconds(memory)) {}

  // `saturated`: the chunk went into a window that was already well filled. Others only stand in until one has.
  void on_delivered(Time now, Time sent_at, Bytes bytes, bool saturated) {
    const double busy = to_seconds(now - std::max(std::exchange(last_delivery_, now), sent_at));
    if (!saturated && ever_saturated_) return;
    if (saturated && !std::exchange(ever_saturated_, true)) bytes_ = seconds_ = 0;
    const double kept = std::exp(-busy / memory_);
    bytes_ = bytes_ * kept + bytes.real();
    seconds_ = seconds_ * kept + busy;
    if (settled()) best_ = std::max(best_, rate());
    if (seconds_ >= 0.8 * memory_) sustained_ = std::max(sustained_, rate());
  }

  // A chunk has arrived that is not to count.
  void skip(Time now) { last_delivery_ = now; }

  bool settled() const { return seconds_ >= memory_ / 4; }
  Rate rate() const { return {bytes_ / std::max(seconds_, memory_ / 200)}; }
  Rate best() const { return best_.known() ? best_ : rate(); }
  // The same, leaving out the start. A shaper lets a burst through then, which no later transfer will get.
  Rate best_sustained() const { return sustained_.known() ? sustained_ : rate(); }

 private:
  double memory_;
  double bytes_ = 0;
  double seconds_ = 0;
  Time last_delivery_{};
  bool ever_saturated_ = false;
  Rate best_;
  Rate sustained_;
};

}  // namespace baton::transport
