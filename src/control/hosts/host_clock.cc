// Keeps the latest echo whose round trip was short.
#include "control/hosts/host_clock.h"

#include <algorithm>

namespace baton::control {
namespace {

// A deadline is late by at most this much, and usually by one message's trip. Gossip takes up to 100 ms of it.
constexpr int64_t kWidestBoundsMs = 1000;

// A host may send any number. This is 35,000 years.
int64_t bounded(uint64_t ms) {
  return static_cast<int64_t>(std::min(ms, uint64_t{1} << 50));
}

}  // namespace

void HostClock::hear(const cluster::ClockEcho& echo, const ClusterClock& clock) {
  HostClock heard;
  heard.echo_ = echo;
  heard.heard_at_ms_ = clock.now_ms();
  if (heard.read(clock)) *this = std::move(heard);
}

std::optional<HostClock::Reading> HostClock::read(const Host& host, const ClusterClock& clock) const {
  return echo_.boot_id() == host.record.machine().boot_id() ? read(clock) : std::nullopt;
}

std::optional<HostClock::Reading> HostClock::read(const ClusterClock& clock) const {
  const cluster::ClusterTime now = clock.now();
  if (!echo_.has_heard() || echo_.heard().clock_id() != now.clock_id()) return std::nullopt;
  const int64_t since_told = bounded(now.cluster_ms()) - bounded(echo_.heard().cluster_ms());
  const int64_t since_echo = bounded(now.cluster_ms()) - bounded(heard_at_ms_);
  // Every figure was rounded down to milliseconds.
  const int64_t error = 2 + static_cast<int64_t>(static_cast<double>(since_echo) * kLargestDrift);
  const Reading reading{.at_least_ms = bounded(echo_.sent_at_ms()) + since_echo - error,
                        .at_most_ms = bounded(echo_.heard_at_ms()) + since_told + error};
  return reading.at_most_ms - reading.at_least_ms <= kWidestBoundsMs ? std::optional{reading} : std::nullopt;
}

}  // namespace baton::control
