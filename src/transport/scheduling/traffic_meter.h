// What a host tells its controller of its sending, and the operator's cap on it.
#pragma once

#include <array>
#include <optional>

#include "base/units.h"
#include "baton/cluster.pb.h"

namespace baton::transport {

class TrafficMeter {
 public:
  // What is holding the host back from now on.
  void set_limit(Time now, cluster::Traffic::Limit limit);
  void on_delivered(Bytes bytes) {
    present_.bytes += bytes;
    delivered_ += bytes;
  }
  Bytes delivered() const { return delivered_; }
  // Over the last few tenths of a second. The rate is 0 until the host has been sending for that long.
  cluster::Traffic report() const { return report_; }

 private:
  struct Interval {
    Bytes bytes;
    std::array<Duration, cluster::Traffic::Limit_ARRAYSIZE> limited_for{};
    Duration length{};
  };

  Bytes delivered_;
  Interval present_;
  Interval last_;
  cluster::Traffic::Limit limit_ = cluster::Traffic::IDLE;
  Time counted_to_{};
  cluster::Traffic report_;
};

// A token bucket. A paused VM does not wait for it, and what it sends is made up for afterwards. After a large pause
// that can take many seconds, so meanwhile everything else goes on at half the rate, and other large pauses wait.
class Cap {
 public:
  void set(Time now, Rate rate);
  Rate rate() const { return rate_; }
  bool is_large(Bytes pause) const;
  // Nothing if a pause of any size may begin.
  std::optional<Bytes> largest_pause(Time now) const;
  Bytes largest_small_pause() const;
  void on_sent(Time now, Bytes bytes, bool in_large_pause);
  Time open_at() const { return std::min(paid_at_, paid_at_half_rate_); }

 private:
  Rate rate_;
  // When all that has been sent will have been made up for; and all but the large pauses, at half the rate.
  Time paid_at_{};
  Time paid_at_half_rate_{};
};

}  // namespace baton::transport
