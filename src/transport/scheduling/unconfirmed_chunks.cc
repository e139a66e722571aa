// Keeps chunks in the order that each channel was given them.
#include "transport/scheduling/unconfirmed_chunks.h"

#include "base/check.h"

namespace baton::transport {
namespace {

peer::Chunk take_oldest(std::deque<peer::Chunk>& chunks) {
  BATON_CHECK(!chunks.empty());
  peer::Chunk chunk = std::move(chunks.front());
  chunks.pop_front();
  return chunk;
}

}  // namespace

void UnconfirmedChunks::on_sent(Channel channel, peer::Chunk chunk) {
  if (channels_.size() < channel) channels_.resize(channel);
  channels_[channel - 1].in_flight.push_back(std::move(chunk));
}

peer::Chunk UnconfirmedChunks::on_landed(Channel channel) {
  ChannelState& state = channels_.at(channel - 1);
  ++state.landed;
  return take_oldest(state.in_flight);
}

std::optional<std::vector<peer::Chunk>> UnconfirmedChunks::on_resumed(const peer::Resumed& resumed) {
  std::vector<uint64_t> counts(resumed.chunks().begin(), resumed.chunks().end());
  if (counts.size() > channels_.size()) return std::nullopt;
  counts.resize(channels_.size());
  const auto is_possible = [](const ChannelState& channel, uint64_t count) {
    return count >= channel.landed && count - channel.landed <= channel.in_flight.size();
  };
  if (!std::ranges::equal(channels_, counts, is_possible)) return std::nullopt;

  std::vector<peer::Chunk> landed;
  for (Channel channel = 1; channel <= channels_.size(); ++channel) {
    ChannelState& state = channels_[channel - 1];
    while (state.landed < counts[channel - 1]) landed.push_back(on_landed(channel));
    while (!state.in_flight.empty()) lost_.push_back(take_oldest(state.in_flight));
  }
  return landed;
}

peer::Chunk UnconfirmedChunks::take_lost() {
  return take_oldest(lost_);
}

}  // namespace baton::transport
