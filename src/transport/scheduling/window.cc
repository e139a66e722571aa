// The arithmetic of window.h. journal/real-networks.md has the measurements behind its constants.
#include "transport/scheduling/window.h"

#include <cmath>

namespace baton::transport {
namespace {

// Rule 2, in slacks; and the share of the idle round trip that is added, since a long path's delay varies more.
constexpr double kShortQueue = 2.5;
constexpr double kShareOfDistance = 0.1;
// Rule 3. A queue that TCP flows keep varies by about a quarter of its length, as they back off and grow again.
constexpr int kQueueOverVariation = 4;
// With each probe. A long queue that TCP keeps can stand still for many seconds.
constexpr double kVariationKept = 0.85;
// In slacks. A steady queue cannot be told from distance, so a short path may add this much without any variation.
constexpr int kHarmlessQueue = 6;

// A window doubles, as in TCP's slow start, once its queue has been under this share of the allowed for this many
// trips.
constexpr double kNextToEmpty = 0.3;
constexpr double kTripsBeforeDoubling = 2;
// In slacks. Beyond these the kernel or the hosts are the bottleneck, and more in flight would only delay a pause.
constexpr int kLongestUnsent = 6;
constexpr int kLongestWaitInHosts = 12;
// A lost packet holds up the chunks behind it for about this many round trips, and that is no reason to slow down.
constexpr int kTripsToRecover = 2;
// The share of the way to its target that a window goes in one round trip. More would make it oscillate.
constexpr double kGain = 0.5;
// So that a hundred sources fit a queue that holds only a few chunks.
constexpr uint64_t kMostTripsBetweenChunks = 16;
// Bounds what a link holds in buffers: enough for 25 Gbit/s over 20 ms.
constexpr uint64_t kMostChunks = 96;

}  // namespace

// The median, since one slow ping is more likely a host that was slow to run than a queue.
void IdleRoundTrip::on_probe(Duration trip, bool checked) {
  on_round_trip(trip);
  if (checked && probes_.front() == Duration::zero()) probes_.front() = trip;
  std::shift_right(probes_.begin(), probes_.end(), 1);
  probes_.front() = trip;
  std::array sorted = probes_;
  std::ranges::sort(sorted);
  std::shift_right(values_.begin(), values_.end(), 1);
  values_.front() = sorted[1];
  seen_to_vary_ = std::max(variation(), scaled(seen_to_vary_, kVariationKept));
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
  if (steady_probes_ < kSteadyProbes) return;
  shortest_ = least;
  seen_to_vary_ = {};
}

Duration IdleRoundTrip::short_queue(Duration slack) const {
  return scaled(slack, kShortQueue) + scaled(value(), kShareOfDistance);
}

Duration IdleRoundTrip::competing_queue(Duration slack) const {
  const Duration doubled = 2 * (shortest() + variation());
  const Duration beyond_jitter = seen_to_vary_ - std::min(scaled(shortest(), kShareOfDistance), 2 * slack);
  const Duration unproven = value() < 2 * kHarmlessQueue * slack ? kHarmlessQueue * slack : Duration{};
  const Duration in_all = std::min(doubled - value(), std::max(kQueueOverVariation * beyond_jitter, unproven));
  return std::max(in_all - short_queue(slack), Duration::zero());
}

Window::Window(const Tuning& tuning)
    : tuning_(tuning), size_(tuning.worthwhile_chunk.real()), empty_for_(kTripsBeforeDoubling) {}

bool Window::doubling() const {
  return empty_for_ >= kTripsBeforeDoubling;
}

void Window::resize(Bytes size) {
  size_ =
      std::clamp(size, tuning_.smallest_chunk / kMostTripsBetweenChunks, tuning_.largest_chunk * kMostChunks).real();
}

void Window::on_sample(const Sample& sample, Duration allowed_queue) {
  const double trips = std::min(sample.bytes.real() / size_, 1.0);
  const Duration for_losses = kTripsToRecover * (sample.trip - sample.in_hosts - sample.unsent);
  const Duration spare = std::min({allowed_queue - sample.queued, kLongestUnsent * tuning_.slack - sample.unsent,
                                   kLongestWaitInHosts * tuning_.slack + for_losses - sample.in_hosts});
  const bool empty = sample.queued < scaled(allowed_queue, kNextToEmpty) && sample.unsent < tuning_.slack &&
                     spare > std::min(allowed_queue, kLongestUnsent * tuning_.slack) / 2;
  empty_for_ = empty ? empty_for_ + trips : 0;
  if (spare > Duration::zero() && !sample.saturated) return;

  const double trip = to_seconds(std::max<Duration>(sample.trip, 1us));
  const double factor = 1 + to_seconds(spare) / trip;
  // It learns of a queue one trip too late, so on a long path doubling would overflow it.
  const double fastest = std::min(2 * to_seconds(allowed_queue) / trip, 1.0);
  const double growth = doubling() ? fastest : kGain * (std::clamp(factor, 0.0, 3.0) - 1);
  resize(Bytes{static_cast<uint64_t>(size_ * (1 + growth * trips))});
}

double priority_of(Rate rate, Rate share) {
  constexpr double kHighest = 1.5;
  // Steep enough to outweigh the differences between hosts' estimates of the idle round trip.
  constexpr double kExponent = 1.5;
  return rate.known() && share.known()
             ? std::clamp(std::pow(share.bytes_per_s / rate.bytes_per_s, kExponent), kLowestPriority, kHighest)
             : 1;
}

// It also suits the hardware: packets take longer on slow links, and fast switches have shorter queues.
double fairness_factor(Rate rate) {
  constexpr Rate kNeutral{40e6};
  constexpr double kExponent = 0.1;
  return rate.known() ? std::clamp(std::pow(kNeutral.bytes_per_s / rate.bytes_per_s, kExponent), 0.6, 1.6) : 1;
}

}  // namespace baton::transport
