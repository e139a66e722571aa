// Spreads chunks over channels, and turns their acknowledgments into samples for the window.
#include "transport/scheduling/path.h"

#include <ranges>

#include "hypervisor/shape.h"

namespace baton::transport {
namespace {

// Another channel is opened once the kernel has held the window back for this many round trips.
constexpr double kTripsBeforeAnotherChannel = 2;
// A path whose idle round trip is longer than this starts with two channels.
constexpr int kSlacksInALongPath = 8;
// But no more than a few if losses keep congestion windows below this. More connections would only lose more.
constexpr size_t kFewChannels = 3;
constexpr Bytes kLeastCongestionWindow = 8_KiB;
// Migrations alone keep a queue shorter than this.
constexpr int kSlacksInALongQueue = 12;

Bytes whole_pages(Bytes bytes) {
  return hypervisor::kPage * (bytes.count() / hypervisor::kPage.count());
}

}  // namespace

void Path::start_from(const Path& other, Duration first_trip) {
  if (first_trip > 2 * other.usual_trip() || first_trip < other.idle_.shortest() / 2) return;
  idle_ = other.idle_;
  // One fewer, so that the number falls again when the need has passed.
  channels_for_kernel_ = std::max(other.channels_for_kernel_, Channel{2}) - 1;
}

Duration Path::allowed_queue() const {
  const double factor = urgent() ? std::max(fairness_factor(present_rate()), 1.0) : fairness_factor(present_rate());
  const Duration competing = service_.gives_way ? Duration{} : idle_.competing_queue(tuning_.slack);
  const Duration allowed =
      scaled(idle_.short_queue(tuning_.slack), service_.priority * factor) + scaled(competing, service_.priority);
  // A long idle round trip may be a queue that has yet to be seen to vary. A small window can safely assume so,
  // and must hold its own against an urgent path that assumes the same.
  const bool starving =
      window_.size() < tuning_.worthwhile_chunk && idle_.value() > 2 * kSlacksInALongQueue * tuning_.slack;
  return starving ? std::max(allowed, scaled(idle_.value(), kUrgentPriority)) : allowed;
}

Duration Path::usual_trip() const {
  return idle_.value() + idle_.short_queue(tuning_.slack) + idle_.competing_queue(tuning_.slack);
}

void Path::serve(Time now, const Service& service) {
  const bool was_urgent = urgent();
  service_ = service;
  const Duration trip = usual_trip();
  const bool was_idle = in_flight_.none() && now - last_busy_ > 10 * trip;
  if (service.expected.known() && (was_idle || (was_urgent && !urgent()))) {
    // What other paths carry could flood this one, and the losses would spoil its figures for long afterwards.
    constexpr Rate kSafeStart{10e6};
    const Rate shown = meter_.settled() ? meter_.rate() : std::max(kSafeStart, Rate{2 * meter_.rate().bytes_per_s});
    const Rate rate = std::min(service.expected, shown);
    window_.resize(std::max(rate.in(trip), tuning_.smallest_chunk));
    last_trip_ = Duration::max();
    present_rate_ = rate;
    last_busy_ = now;
  }
  if (urgent() && !was_urgent) {
    window_.resize(std::max({window_.size(), service.expected.in(trip), tuning_.smallest_chunk * 2}));
  }
  // Few paths are urgent at once, so they need not back off all the way from a long queue, whoever keeps it.
  if (const Duration deep = kSlacksInALongQueue * tuning_.slack; urgent() && trip_ > idle_.shortest() + deep) {
    window_.resize(std::max(window_.size(), std::min(service.expected.in(deep), tuning_.worthwhile_chunk)));
  }
  if (in_flight_.none()) trip_ = std::max(trip_, trip);
}

void Path::slow_to(Rate rate) {
  if (!urgent()) window_.resize(std::min(window_.size(), std::max(rate.in(usual_trip()), tuning_.smallest_chunk)));
}

// More of them spread the work of a fast link over more threads. Neighbouring channels have different congestion
// controls: a busy host needs both away from the agent's thread, and on a long path Cubic alone recovers too slowly.
Channel Path::channels_wanted() const {
  const Bytes on_a_short_path = present_rate_.in(4 * tuning_.slack);
  const auto for_threads = static_cast<Channel>(on_a_short_path.count() / tuning_.window_per_channel.count());
  const Channel least = service_.busy_host ? 3 : idle_.value() > kSlacksInALongPath * tuning_.slack ? 2 : 1;
  const Channel wanted = std::max({for_threads + (service_.busy_host ? 1 : 0), least, channels_for_kernel_});
  return std::clamp(std::min(wanted, tuning_.channels), Channel{1}, kMaxChannels);
}

std::optional<Channel> Path::channel_to_open() const {
  if (channels_.size() >= channels_wanted()) return std::nullopt;
  return static_cast<Channel>(channels_.size() + 1);
}

std::optional<Path::Room> Path::room(Time now) const {
  if (now < paced_until()) return std::nullopt;
  // Few large writes cost less than many small ones, so it waits until most of a chunk fits.
  const Bytes window = window_.size();
  const Bytes wanted = std::max(std::min(window / 2, tuning_.worthwhile_chunk), window / (2 * channels_.size() + 2));
  // But a chunk is a burst, which must fit the queue that is allowed.
  const bool may_burst = service_.short_of_cpu && !urgent();
  const Bytes burst =
      std::max(Rate::of(window, trip_).in(allowed_queue() * 2 / 3), may_burst ? tuning_.worthwhile_chunk : Bytes{});
  const Bytes chunk = std::clamp(std::min(wanted, burst), tuning_.smallest_chunk, tuning_.largest_chunk);
  const Bytes free = window - in_flight_;
  if (!in_flight_.none() && (free.none() || (!urgent() && free < chunk * 3 / 4))) return std::nullopt;

  // Channel 1 shares a thread with the agent, which has better things to do once the host is busy.
  const bool spare_first = service_.busy_host && channels_.size() > 2 && channels_[2].received > 0;
  const auto load = [&](size_t index) {
    const ChannelState& channel = channels_[index];
    const bool usable = index == 0 ? !spare_first : channel.received > 0;
    return usable
               ? (channel.in_flight + tuning_.smallest_chunk).real() / std::max(channel.congestion_window.real(), 1.0)
               : HUGE_VAL;
  };
  const size_t best = std::ranges::min(std::views::iota(size_t{0}, channels_.size()), {}, load);
  Bytes bytes = std::min(free, chunk + chunk / 4);
  const Bytes congestion_window = channels_[best].congestion_window;
  if (channels_.size() > 1 && !congestion_window.none()) bytes = std::min(bytes, congestion_window);
  return Room{static_cast<Channel>(best + 1),
              std::clamp(whole_pages(bytes), tuning_.smallest_chunk, tuning_.largest_chunk)};
}

void Path::on_sent(Channel channel, Chunk chunk) {
  if (channels_.size() < channel) channels_.resize(channel);
  in_flight_ += chunk.bytes;
  channels_[channel - 1].in_flight += chunk.bytes;
  chunk.saturated = in_flight_ >= window_.size() / 2;
  // A burst is as full as its last chunk makes it.
  for (ChannelState& each : channels_) {
    for (Chunk& earlier : each.chunks | std::views::reverse) {
      if (earlier.sent_at != chunk.sent_at || earlier.saturated) break;
      earlier.saturated = chunk.saturated;
    }
  }
  chunk.delivered_before = delivered_;
  last_busy_ = chunk.sent_at;
  channels_[channel - 1].chunks.push_back(chunk);
}

uint64_t Path::chunks_sent() const {
  uint64_t chunks = 0;
  for (const ChannelState& channel : channels_) chunks += channel.received + channel.chunks.size();
  return chunks;
}

std::optional<std::vector<Path::Chunk>> Path::on_received(Time now, const peer::Received& received,
                                                          std::optional<TcpInfo> tcp) {
  if (received.channel() == 0 || received.channel() > channels_.size()) return std::nullopt;
  ChannelState& channel = channels_[received.channel() - 1];
  if (received.chunks() > channel.received + channel.chunks.size()) return std::nullopt;
  // A channel's first chunk also waited for its handshake.
  const bool timed = channel.received > 0;
  std::vector<Chunk> chunks;
  Bytes landed;
  for (; channel.received < received.chunks(); ++channel.received) {
    const Chunk& chunk = chunks.emplace_back(channel.chunks.front());
    channel.chunks.pop_front();
    landed += chunk.bytes;
    last_sent_at_ = chunk.sent_at;
    last_landed_at_ = now;
    if (may_be_shared()) latest_trip_ = now - chunk.sent_at;
    if (!chunk.reserved) meter_.on_delivered(now, chunk.sent_at, chunk.bytes, chunk.saturated);
  }
  channel.in_flight -= landed;
  in_flight_ -= landed;
  delivered_ += landed;
  if (tcp) {
    channel.congestion_window = tcp->rate.in(std::max(tcp->round_trip, usual_trip()));
    // Where the queue is in this host, the kernel lets each connection have only a little in it, whatever its window.
    const Bytes taken = std::max(channel.in_flight + landed - tcp->unsent, tuning_.smallest_chunk);
    if (tcp->unsent > landed && !tcp->slow_start)
      channel.congestion_window = std::min(channel.congestion_window, taken * 2);
  }
  if (timed && !chunks.empty()) {
    Window::Sample sample = measure(now, received, now - chunks.back().sent_at, tcp);
    sample.bytes = landed;
    sample.saturated = chunks.back().saturated;
    const Chunk& last = chunks.back();
    const Rate rate = Rate::of(delivered_ - last.delivered_before, now - last.sent_at);
    const double weight = present_rate_.known() ? std::min(landed.real() / window_.size().real(), 1.0) / 2 : 1;
    const double paced = std::min(window_.size().real() / tuning_.smallest_chunk.real(), 1.0);
    present_rate_.bytes_per_s += weight * (paced * rate.bytes_per_s - present_rate_.bytes_per_s);
    if (tcp) watch_kernel(sample, *tcp);
    window_.on_sample(sample, allowed_queue());
    const double trips_to_wait = tuning_.smallest_chunk.real() / window_.size().real() - 1;
    paced_until_ =
        now + scaled(std::min(sample.trip, idle_.value() + 2 * allowed_queue()), std::max(trips_to_wait, 0.0));
  }
  last_busy_ = std::max(now, paced_until_);
  return chunks;
}

Window::Sample Path::measure(Time now, const peer::Received& received, Duration trip,
                             const std::optional<TcpInfo>& tcp) {
  // One late chunk is more likely a lost packet, or a host that was slow to run, than a queue.
  Window::Sample sample{.trip = std::min(trip, std::exchange(last_trip_, trip))};
  const Duration on_return = received.has_stamp() ? return_queue_.on_answer(now, received.stamp()) : Duration{};
  Duration in_network = std::max(sample.trip - on_return, idle_.shortest());
  if (tcp) in_network = std::min(in_network, tcp->round_trip);
  if (wants_ping_ahead() && !pongs_.empty()) sample.trip = in_network = std::min(in_network, pongs_.front());
  sample.queued = std::max(in_network - idle_.value(), Duration::zero());
  // A queue that other traffic keeps on the way back delays the answers, but a smaller window would not shorten it.
  const Duration queued_on_return = std::min(on_return, idle_.value() - idle_.shortest());
  const Duration elsewhere = std::max(sample.trip - in_network - queued_on_return, Duration::zero());
  if (tcp) {
    const Rate rate = present_rate_.known() ? std::min(tcp->rate, present_rate_) : tcp->rate;
    sample.unsent = std::min(rate.time_for(tcp->unsent), elsewhere);
  }
  sample.in_hosts = elsewhere - sample.unsent;
  constexpr int kSmoothing = 4;
  trip_ += (sample.trip - trip_) / kSmoothing;
  if (tcp) tcp_round_trip_ = tcp->round_trip;
  queueing_ += (sample.queued - queueing_) / kSmoothing;
  return sample;
}

// Each connection backs off by itself when it loses a packet, so more of them carry more.
void Path::watch_kernel(const Window::Sample& sample, const TcpInfo& tcp) {
  // Slow start will soon end the wait, unless the congestion window is not what causes it.
  constexpr double kFarAbove = 4;
  const bool all_open = channels_.size() >= channels_for_kernel_ && channels_.back().received > 0;
  const bool held_back = sample.unsent > 2 * tuning_.slack &&
                         (!tcp.slow_start || tcp.rate.bytes_per_s > kFarAbove * present_rate_.bytes_per_s) &&
                         sample.queued < allowed_queue() * 3 / 4;
  const bool worthwhile = all_open && !service_.short_of_cpu &&
                          (channels_.size() < kFewChannels || tcp.rate.in(tcp.round_trip) >= kLeastCongestionWindow);
  const double trips = std::min(sample.bytes.real() / window_.size().real(), 1.0);
  kernel_short_for_ = std::max(kernel_short_for_ + (held_back && worthwhile ? trips : -trips / 2), 0.0);
  if (kernel_short_for_ < kTripsBeforeAnotherChannel) return;
  kernel_short_for_ = 0;
  channels_for_kernel_ = std::min(static_cast<Channel>(channels_.size() + 1), tuning_.channels);
}

void Path::on_pong(Time now, Time pinged_at, bool probe) {
  const Duration trip = latest_trip_ = now - pinged_at;
  idle_.on_round_trip(trip);
  // The wait behind its own last chunk is not other traffic. If it counted, a queue too long to drain would last for
  // ever.
  const Duration behind_own = last_sent_at_ < pinged_at ? last_landed_at_ - idle_.shortest() - pinged_at : Duration{};
  // Any ping can show that a queue has gone.
  if (probe || trip < idle_.value() / 2) {
    // A ping that took longer than chunks did just before it was lost, or waited for a host.
    const std::optional<Duration> of_chunks = std::exchange(tcp_round_trip_, std::nullopt);
    const Duration idle = std::min(trip - std::max(behind_own, Duration::zero()), of_chunks.value_or(trip));
    // A new queue that has shrunk the window to less than a chunk needs no second probe to confirm it.
    if (wants_ping_ahead() && idle > idle_.value() + kSlacksInALongQueue * tuning_.slack) {
      idle_.on_probe(idle);
      window_.resize(tuning_.worthwhile_chunk);
    }
    idle_.on_probe(idle, of_chunks.has_value());
  }
  if ((probe || (urgent() && !in_flight_.none())) && !pongs_.empty()) return;
  pongs_.insert(pongs_.begin(), trip);
  pongs_.resize(std::min<size_t>(pongs_.size(), 3));
}

// The median, since one lost packet says little about the next.
Duration Path::round_trip() const {
  if (pongs_.empty()) return {};
  std::vector<Duration> sorted = pongs_;
  std::ranges::sort(sorted);
  return sorted[(sorted.size() - 1) / 2];
}

bool Path::may_be_shared() const {
  return (idle_.probed() ? idle_.variation() : round_trip() - idle_.shortest()) > idle_.short_queue(tuning_.slack);
}

// Alone, its own queue is all that must drain. Beside other traffic, one whole trip shows what share that has. A long
// queue gets longer still, so that traffic which is slower than the link, and never backs off, does not pass for TCP.
Duration Path::time_to_drain() const {
  const Duration own = std::max(trip_ - idle_.value(), Duration::zero());
  const Duration queue = std::max(own - present_rate_.time_for(tuning_.smallest_chunk), Duration::zero());
  const Duration beyond_short = std::max(queue - idle_.short_queue(tuning_.slack), Duration::zero());
  const Duration beyond_long = std::max(queue - kSlacksInALongQueue * tuning_.slack, Duration::zero());
  return std::min(own + 2 * (beyond_short + idle_.variation()) + tuning_.slack, std::max(trip_, own + tuning_.slack)) +
         2 * beyond_long;
}

bool Path::lagging(Time now) const {
  const Duration overdue = 4 * idle_.value() + 40 * tuning_.slack;
  return std::ranges::any_of(channels_, [&](const ChannelState& channel) {
    return !channel.chunks.empty() && now - channel.chunks.front().sent_at > overdue;
  });
}

}  // namespace baton::transport
