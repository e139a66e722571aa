// Measures the queue that answers meet on their way back. Another host's traffic to this one makes that queue, so
// sending less would not shorten it.
//
// The two hosts' clocks differ by an unknown amount, so only what an answer takes beyond the quickest one counts.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace baton::transport {

class ReturnQueue {
 public:
  // For peer::Ping. It wraps around.
  static uint32_t stamp(Time now) { return static_cast<uint32_t>(to_us(now.time_since_epoch())); }

  Duration on_answer(Time now, uint32_t stamped) {
    const uint32_t apparent = stamp(now) - stamped;
    if (quickest_) {
      const std::chrono::microseconds beyond{static_cast<int32_t>(apparent - quickest_->apparent)};
      const Duration queue = beyond - (now - quickest_->at) / kTimeOverDrift;
      if (queue > Duration::zero()) return queue;
    }
    quickest_ = Answer{apparent, now};
    return {};
  }

 private:
  // Clocks drift apart by less than one part in this many. So drift is never taken for a queue, and a queue that
  // never drains is slowly forgotten.
  static constexpr int kTimeOverDrift = 5000;

  struct Answer {
    uint32_t apparent = 0;
    Time at{};
  };

  std::optional<Answer> quickest_;
};

}  // namespace baton::transport
