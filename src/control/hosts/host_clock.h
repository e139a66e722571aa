// What a host's monotonic clock reads, as far as a controller can tell from the host's heartbeats.
//
// Cluster time stands still while no controller runs, and a host's clock does not. So the planner writes down what the
// source's clock read when a migration started, and the source keeps the deadline by that.
//
// As in NTP, the host echoes the cluster time that it last heard. The message to the host and the echo can each be
// late by any amount, so one gives an upper bound on the host's clock and the other a lower bound.
#pragma once

#include <optional>

#include "control/state/cluster_clock.h"

namespace baton::control {

class HostClock {
 public:
  struct Reading {
    int64_t at_least_ms = 0;
    int64_t at_most_ms = 0;
  };

  void hear(const cluster::ClockEcho& echo, const ClusterClock& clock);
  // Nothing unless the host has echoed the present planner's clock in its present boot, and the bounds are close.
  std::optional<Reading> read(const Host& host, const ClusterClock& clock) const;
  // The cluster time at which the last useful echo arrived; 0 if none has.
  uint64_t heard_at_ms() const { return heard_at_ms_; }

 private:
  std::optional<Reading> read(const ClusterClock& clock) const;

  cluster::ClockEcho echo_;
  uint64_t heard_at_ms_ = 0;
};

}  // namespace baton::control
