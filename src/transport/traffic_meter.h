// What a host tells its controller of its sending, and the operator's cap on it.
#pragma once

#include <array>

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

// A token bucket. A paused VM does not wait for it, and what it sends is made up for afterwards.
class Cap {
 public:
  void set(Time now, Rate rate);
  Rate rate() const { return rate_; }
  void on_sent(Time now, Bytes bytes);
  Time open_at() const { return open_at_; }

 private:
  Rate rate_;
  Time open_at_{};
};

}  // namespace baton::transport
