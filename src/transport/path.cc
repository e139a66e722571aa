// The window's arithmetic. journal/sharing-a-link.md has the measurements behind it.
#include "transport/path.h"

#include <ranges>

#include "hypervisor/shape.h"

namespace baton::transport {
namespace {

// A link that is dialled while queues stand would take them for distance, add its own share on top, and teach the
// next link a longer delay still. Within a site the distance is known to be less than this.
constexpr Duration kAcrossASite = 500us;
// But a delay that is longer than any ordinary queue, and never varies, is distance whatever the hosts' sites say.
constexpr Duration kAcrossARegion = 30ms;
constexpr uint32_t kSteadyPongs = 6;
// Bounds what a link holds in buffers: enough for 25 Gbit/s over 20 ms.
constexpr uint64_t kMaxChunksInWindow = 96;
// In round trips. So many sources can share a queue that holds one chunk.
constexpr double kMostRests = 16;
// In slacks. Beyond this the hosts themselves are the bottleneck, and more in flight would only delay a pause.
constexpr int kLongestOtherWait = 12;
// In slacks. A queue that stands this long while the path sends next to nothing is somebody else's.
constexpr int kLongestYielding = 4000;

Bytes whole_pages(double bytes) {
  return hypervisor::kPage * static_cast<uint64_t>(std::llround(bytes / hypervisor::kPage.real()));
}

}  // namespace

Path::Path(const Tuning& tuning, bool same_site)
    : tuning_(tuning), same_site_(same_site), lanes_(1), meter_(50 * tuning.slack) {}

Duration Path::base() const {
  if (shortest_trip_ == Duration::max()) return {};
  if (!same_site_) return shortest_trip_;
  return std::min(shortest_trip_, steady_pongs_ >= kSteadyPongs ? kAcrossARegion : kAcrossASite);
}

void Path::set_share(Time now, const Share& share, Rate expected) {
  // What was learned of the path before an idle spell, or with the right of way, may no longer hold.
  const bool was_idle = in_flight_.none() && now - last_busy_ > 10 * (base() + tuning_.slack);
  if (was_idle || (share_.right_of_way && !share.right_of_way)) {
    const Rate rate = meter_.rate().known() ? std::min(expected, meter_.rate()) : expected;
    window_ = (std::min(rate.in(base() + tuning_.slack), tuning_.queued * 4) + share.bytes).real();
    last_trip_ = Duration::max();
    last_busy_ = now;
  }
  if (share.urgent && !share_.urgent) window_ = std::max(window_, share.bytes.real());
  if (share.right_of_way) had_way_at_ = now;
  share_ = share;
}

Channel Path::channels() const {
  return std::clamp(static_cast<Channel>(window_ / tuning_.window_per_channel.real()), Channel{1},
                    std::clamp(tuning_.channels, Channel{1}, kMaxChannels));
}

Bytes Path::chunk_size() const {
  // On a long path most of the window is distance. A chunk must still pass the bottleneck within the slack.
  const double near = to_seconds(tuning_.slack) /
                      to_seconds(base() + foreign_queue_ + (share_.right_of_way ? share_.ceiling : tuning_.slack));
  double wanted = window_ * near / (2 * std::max(channels() * near, 1.0));
  if (share_.in_company) {
    wanted = std::max(wanted, std::min(window_ * std::min(1.25 * near, 1.0), tuning_.worthwhile_burst.real()));
  }
  return std::clamp(whole_pages(wanted), tuning_.smallest_chunk, tuning_.largest_chunk);
}

Bytes Path::room(Time now) const {
  if (now < rests_until()) return {};
  const double free = window_ - in_flight_.real();
  const double least = share_.urgent || in_flight_.none() ? 0 : 0.6 * chunk_size().real();
  return free > least ? std::max(whole_pages(free), tuning_.smallest_chunk) : Bytes{};
}

bool Path::take_probe(Time now) {
  const bool due = now - probed_at_ >= 100 * tuning_.slack && now >= rests_until();
  if (!due || !in_flight_.none() || window_ >= tuning_.smallest_chunk.real()) return false;
  probed_at_ = now;
  return true;
}

Channel Path::on_sent(Parcel parcel) {
  // Channel 1 shares a thread with the agent, which has better things to do once there are several others, or
  // once the host's paths together carry more than that thread can.
  const Channel count =
      std::min({channels() + (share_.busy_host ? 1 : 0), std::max(tuning_.channels, 1U), kMaxChannels});
  if (lanes_.size() < count) lanes_.resize(count);
  const auto first = lanes_.begin() + (count > 3 || (count > 1 && share_.busy_host) ? 1 : 0);
  const auto lane = std::ranges::min_element(first, lanes_.begin() + count, {}, &Lane::in_flight);
  in_flight_ += parcel.bytes;
  lane->in_flight += parcel.bytes;
  parcel.saturated = in_flight_.real() >= window_ / 2;
  // A burst is as full as its last chunk makes it.
  for (Parcel& earlier : lane->parcels | std::views::reverse) {
    if (earlier.sent_at != parcel.sent_at || earlier.saturated) break;
    earlier.saturated = parcel.saturated;
  }
  parcel.right_of_way = share_.right_of_way;
  last_busy_ = parcel.sent_at;
  lane->parcels.push_back(parcel);
  return static_cast<Channel>(lane - lanes_.begin()) + 1;
}

std::optional<std::vector<Path::Parcel>> Path::on_received(Time now, const peer::Received& received,
                                                           std::optional<Wire> wire) {
  if (received.channel() == 0 || received.channel() > lanes_.size()) return std::nullopt;
  Lane& lane = lanes_[received.channel() - 1];
  if (received.chunks() > lane.received + lane.parcels.size()) return std::nullopt;
  // A channel's first chunks also waited for its handshake.
  const bool timed = received.channel() == 1 || lane.received > 1;
  std::vector<Parcel> parcels;
  Bytes landed;
  for (; lane.received < received.chunks(); ++lane.received) {
    const Parcel& parcel = parcels.emplace_back(lane.parcels.front());
    lane.parcels.pop_front();
    landed += parcel.bytes;
    if (!parcel.right_of_way) meter_.on_delivered(now, parcel.sent_at, parcel.bytes, parcel.saturated);
  }
  lane.in_flight -= landed;
  in_flight_ -= landed;
  if (timed && !parcels.empty()) {
    lane.trip = now - parcels.back().sent_at;
    const Duration on_return = received.has_stamp() ? return_queue_.on_answer(now, received.stamp()) : Duration{};
    const Delay delay = measure_delay(quickest_trip(now, lane), on_return, wire, landed);
    adjust_window(landed, parcels.back().saturated, delay);
    watch_for_foreign_queue(now);
    // On a very slow link the delay is the chunk's own, and resting would only leave the link idle.
    const bool in_crowd = probe_trip_ - base() > (lane.trip - base()) / 3;
    const double rests = in_crowd ? std::max(tuning_.smallest_chunk.real() / window_ - 1, 0.0) : 0;
    rests_until_ = now + scaled(std::min(lane.trip, share_.ceiling), rests);
  }
  last_busy_ = std::max(now, rests_until_);
  return parcels;
}

// A queue in the network delays every channel, and a thread that is busy or descheduled delays only its own.
Duration Path::quickest_trip(Time now, const Lane& latest) const {
  Duration quickest = latest.trip;
  for (const Lane& lane : lanes_) {
    if (!lane.parcels.empty()) quickest = std::min(quickest, std::max(lane.trip, now - lane.parcels.front().sent_at));
  }
  return quickest;
}

Path::Delay Path::measure_delay(Duration trip, Duration on_return, std::optional<Wire> wire, Bytes landed) {
  shortest_trip_ = std::min(shortest_trip_, trip);
  // The part of the trip that is distance, or a queue on the way out.
  Duration outward = std::max(trip - on_return, base());
  if (wire) outward = std::min(outward, wire->round_trip + meter_.rate().time_for(wire->unsent));
  // A path that rests has few samples, so each counts for more.
  const int smoothing = landed.real() > window_ ? 2 : 8;
  queueing_ += (outward - base() - queueing_) / (queueing_ == Duration::zero() ? 1 : smoothing);

  // One late chunk is more likely a host that was slow to run than a queue.
  Delay delay{.whole = std::max<Duration>(std::min(trip, std::exchange(last_trip_, trip)), 1us),
              .unavoidable = base() + foreign_queue_};
  if (share_.right_of_way) return delay;
  // Waits for a core, and any queue on the way back.
  delay.unavoidable += std::clamp(delay.whole - outward, Duration::zero(), kLongestOtherWait * tuning_.slack);
  // A long path's delay varies with its length, and each lost packet adds a round trip to the chunks behind it.
  if (is_far()) delay.unavoidable += base() / 3;
  return delay;
}

void Path::adjust_window(Bytes landed, bool saturated, const Delay& delay) {
  // On worker threads the wait for a core cannot be told apart, so it is allowed for outright.
  const int allowance = channels() > 1 && !share_.right_of_way ? 2 : 1;
  const double headroom = to_seconds(delay.unavoidable + allowance * share_.ceiling) / to_seconds(delay.whole);
  const double at_ceiling = window_ * std::min(headroom < 1 && !share_.urgent ? headroom * headroom : headroom, 3.0);
  const double at_share =
      window_ * to_seconds(delay.unavoidable + allowance * tuning_.slack) / to_seconds(delay.whole) +
      share_.bytes.real();
  const double target = share_.right_of_way ? at_ceiling : std::min(at_ceiling, at_share);
  if (target > window_ && !saturated) return;
  // Half of the way in each round trip.
  window_ += (target - window_) * std::min(landed.real() / std::max(window_, 1.0), 1.0) / 2;
  window_ = std::clamp(window_, tuning_.smallest_chunk.real() / kMostRests,
                       (tuning_.largest_chunk * kMaxChunksInWindow).real());
}

// Traffic that does not yield to delay, or a path whose delay just varies, would starve this one for good.
void Path::watch_for_foreign_queue(Time now) {
  foreign_queue_ = std::clamp(queueing_, Duration::zero(), foreign_queue_);
  // Other hosts' ordinary traffic never keeps that much queued.
  const bool yielding = window_ < tuning_.smallest_chunk.real() && queueing_ > 2 * share_.ceiling;
  yielding_since_ = yielding ? std::min(yielding_since_, now) : kNever;
  if (yielding && now - yielding_since_ > kLongestYielding * tuning_.slack) foreign_queue_ = queueing_;
}

Duration Path::on_pong(Time now, Time pinged_at) {
  const Duration trip = now - pinged_at;
  shortest_trip_ = std::min(shortest_trip_, trip);
  if (pinged_at == probed_at_) probe_trip_ = trip;
  const bool steady = shortest_trip_ > 4 * tuning_.slack && trip < scaled(shortest_trip_, 1.04);
  if (steady_pongs_ < kSteadyPongs) steady_pongs_ = steady ? steady_pongs_ + 1 : 0;
  if (pinged_at > had_way_at_ + share_.ceiling || pongs_.empty()) {
    pongs_.insert(pongs_.begin(), trip);
    pongs_.resize(std::min<size_t>(pongs_.size(), 3));
  }
  return trip - base();
}

// The median, since one lost packet says little about the next.
Duration Path::round_trip() const {
  if (pongs_.empty()) return {};
  std::vector<Duration> sorted = pongs_;
  std::ranges::sort(sorted);
  return sorted[(sorted.size() - 1) / 2];
}

bool Path::lagging(Time now) const {
  const Duration overdue = 2 * base() + 40 * tuning_.slack;
  return std::ranges::any_of(
      lanes_, [&](const Lane& lane) { return !lane.parcels.empty() && now - lane.parcels.front().sent_at > overdue; });
}

}  // namespace baton::transport
