// The speed of the shared storage, enforced by arithmetic.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace baton::hollow {

// It serves the requests of all the process's hosts, in order.
class FileServer {
 public:
  // 0 requests a second is no limit.
  void set_speed(double delay_ms, double requests_s) {
    delay_ = scaled(1ms, delay_ms);
    between_requests_ = requests_s > 0 ? scaled(1s, 1 / requests_s) : Duration{};
  }

  // Returns when a call that makes so many requests, one after another, is over.
  Time book(Time now, int requests) {
    requests_ += requests;
    free_at_ = std::max(free_at_, now) + requests * between_requests_;
    return std::max({now + kShortestCall, now + requests * delay_, free_at_ - between_requests_ + delay_});
  }

  uint64_t requests() const { return requests_; }

 private:
  static constexpr Duration kShortestCall = 2ms;

  Duration delay_{};
  Duration between_requests_{};
  Time free_at_;
  uint64_t requests_ = 0;
};

}  // namespace baton::hollow
