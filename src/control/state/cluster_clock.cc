// Follows the planner's readings.
#include "control/state/cluster_clock.h"

#include <algorithm>

namespace baton::control {
namespace {

// from_ms stops at about a year, and a cluster gets older than that.
Duration unclamped(uint64_t ms) {
  return std::chrono::milliseconds{ms};
}

}  // namespace

ClusterClock::ClusterClock(Fleet& fleet, const Timers& timers, uint64_t instance)
    : fleet_(fleet), timers_(timers), instance_(instance), offset_(-local()), last_reading_at_(timers.now()) {
  fleet.add_listener(*this);
  fleet.local_now = [&timers] { return timers.now(); };
}

uint64_t ClusterClock::now_ms() const {
  return to_ms(local() + offset_);
}

cluster::ClusterTime ClusterClock::now() const {
  cluster::ClusterTime time;
  time.set_clock_id(clock_id_);
  time.set_cluster_ms(now_ms());
  return time;
}

Duration ClusterClock::since(uint64_t cluster_ms) const {
  const uint64_t now = now_ms();
  return from_ms(now - std::min(now, cluster_ms));
}

Duration ClusterClock::wall_skew() const {
  return is_set_ ? unclamped(timers_.wall_ms()) - unclamped(now_ms()) - planner_wall_offset_ : Duration{};
}

cluster::ClockReading ClusterClock::reading() const {
  cluster::ClockReading reading;
  reading.set_generation(generation_);
  reading.set_cluster_ms(now_ms());
  reading.set_wall_ms(timers_.wall_ms());
  reading.set_writer(instance_);
  return reading;
}

cluster::ClockReading ClusterClock::first_reading_of_next_generation() const {
  cluster::ClockReading first = reading();
  first.set_generation(generation_ + 1);
  return first;
}

void ClusterClock::on_clock(const cluster::ClockReading& reading) {
  const Duration least_offset = unclamped(reading.cluster_ms()) - local();
  const Duration drift = scaled(timers_.now() - std::exchange(last_reading_at_, timers_.now()), kLargestDrift);
  if (reading.writer() != instance_) {
    // The reading that arrived soonest gives the best estimate, until our own clock may have run away from it.
    offset_ = reading.generation() == generation_ ? std::max(least_offset, offset_ - drift) : least_offset;
  }
  generation_ = reading.generation();
  // A restored store repeats generations, but the writer's instance is random.
  clock_id_ = reading.writer() + reading.generation();
  planner_wall_offset_ = unclamped(reading.wall_ms()) - unclamped(reading.cluster_ms());
  is_set_ |= fleet_.ready();
}

}  // namespace baton::control
