// The clock on which controllers measure deadlines, backoffs and retention, so that no wall clock has a say in them.
//
// Cluster time starts at zero with the store, and runs at the pace of the planner's monotonic clock. The planner writes
// a reading to the store a few times a second, and every other controller counts on from the readings that it sees.
// A reading is already old when it is seen, so an estimate can be late but not early. A new planner starts a new
// generation from its own estimate. So cluster time never runs faster than real time, and it loses only the time
// between the last reading and the start of a planner's process that did not live through that interval.
#pragma once

#include "control/state/fleet.h"
#include "control/state/timers.h"

namespace baton::control {

// The most by which two monotonic clocks differ in pace: NTP slews each by up to 500 parts in a million.
constexpr double kLargestDrift = 0.001;

class ClusterClock : public Fleet::Listener {
 public:
  // `instance` is that of this controller's process.
  ClusterClock(Fleet& fleet, const Timers& timers, uint64_t instance);

  // False until a reading has been seen that was written while this process ran. An older one may be of any age.
  bool is_set() const { return is_set_; }
  uint64_t generation() const { return generation_; }
  uint64_t now_ms() const;
  // With the identity of the clock, which hosts echo: see host_clock.h.
  cluster::ClusterTime now() const;
  // Zero for a time that is still to come.
  Duration since(uint64_t cluster_ms) const;
  // On this controller's monotonic clock, which never jumps as its estimate can.
  Duration since(Time local_time) const { return timers_.now() - local_time; }
  // How far this controller's wall clock is ahead of the planner's. It is only reported.
  Duration wall_skew() const;

  // For the planner to write, and for a controller to write as it takes over.
  cluster::ClockReading reading() const;
  cluster::ClockReading first_reading_of_next_generation() const;

 private:
  void on_clock(const cluster::ClockReading& reading) override;
  Duration local() const { return timers_.now().time_since_epoch(); }

  const Fleet& fleet_;
  const Timers& timers_;
  const uint64_t instance_;
  bool is_set_ = false;
  uint64_t generation_ = 0;
  uint64_t clock_id_ = 0;
  // Cluster time less this machine's monotonic time.
  Duration offset_;
  Time last_reading_at_;
  // The planner's wall time less cluster time.
  Duration planner_wall_offset_{};
};

}  // namespace baton::control
