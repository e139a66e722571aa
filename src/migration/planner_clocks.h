// Relates cluster time (control/cluster_clock.h) to this host's monotonic clock, for each recent planner.
//
// Cluster time stands still while no controller runs, so the next planner understates the age of a migration that began
// before the outage. A host that kept running has seen that time pass. It can tell when the migration began from what
// it heard of the earlier planner's clock, even if it hears of the migration itself only afterwards.
#pragma once

#include <algorithm>
#include <deque>

#include "base/units.h"
#include "baton/cluster.pb.h"

namespace baton::migration {

class PlannerClocks {
 public:
  void hear(Time now, const cluster::ClusterTime& told) {
    if (told.clock_id() == 0) return;
    Reading reading{told.clock_id(), told.cluster_ms(), now};
    if (const auto known = std::ranges::find(readings_, reading.clock_id, &Reading::clock_id);
        known != readings_.end()) {
      // A message's delay can only make a reading seem later.
      reading.at = std::min(now, known->time_of(told.cluster_ms()));
      readings_.erase(known);
    }
    readings_.push_back(reading);
    if (readings_.size() > kClocksKept) readings_.pop_front();
  }

  // When that clock read `cluster_ms`. The answer may be late, but not early. kNever if the clock is unknown.
  Time time_of(uint64_t clock_id, uint64_t cluster_ms) const {
    const auto known = std::ranges::find(readings_, clock_id, &Reading::clock_id);
    return known == readings_.end() ? kNever : known->time_of(cluster_ms);
  }

 private:
  // Far more takeovers than fit between a migration's start and its source's hearing of it.
  static constexpr size_t kClocksKept = 32;
  // The most by which two monotonic clocks differ in pace: NTP slews each by up to 500 parts in a million.
  static constexpr double kLargestDrift = 0.001;

  struct Reading {
    uint64_t clock_id = 0;
    uint64_t cluster_ms = 0;
    Time at;

    Time time_of(uint64_t other_ms) const {
      const Duration apart = from_ms(std::max(other_ms, cluster_ms) - std::min(other_ms, cluster_ms));
      // Both figures were rounded down to milliseconds.
      return (other_ms > cluster_ms ? at + apart : at - apart) + scaled(apart, kLargestDrift) + 1ms;
    }
  };

  std::deque<Reading> readings_;
};

}  // namespace baton::migration
