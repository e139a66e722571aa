// What a source has in flight to one destination, and how much that may be.
//
// The kernel controls congestion. But it fills any queue, however deep, and it gives every connection the same share.
// So a window above it sets the length of the queue that migrations keep, and who gets how much of the bottleneck:
//
//   window = rate x trip
//
//   rate   What the path is due (see Scheduler::due), but at most twice what it is carrying.
//   trip   The idle round trip and a short queue. When the real round trip is longer, half of the excess as well.
//
// A FIFO queue serves each sender in proportion to what it has in flight. So if the rates that are due add up to the
// bottleneck's, each path gets its due, and the queue is the short one. If the queue is other traffic's, a path still
// gets half of its due. Nothing here backs off from a delay, so no delay can starve it. And while there is no queue,
// the window grows past what is due, so a share that is too small costs nothing unless somebody else wants the link.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "transport/scheduling/rate_meter.h"
#include "transport/tuning.h"

namespace baton::transport {

// The queue that migrations keep, in slacks. It covers the time that both hosts take to wake.
constexpr int kShortQueue = 6;

// The most that a link has carried is only a lower bound on its capacity.
constexpr Rate with_room_to_grow(Rate most) {
  return {1.25 * most.bytes_per_s};
}

class Path {
 public:
  struct Chunk {
    // The scheduler's serial number for its attempt.
    uint64_t entry = 0;
    bool padding = false;
    // It was sent under a bandwidth reservation, so its speed is not the path's usual one.
    bool reserved = false;
    Bytes bytes;
    Time sent_at{};
    // Of a stopped VM: what to send again if this channel stalls.
    std::optional<peer::Frame> repeat;
    // Set by on_sent: the window was well filled; and how much the path had delivered by then.
    bool saturated = false;
    Bytes delivered_before;
  };

  // How the scheduler wants the path served just now.
  struct Service {
    // Unknown until the host has measured something.
    Rate due;
    // An operator's, if there is one. It is charged after each chunk, so it limits their size.
    Rate cap;
    // How many channels carry state. Any others are spares.
    Channel channels = 1;
    // Added to the least window.
    Bytes extra;
    // Larger chunks save processor time, but take more than their share from tenants.
    bool whole_packets = false;
    // Channel 1 is a spare too. It shares the threads that do everything else for both agents.
    bool only_workers = false;
    // What a VM that is paused has to send.
    Bytes pause_size;
    // Packets are being lost, and each takes a long round trip to repair.
    bool awaits_repairs = false;
    // Other hosts keep the bottleneck busy, so it does not idle while this one waits for an answer.
    bool others_fill_gaps = false;
  };

  // Where the next chunk should go, and how large it may be.
  struct Room {
    Channel channel = 0;
    Bytes bytes;
  };
  struct Repeat {
    Channel channel = 0;
    peer::Frame frame;
  };

  explicit Path(const Tuning& tuning) : tuning_(tuning), channels_(1), meter_(100 * tuning.slack) {}

  void serve(const Service& service) { service_ = service; }
  bool uses_only_workers() const { return service_.only_workers; }
  Duration planned_trip() const;
  Bytes window() const;
  // Its window is so small that two chunks would cost much more than one.
  bool suits_one_chunk() const;
  // A paused VM does not wait for the window.
  std::optional<Room> room(Time now, bool paused) const;
  // For how long the link would stay busy without another chunk, and still have half of its short queue.
  Duration time_in_hand() const;
  // The padding to send just before a pause of that size, if any.
  Bytes warm_up_for(Time now, Bytes pause) const;
  // A channel is opened with a little padding. State goes on it only once that has arrived.
  Channel channels() const { return static_cast<Channel>(channels_.size()); }
  // A stopped VM's chunk whose channel has stalled, if an idle channel can take it.
  std::optional<Repeat> take_stalled(Time now, uint64_t entry);
  void on_sent(Channel channel, Chunk chunk);
  uint64_t chunks_sent() const;
  // Returns the chunks that this covers. Nothing if it counts more than were sent, which is a protocol error.
  std::optional<std::vector<Chunk>> on_received(Time now, const peer::Received& received);

  // A new link's first pings meet other migrations' queues, so it starts from the least that its rack has seen.
  void assume_least_trip(Duration trip) { least_trip_ = std::min(least_trip_, trip); }
  // `on_return` is how much of it was a queue on the way back.
  void on_pong(Duration trip, Duration on_return);

  Bytes in_flight() const { return in_flight_; }
  Bytes delivered() const { return delivered_; }
  // Since when it has had chunks in flight, and none has arrived. A channel that is being opened does not count.
  Time unanswered_since() const;
  // Its oldest chunk is long overdue, so nothing else should wait for it.
  bool lagging(Time now) const;
  // While it was busy, without a reservation.
  Rate rate() const { return meter_.rate(); }
  // Over about its last window.
  Rate present_rate() const { return present_rate_; }
  Rate best_rate() const { return meter_.best_sustained(); }
  bool rate_is_settled() const { return meter_.settled(); }

  // These are 0 until the first pong. The usual round trip, and the last; the least; and that without migrations.
  Duration round_trip() const;
  Duration latest_trip() const { return pongs_.empty() ? Duration{} : pongs_.front(); }
  Duration least_trip() const { return std::min(least_trip_, idle_trip_); }
  Duration idle_trip() const { return idle_trip_; }
  Duration return_queue() const { return on_return_; }
  // What migrations add to it.
  Duration short_queue() const;

 private:
  struct ChannelState {
    std::deque<Chunk> chunks;
    Bytes in_flight;
    Bytes delivered;
    uint64_t received = 0;
    Time received_at{};
  };

  // A ping that waits for longer has met a lost packet or a stopped host, and must not swell the window.
  Duration longest_queue() const { return 200 * tuning_.slack; }
  // It has been idle for long enough that TCP may have gone back to slow start.
  bool is_cold(Time now) const { return in_flight_.none() && now - received_at_ > 50 * tuning_.slack; }
  Bytes least_chunk() const;
  bool stalled(Time now, const ChannelState& channel) const;
  std::optional<Channel> best_channel(Time now, bool paused) const;

  const Tuning& tuning_;
  Service service_;
  std::vector<ChannelState> channels_;
  Bytes in_flight_;
  Bytes delivered_;
  Bytes delivered_when_cold_;
  Time received_at_{};
  // Over the last few round trips.
  Rate present_rate_;
  RateMeter meter_;

  // The last few, newest first.
  std::deque<Duration> pongs_;
  Duration on_return_{};
  Duration least_trip_ = Duration::max();
  Duration idle_trip_{};
  Duration raised_to_{};
};

}  // namespace baton::transport
