// Sizes the window, spreads chunks over channels, and keeps count of those that have arrived.
#include "transport/scheduling/path.h"

#include <ranges>

#include "hypervisor/shape.h"

namespace baton::transport {
namespace {

constexpr size_t kPongsKept = 3;
constexpr uint64_t kChunksInAFirstWindow = 8;
// Under a cap, only a chunk's own crossing shows how fast a pause would go, so chunks must not be much smaller.
constexpr Duration kMostAheadOfACap = 250ms;

Bytes whole_pages(Bytes bytes) {
  return hypervisor::kPage * (bytes.count() / hypervisor::kPage.count());
}

}  // namespace

// On a long path it is longer, or a share could hardly grow.
Duration Path::short_queue() const {
  return kShortQueue * tuning_.slack + idle_trip() / 8;
}

Duration Path::planned_trip() const {
  const Duration usual = idle_trip() + short_queue();
  return std::min(std::max(usual, (usual + round_trip() - on_return_) / 2), least_trip() + longest_queue());
}

Bytes Path::window() const {
  Bytes planned = lower(service_.due, Rate{2 * present_rate_.bytes_per_s}).in(planned_trip());
  // What is due may rest on another path, a thousand times faster.
  if (!present_rate_.known()) planned = std::min(planned, tuning_.worthwhile_chunk * kChunksInAFirstWindow);
  const Bytes while_no_queue = present_rate_.in(idle_trip() + short_queue() * 3 / 4);
  // A queue on the way back delays the answers, and a smaller window would not shorten it.
  const Bytes unanswered = present_rate_.in(std::min(on_return_, round_trip() - idle_trip()));
  // What has arrived behind a lost packet is in no queue either, but cannot be confirmed yet.
  const Bytes behind_a_loss = present_rate_.in(service_.awaits_repairs ? 2 * least_trip() : Duration{});
  return std::max({planned, while_no_queue, least_chunk() + service_.extra}) + unanswered + behind_a_loss;
}

// Smaller chunks cost more for each byte. But on a slow path, even one whole packet is too long a queue.
Bytes Path::least_chunk() const {
  if (!meter_.settled()) return tuning_.worthwhile_chunk;
  const Bytes in_the_queue = meter_.best().in(short_queue()) * 2 / 3;
  const Bytes cheap = std::max(tuning_.worthwhile_chunk, service_.whole_packets ? tuning_.whole_packet : Bytes{});
  return std::clamp(in_the_queue, tuning_.smallest_chunk, cheap);
}

bool Path::suits_one_chunk() const {
  return service_.whole_packets && service_.channels == 1 && meter_.settled() && window() <= tuning_.whole_packet * 2;
}

std::optional<Path::Room> Path::room(Time now, bool paused) const {
  // One chunk crosses while the answer to the last comes back; and a chunk is a burst, which must fit the short queue.
  const Bytes window = this->window();
  const Bytes burst = Rate::of(window, planned_trip()).in(short_queue() * 2 / 3);
  Bytes wanted = std::max(std::min(window / (2 * service_.channels), burst), least_chunk());
  // Each chunk wakes both hosts, which costs more than its bytes do. Neither reason holds for one sender among many.
  if (service_.others_fill_gaps && !paused && suits_one_chunk()) wanted = std::max(wanted, window);
  if (service_.cap.known())
    wanted = std::min(wanted, std::max(service_.cap.in(kMostAheadOfACap), tuning_.smallest_chunk));
  // A pause lasts until its busiest thread has finished.
  if (paused && service_.only_workers)
    wanted = std::min(wanted, std::max(service_.pause_size / (4 * service_.channels), tuning_.worthwhile_chunk * 4));
  const Bytes chunk = std::min(whole_pages(wanted), tuning_.largest_chunk);
  // It rounds to the nearest chunk; but up for the smallest, or a window of one chunk could never grow.
  if (!paused && in_flight_ + chunk / (chunk > tuning_.smallest_chunk ? 2 : 8) > window) return std::nullopt;
  return Room{best_channel(now, paused).value_or(1), chunk};
}

Duration Path::time_in_hand() const {
  const Duration in_flight = Rate::of(window(), planned_trip()).time_for(in_flight_);
  return std::max(in_flight + short_queue() / 2 - planned_trip(), Duration::zero());
}

// Slow start would take several round trips over a pause's state. It is better gone through while the guest runs.
Bytes Path::warm_up_for(Time now, Bytes pause) const {
  constexpr Bytes kFirstFlight = 14_KiB;
  const Bytes bytes = std::min({pause, window() * 2, tuning_.largest_chunk});
  const bool is_warm = !is_cold(now) && (!in_flight_.none() || delivered_ - delivered_when_cold_ >= bytes);
  return is_warm || bytes <= kFirstFlight * 2 || least_trip() < tuning_.slack ? Bytes{} : bytes;
}

// The one with the least in flight, which makes a faster channel carry more. A spare only if all others have stalled.
std::optional<Channel> Path::best_channel(Time now, bool paused) const {
  std::optional<Channel> best;
  const Channel first = service_.only_workers ? 2 : 1;
  for (Channel channel = first; channel <= channels() && (channel <= service_.channels || !best); ++channel) {
    const ChannelState& state = channels_[channel - 1];
    if ((channel > 1 && state.received == 0) || stalled(now, state)) continue;
    // A pause has no time for the slow start of a channel that has hardly been used.
    if (paused && best && state.delivered < window() / (service_.only_workers ? service_.channels : 1)) continue;
    if (!best || state.in_flight < channels_[*best - 1].in_flight) best = channel;
  }
  return best;
}

// It has been silent for longer than TCP takes to repair a loss, unless that is left to the retransmission timeout.
bool Path::stalled(Time now, const ChannelState& channel) const {
  if (channel.chunks.empty()) return false;
  const Chunk& oldest = channel.chunks.front();
  const Duration transfer = rate().known() ? std::min(rate().time_for(oldest.bytes), short_queue()) : short_queue();
  return now - std::max(channel.received_at, oldest.sent_at) > transfer + 2 * round_trip() + short_queue();
}

// An idle channel takes one at a time, since a larger burst is likely to meet the fate of the first.
std::optional<Path::Repeat> Path::take_stalled(Time now, uint64_t entry) {
  const auto idle =
      std::ranges::find_if(channels_, [](const auto& each) { return each.received > 0 && each.chunks.empty(); });
  if (idle == channels_.end()) return std::nullopt;
  for (ChannelState& channel : channels_) {
    if (!stalled(now, channel)) continue;
    const auto chunk =
        std::ranges::find_if(channel.chunks, [&](const Chunk& each) { return each.repeat && each.entry == entry; });
    if (chunk == channel.chunks.end()) continue;
    return Repeat{static_cast<Channel>(idle - channels_.begin() + 1), *std::exchange(chunk->repeat, std::nullopt)};
  }
  return std::nullopt;
}

void Path::on_sent(Channel channel, Chunk chunk) {
  if (channels_.size() < channel) channels_.resize(channel);
  if (is_cold(chunk.sent_at)) delivered_when_cold_ = delivered_;
  in_flight_ += chunk.bytes;
  channels_[channel - 1].in_flight += chunk.bytes;
  chunk.saturated = in_flight_ >= window() / 3;
  // A burst is as full as its last chunk makes it.
  for (ChannelState& each : channels_) {
    for (Chunk& earlier : each.chunks | std::views::reverse) {
      if (earlier.sent_at != chunk.sent_at || earlier.saturated) break;
      earlier.saturated = chunk.saturated;
    }
  }
  chunk.delivered_before = delivered_;
  channels_[channel - 1].chunks.push_back(std::move(chunk));
}

uint64_t Path::chunks_sent() const {
  uint64_t chunks = 0;
  for (const ChannelState& channel : channels_) chunks += channel.received + channel.chunks.size();
  return chunks;
}

std::optional<std::vector<Path::Chunk>> Path::on_received(Time now, const peer::Received& received) {
  if (received.channel() == 0 || received.channel() > channels_.size()) return std::nullopt;
  ChannelState& channel = channels_[received.channel() - 1];
  if (received.chunks() > channel.received + channel.chunks.size()) return std::nullopt;
  // A channel's first chunk also waited for its handshake.
  const bool timed = channel.received > 0;
  std::vector<Chunk> chunks;
  Bytes landed;
  for (; channel.received < received.chunks(); ++channel.received) {
    const Chunk& chunk = chunks.emplace_back(std::move(channel.chunks.front()));
    channel.chunks.pop_front();
    channel.received_at = received_at_ = now;
    landed += chunk.bytes;
    if (!chunk.reserved) meter_.on_delivered(now, chunk.sent_at, chunk.bytes, chunk.saturated);
  }
  delivered_ += landed;
  channel.delivered += landed;
  if (timed && !chunks.empty() && chunks.back().saturated) {
    // A stalled channel's chunks are confirmed in a burst, which proves no high rate.
    const Rate rate = lower(Rate::of(delivered_ - chunks.back().delivered_before, now - chunks.back().sent_at),
                            Rate{2 * present_rate_.bytes_per_s});
    const double weight = present_rate_.known() ? landed.real() / in_flight_.real() / 2 : 1;
    present_rate_.bytes_per_s += weight * (rate.bytes_per_s - present_rate_.bytes_per_s);
  }
  channel.in_flight -= landed;
  in_flight_ -= landed;
  return chunks;
}

// A round trip that stays longer than migrations can make it is of a longer route, or of other traffic's queue, and
// counts as idle. That may be a mistake, which a path's own queue would then keep alive. So it fades; and until it has,
// it is renewed only by a round trip that is no longer than the one that raised it.
void Path::on_pong(Duration trip, Duration on_return) {
  constexpr double kBeyondMigrations = 2.5;
  constexpr double kKeptAtEachPong = 0.9;
  pongs_.push_front(trip);
  if (pongs_.size() > kPongsKept) pongs_.pop_back();
  on_return_ += (std::min(on_return, longest_queue()) - on_return_) / 2;
  least_trip_ = std::min(least_trip_, trip);
  const Duration lately = std::min(std::ranges::min(pongs_), least_trip_ + longest_queue());
  idle_trip_ = std::clamp(scaled(idle_trip_, kKeptAtEachPong), least_trip_, lately);
  const bool falling = trip < scaled(pongs_.back(), kKeptAtEachPong);
  const bool may_rise = idle_trip_ < least_trip_ + short_queue() || scaled(lately, kKeptAtEachPong) <= raised_to_;
  if (may_rise && !falling && lately - on_return_ > scaled(idle_trip_ + short_queue(), kBeyondMigrations))
    idle_trip_ = raised_to_ = lately;
}

// The median, since one lost packet says little about the next.
Duration Path::round_trip() const {
  if (pongs_.size() < kPongsKept) return pongs_.empty() ? Duration{} : std::ranges::min(pongs_);
  return std::clamp(pongs_[0], std::min(pongs_[1], pongs_[2]), std::max(pongs_[1], pongs_[2]));
}

Time Path::unanswered_since() const {
  Time oldest = kNever;
  for (const ChannelState& channel : channels_) {
    const bool is_open = channel.received > 0 || &channel == &channels_.front();
    if (is_open && !channel.chunks.empty()) oldest = std::min(oldest, channel.chunks.front().sent_at);
  }
  return std::max(oldest, received_at_);
}

bool Path::lagging(Time now) const {
  const Duration overdue = 4 * (round_trip() + short_queue());
  return std::ranges::any_of(channels_, [&](const ChannelState& channel) {
    return !channel.chunks.empty() && now - channel.chunks.front().sent_at > overdue;
  });
}

}  // namespace baton::transport
