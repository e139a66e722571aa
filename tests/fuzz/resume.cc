// Breaks a transfer's links at arbitrary moments. A device's stream must still land whole and exactly once, and
// whatever counts a destination makes up must be refused or leave every chunk accounted for.
#include <deque>
#include <span>

#include "base/check.h"
#include "migration/protocol/arrivals.h"
#include "transport/scheduling/unconfirmed_chunks.h"

namespace baton::transport {
namespace {

constexpr Channel kChannels = 4;
// With chunks of one byte, the stream stays inside the smallest window and the limit on chunks that pass others.
constexpr size_t kMostSteps = 4096;

v1::VmSpec one_device() {
  v1::VmSpec spec;
  spec.add_devices()->set_count(1);
  return spec;
}

class Transfer {
 public:
  void step(uint8_t input) {
    const Channel channel = 1 + input % kChannels;
    const unsigned kind = input / kChannels % 8;
    if (kind < 3) send(channel);
    if (kind == 3 || kind == 4) land(channel);
    if (kind == 5) confirm(channel);
    if (kind == 6) resume();
    if (kind == 7) lie(channel, input / (kChannels * 8));
  }

  void finish() {
    resume();
    while (source_.has_lost()) {
      send(1);
      land(1);
      confirm(1);
    }
    peer::Finish finish;
    finish.add_stream_ends(length_);
    BATON_CHECK(destination_.complete(finish) && confirmed_ == length_);
  }

 private:
  struct Wire {
    std::deque<peer::Chunk> chunks;
    size_t reports = 0;
  };

  void send(Channel channel) {
    peer::Chunk chunk;
    if (source_.has_lost()) {
      chunk = source_.take_lost();
    } else {
      chunk.set_device(0);
      chunk.set_offset(length_++);
      chunk.set_bytes(1);
    }
    source_.on_sent(channel, chunk);
    link_[channel].chunks.push_back(chunk);
  }

  void land(Channel channel) {
    Wire& wire = link_[channel];
    if (wire.chunks.empty()) return;
    BATON_CHECK(destination_.on_chunk(wire.chunks.front(), channel));
    wire.chunks.pop_front();
    ++wire.reports;
  }

  void confirm(Channel channel) {
    if (link_[channel].reports == 0) return;
    --link_[channel].reports;
    confirmed_ += source_.on_landed(channel).bytes();
  }

  peer::Resumed true_counts() const {
    peer::Resumed resumed;
    resumed.mutable_chunks()->Assign(destination_.by_channel().begin(), destination_.by_channel().end());
    return resumed;
  }

  void resume() {
    link_.clear();
    const auto landed = source_.on_resumed(true_counts());
    BATON_CHECK(landed.has_value());
    confirmed_ += landed->size();
  }

  void lie(Channel channel, int by) const {
    peer::Resumed resumed = true_counts();
    resumed.mutable_chunks()->Resize(kChannels, 0);
    resumed.mutable_chunks()->at(static_cast<int>(channel) - 1) += static_cast<uint64_t>(by - 4);
    UnconfirmedChunks deceived = source_;
    const auto landed = deceived.on_resumed(resumed);
    if (!landed) return;
    uint64_t accounted = confirmed_ + landed->size();
    while (deceived.has_lost()) accounted += deceived.take_lost().bytes();
    BATON_CHECK(accounted == length_);
  }

  UnconfirmedChunks source_;
  migration::Arrivals destination_{one_device(), 1_MiB, 1ms};
  std::map<Channel, Wire> link_;
  uint64_t length_ = 0;
  uint64_t confirmed_ = 0;
};

}  // namespace
}  // namespace baton::transport

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  baton::transport::Transfer transfer;
  for (const uint8_t input : std::span{data, std::min(size, baton::transport::kMostSteps)}) transfer.step(input);
  transfer.finish();
  return 0;
}
