// The bytes of one attempt on their way out: what to read from which device, and what goes into the next chunk.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "baton/cluster.pb.h"
#include "hypervisor/hypervisor.h"
#include "migration/flow.h"
#include "transport/compression/compression_queue.h"
#include "transport/scheduling/losing_ground.h"
#include "transport/scheduling/unconfirmed_chunks.h"

namespace baton::transport {

class Outflow {
 public:
  // How much of an attempt's state the scheduler is willing to send just now.
  enum class Scope {
    // The first initial state of the devices that cannot regrow, and of one device in each group that can. That
    // one shows how long the group takes to load, and so how late the others' can be sent. If the group has much bulk
    // state, a window of that follows, and shows how fast it is loaded.
    kScouts,
    kInitial,
    // All that its devices have, and no memory.
    kDevices,
    kEverything,
  };

  Outflow(const v1::VmSpec& spec, Bytes largest_device_window, hypervisor::DirtyLog& memory);

  void on_demand(const migration::Demand& demand);
  void on_devices(const vm::Devices& devices);
  void on_loading(const peer::Loading& loading);
  // What `next_chunk` gave has gone on that channel; and the oldest chunk on that channel has arrived.
  void on_sent(Channel channel, const peer::Chunk& chunk) { unconfirmed_.on_sent(channel, chunk); }
  void on_landed(Channel channel) { count_as_landed(unconfirmed_.on_landed(channel)); }
  // The destination's device has taken it, so its place in the source's ring may hold other bytes by now.
  bool is_taken(const peer::Chunk& chunk) const {
    return chunk.has_device() && chunk.offset() < streams_[chunk.device()].taken;
  }
  // The chunks that were lost with the last link will go before all others. False on a protocol error.
  [[nodiscard]] bool on_resumed(const peer::Resumed& resumed);

  // Whether it has bytes to send, or could read some. A device that has no room at the destination has neither.
  bool has_work(Scope scope) const { return work_[static_cast<size_t>(scope)]; }
  // A read that has been out for `patience` stops counting as work, so that the link goes to other attempts.
  void watch_reads(Time now, Duration patience);
  // Asks devices for whatever fits their windows. False if there is nothing to ask.
  bool plan_read(Scope scope, vm::Read& read);
  // Until this is called, `compress_ahead` does nothing.
  void allow_compression() { may_compress_ = true; }
  // Takes chunks of the first copy before their turn, to be compressed. The size of a later copy would show
  // how well the guest's newest writes compress, and an onlooker may have caused them.
  void compress_ahead(Time now, const VmName& vm, Scope scope, Bytes most, Compressor& compressor);
  // Nothing if none is ready. A chunk that was taken ahead after `wait_if_after` is not, until it has been compressed.
  std::optional<CompressionQueue::Ready> next_chunk(Scope scope, Bytes most, Time wait_if_after = kNever);

  const migration::Demand& demand() const { return demand_; }
  // Until this is called, only the scouts of its devices are sent, whatever the scope.
  void release_devices();
  Bytes memory_left() const { return memory_.round_left() + ahead_.memory_bytes(); }
  // Whether any of its bulk state has gone, and roughly how much of the round has not.
  bool begun() const { return begun_; }
  Bytes round_left() const;
  // The most that any one device has yet to send.
  Bytes longest_stream_left() const { return longest_stream_left_; }
  Bytes sent() const { return sent_; }
  bool has_bytes_in_flight() const { return !in_flight_.none(); }
  // It has sent its initial state several times over without once catching up with it, or many times over in all.
  bool flooding() const { return flooding_; }
  // Call after `on_devices`. See losing_ground.h.
  void watch_regrowths(Time now);
  bool gains_nothing() const { return gains_nothing_; }
  // Fills in the fields that are about the attempt rather than its path.
  void describe(Time now, Duration tick, migration::Flow& flow);
  // Adds `device_loads`, for the time since the last call.
  void report_loads(Time now, cluster::HostHeartbeat::VmReport& report);

 private:
  // taken <= sent <= read <= taken + window. So a byte stays in the source's ring until the destination is done
  // with its own, and a slow device holds up only its own stream.
  struct Stream {
    Bytes window;
    Bytes first_initial;
    bool scout = false;
    // It has yet to read the bulk state that is to be timed; and where that ends.
    bool owes_sample = false;
    uint64_t sample_end = 0;
    uint64_t loaded = 0;
    uint64_t taken = 0;
    uint64_t landed = 0;
    uint64_t sent = 0;
    uint64_t read = 0;
    // What has been read up to here is initial state, or stands in front of some.
    uint64_t initial_end = 0;
    std::optional<uint64_t> first_batch_end;
    // Where one copy of all its state ends, by its first estimate.
    std::optional<uint64_t> first_copy_end;
    // This round reads it up to about here. Empty until the round's first read says how much is dirty.
    std::optional<uint64_t> round_end;
    Bytes unread;
    Bytes unread_initial;
    // As estimated when it last regrew. An earlier estimate may have been wild.
    Bytes latest_initial;
    bool in_round = false;
    bool initial_pending = false;
    bool ended = false;
    // The kind of read that is out, if any.
    std::optional<Scope> reading;
    // At the last report_loads. The second is `initial_end`, if bulk state was then waiting for the device.
    uint64_t taken_at_report = 0;
    std::optional<uint64_t> backed_up_at_report;

    bool sample_is_due() const { return owes_sample && first_batch_end && !initial_pending; }
    bool round_sent() const { return !in_round && sent >= round_end; }
  };

  void on_status(const vm::DeviceStatus& status);
  void count_as_landed(const peer::Chunk& chunk);
  Scope for_devices(Scope scope) const { return devices_held_ ? Scope::kScouts : std::min(scope, Scope::kDevices); }
  void refresh();
  void watch_for_flood();
  bool wants_read(const Stream& stream, Scope scope) const;
  uint64_t sendable_end(const Stream& stream, Scope scope) const;
  uint64_t sendable(const Stream& stream, Scope scope) const;
  CompressionQueue::Filter within(Scope scope) const;
  bool take_chunk(Scope scope, Bytes most, peer::Chunk& chunk);
  bool round_sent() const;
  bool first_copy_sent() const;
  void sample_writes(Time now, Duration every);

  hypervisor::DirtyLog& memory_;
  std::vector<Stream> streams_;
  // These count as sent for their streams, and as in flight for the next round of memory.
  CompressionQueue ahead_;
  bool may_compress_ = false;
  UnconfirmedChunks unconfirmed_;
  migration::Demand demand_;
  uint64_t round_ = 0;
  std::array<bool, 4> work_{};
  bool devices_held_ = true;
  bool begun_ = false;
  uint32_t reads_out_ = 0;
  // Since when reads have been out with none answered.
  std::optional<Time> unanswered_since_;
  bool read_is_overdue_ = false;
  size_t next_stream_ = 0;

  // Of all streams.
  Bytes unread_;
  Bytes longest_stream_left_;
  Bytes sent_;
  Bytes arrived_;
  Bytes saved_;
  Bytes in_flight_;
  Bytes initial_sent_;
  // What that was when it last had no initial state to send.
  Bytes initial_when_caught_up_;
  bool flooding_ = false;
  // Since the last `watch_regrowths`.
  bool regrew_ = false;
  LosingGround losing_ground_;
  bool gains_nothing_ = false;
  uint64_t memory_chunks_ = 0;
  uint64_t memory_in_flight_ = 0;
  Bytes dirtied_;
  Time dirtied_at_{};
  migration::Flow::Writes writes_;
  std::optional<Time> sampled_at_;
  std::optional<Time> loads_reported_at_;
};

}  // namespace baton::transport
