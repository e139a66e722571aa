// What a source has in flight to one destination: its chunks, the channels that carry them, and their round trips.
// window.h decides how much that may be.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "transport/scheduling/rate_meter.h"
#include "transport/scheduling/return_queue.h"
#include "transport/scheduling/window.h"

namespace baton::transport {

class Path {
 public:
  // How the scheduler wants the path served just now.
  struct Service {
    // See priority_of.
    double priority = 1;
    // A guess at its rate, for when it has been idle or has become urgent.
    Rate expected;
    // See Tuning::one_thread.
    bool busy_host = false;
    // Another host has reserved the bandwidth, so rule 3 does not apply.
    bool gives_way = false;
    // The host is short of processors, so it sends fewer and larger chunks, and opens no more channels.
    bool short_of_cpu = false;
  };

  struct Chunk {
    // The scheduler's serial number for its attempt.
    uint64_t entry = 0;
    bool padding = false;
    // It was sent under a bandwidth reservation, so its speed is not the path's usual one.
    bool reserved = false;
    Bytes bytes;
    Time sent_at{};
    // Set by on_sent: see Window::Sample; and how much of the path's state had arrived by then.
    bool saturated = false;
    Bytes delivered_before;
  };

  // Where the next chunk should go, and how large it may be.
  struct Room {
    Channel channel = 0;
    Bytes bytes;
  };

  explicit Path(const Tuning& tuning) : tuning_(tuning), window_(tuning), channels_(1), meter_(50 * tuning.slack) {}

  // A new link's first pings may meet other migrations' queues. If they fit what `other` has found, it starts from
  // that.
  void start_from(const Path& other, Duration first_trip);
  void serve(Time now, const Service& service);
  // At once, unless it is urgent. It may speed up again afterwards.
  void slow_to(Rate rate);
  // A channel that should be opened now, with a little padding. State goes on it only once that has arrived.
  std::optional<Channel> channel_to_open() const;
  std::optional<Room> room(Time now) const;
  // A window that is smaller than any chunk is kept by waiting between chunks.
  Time paced_until() const { return urgent() ? Time{} : paced_until_; }
  // Such a chunk's trip may be mostly its own length, so a ping should go just ahead of it.
  bool wants_ping_ahead() const { return window_.size() < tuning_.smallest_chunk; }
  void on_sent(Channel channel, Chunk chunk);
  uint64_t chunks_sent() const;
  // Returns the chunks that this covers. Nothing if it counts more than were sent, which is a protocol error.
  std::optional<std::vector<Chunk>> on_received(Time now, const peer::Received& received,
                                                std::optional<TcpInfo> tcp = {});
  void on_pong(Time now, Time pinged_at, bool probe);

  // It is still speeding up, so what it carries says nothing yet.
  bool starting() const { return window_.doubling() && delivered_ < tuning_.largest_chunk * 16; }
  Bytes in_flight() const { return in_flight_; }
  // Its oldest chunk is long overdue, so nothing else should wait for it.
  bool lagging(Time now) const;
  // While it was busy; and in the last few round trips.
  Rate rate() const { return meter_.rate(); }
  Rate best_rate() const { return meter_.best_sustained(); }
  Rate present_rate() const { return present_rate_; }
  bool rate_is_settled() const { return meter_.settled(); }
  const IdleRoundTrip& idle() const { return idle_; }
  // With the queues that it usually has.
  Duration round_trip() const;
  // Other traffic keeps a queue on it. Until probes can tell, any queue that pings meet may be such a one.
  bool may_be_shared() const;
  // Of the last ping; or of a chunk that has arrived since, if other traffic keeps a queue on the path.
  Duration latest_trip() const { return latest_trip_; }
  // The migrations' queue that its chunks have lately been meeting.
  Duration queueing() const { return queueing_; }
  // How long before a probe it must stop sending.
  Duration time_to_drain() const;

 private:
  struct ChannelState {
    std::deque<Chunk> chunks;
    Bytes in_flight;
    uint64_t received = 0;
    // What the kernel would send on it in the next round trip. 0 if that is not known.
    Bytes congestion_window;
  };

  bool urgent() const { return service_.priority >= kUrgentPriority; }
  Duration allowed_queue() const;
  Duration usual_trip() const;
  Channel channels_wanted() const;
  Window::Sample measure(Time now, const peer::Received& received, Duration trip, const std::optional<TcpInfo>& tcp);
  void watch_kernel(const Window::Sample& sample, const TcpInfo& tcp);

  const Tuning& tuning_;
  IdleRoundTrip idle_;
  Window window_;
  Service service_;
  std::vector<ChannelState> channels_;
  Bytes in_flight_;
  Time last_busy_{};
  // Of the chunk that arrived last.
  Time last_sent_at_{};
  Time last_landed_at_{};
  Time paced_until_{};

  // How many channels it takes for the kernel to fill the window, and for how many round trips they have not.
  Channel channels_for_kernel_ = 1;
  double kernel_short_for_ = 0;

  Bytes delivered_;
  Rate present_rate_;
  RateMeter meter_;
  ReturnQueue return_queue_;
  // Of the last chunk; and smoothed.
  Duration last_trip_ = Duration::max();
  Duration trip_{};
  Duration queueing_{};
  // Since the last probe.
  std::optional<Duration> tcp_round_trip_;
  Duration latest_trip_{};
  // The last three, newest first.
  std::vector<Duration> pongs_;
};

}  // namespace baton::transport
