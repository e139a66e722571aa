// The chunks of one attempt that are not known to have landed, kept so that they can be sent again on a new link.
// Only their headers are kept. A page is read afresh, and a device's bytes stay in its window until they are taken.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "transport/peers.h"

namespace baton::transport {

// A channel delivers in order, so one count for each channel says exactly which chunks have landed. The counts run on
// from link to link, which makes it harmless for the answer to a Resume to be lost.
class UnconfirmedChunks {
 public:
  void on_sent(Channel channel, peer::Chunk chunk);
  // Returns the oldest chunk on that channel, which must have one.
  peer::Chunk on_landed(Channel channel);
  // Returns the chunks that turn out to have landed; all others are then lost. Nothing, and no change, if the
  // destination counts chunks that were never sent, or no longer counts some that it had confirmed.
  std::optional<std::vector<peer::Chunk>> on_resumed(const peer::Resumed& resumed);

  bool has_lost() const { return !lost_.empty(); }
  // For sending again, on any channel.
  peer::Chunk take_lost();

 private:
  struct ChannelState {
    uint64_t landed = 0;
    std::deque<peer::Chunk> in_flight;
  };

  std::vector<ChannelState> channels_;
  std::deque<peer::Chunk> lost_;
};

}  // namespace baton::transport
