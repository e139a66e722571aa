// The arithmetic of window.h. journal/real-networks.md has the measurements behind its constants.
#include "transport/window.h"

#include <cmath>

namespace baton::transport {
namespace {

// Rule 2, in slacks; and the share of the idle round trip that is added, since a long path's delay varies more.
constexpr double kShortQueue = 2.5;
constexpr double kShareOfDistance = 0.2;
// Rule 3. A queue that TCP flows keep varies by about a quarter of its length, as they back off and grow again.
constexpr int kQueueOverVariation = 4;
// In slacks. A steady queue cannot be told from distance, so this much needs no variation to show for it.
constexpr int kHarmlessQueue = 6;

// A window doubles, as in TCP's slow start, once its queue has been under this share of the allowed for this many
// trips.
constexpr double kNextToEmpty = 0.3;
constexpr double kTripsBeforeDoubling = 2;
// The share of the way to its target that a window goes in one round trip. More would make it oscillate.
constexpr double kGain = 0.5;
// So that a hundred sources fit a queue that holds only a few chunks.
constexpr uint64_t kMostTripsBetweenChunks = 16;
// Bounds what a link holds in buffers: enough for 25 Gbit/s over 20 ms.
constexpr uint64_t kMostChunks = 96;

}  // namespace

// The median, since one slow ping is more likely a host that was slow to run than a queue.
void IdleRoundTrip::on_probe(Duration trip) {
  on_round_trip(trip);
  std::shift_right(probes_.begin(), probes_.end(), 1);
  probes_.front() = trip;
  std::array sorted = probes_;
  std::ranges::sort(sorted);
  std::shift_right(values_.begin(), values_.end(), 1);
  values_.front() = sorted[1];
  notice_longer_route();
}

// A TCP flow's queue comes and goes. A long delay that does neither is distance, and needs no draining or matching.
void IdleRoundTrip::notice_longer_route() {
  // Shorter detours cost too little to risk taking a queue for one.
  constexpr Duration kShortestDetour = 10ms;
  // Far steadier than such a queue, and for longer than it takes to grow and shrink.
  constexpr int kDetourOverVariation = 32;
  constexpr int kSteadyProbes = 4;
  const auto [least, most] = std::ranges::minmax(values_);
  const bool steady = least - shortest_ > std::max(kShortestDetour, kDetourOverVariation * (most - least));
  steady_probes_ = steady ? steady_probes_ + 1 : 0;
  if (steady_probes_ >= kSteadyProbes) shortest_ = least;
}

Duration IdleRoundTrip::short_queue(Duration slack) const {
  return scaled(slack, kShortQueue) + scaled(value(), kShareOfDistance);
}

Duration IdleRoundTrip::competing_queue(Duration slack) const {
  const Duration doubled = 2 * (shortest() + variation());
  const Duration in_all =
      std::min(doubled - value(), std::max(kQueueOverVariation * variation(), kHarmlessQueue * slack));
  return std::max(in_all - short_queue(slack), Duration::zero());
}

Window::Window(const Tuning& tuning)
    : tuning_(tuning), size_(tuning.worthwhile_chunk.real()), empty_for_(kTripsBeforeDoubling) {}

void Window::resize(Bytes size) {
  size_ =
      std::clamp(size, tuning_.smallest_chunk / kMostTripsBetweenChunks, tuning_.largest_chunk * kMostChunks).real();
}

void Window::on_sample(const Sample& sample, Duration allowed_queue) {
  const double trips = std::min(sample.bytes.real() / size_, 1.0);
  // Beyond this the hosts are the bottleneck, or the kernel is holding bytes back, and more would only delay a pause.
  const Duration excess_in_hosts = sample.in_hosts - 2 * allowed_queue;
  const Duration spare = std::min(allowed_queue - sample.queued, -excess_in_hosts);
  const bool empty =
      sample.queued < scaled(allowed_queue, kNextToEmpty) && sample.in_hosts < allowed_queue && !sample.held_back;
  empty_for_ = empty ? empty_for_ + trips : 0;
  if (spare > Duration::zero() && (!sample.saturated || sample.held_back)) return;

  const double factor = 1 + to_seconds(spare) / to_seconds(std::max<Duration>(sample.trip, 1us));
  const double growth = empty_for_ > kTripsBeforeDoubling ? 1 : kGain * (std::clamp(factor, 0.0, 3.0) - 1);
  resize(Bytes{static_cast<uint64_t>(size_ * (1 + growth * trips))});
}

double priority_of(Rate rate, Rate share) {
  // The lowest still keeps an otherwise idle bottleneck busy.
  constexpr double kLowest = 0.4;
  constexpr double kHighest = 1.5;
  return rate.known() && share.known() ? std::clamp(share.bytes_per_s / rate.bytes_per_s, kLowest, kHighest) : 1;
}

// It also suits the hardware: packets take longer on slow links, and fast switches have shorter queues.
double fairness_factor(Rate rate) {
  constexpr Rate kNeutral{40e6};
  constexpr double kExponent = 0.1;
  return rate.known() ? std::clamp(std::pow(kNeutral.bytes_per_s / rate.bytes_per_s, kExponent), 0.6, 1.6) : 1;
}

}  // namespace baton::transport
