// How much a source keeps in flight to one destination.
//
// Nobody tells a host where its bottleneck is, or how wide. So each path keeps a set number of bytes, its share,
// queued there, wherever it is: the window settles at rate * (base delay + slack) + share, as FAST TCP's does.
// That keeps the bottleneck busy and its queue short, and paths that meet there get rates in proportion to
// their shares. Whatever the shares add up to, a path also backs off when the queue is longer than its ceiling.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "transport/rate_meter.h"
#include "transport/return_queue.h"
#include "transport/tuning.h"

namespace baton::transport {

class Path {
 public:
  struct Share {
    Bytes bytes;
    Duration ceiling{};
    // It need not grow into its share.
    bool urgent = false;
    // It keeps the queue at its ceiling, whatever that takes.
    bool right_of_way = false;
    // See Tuning::one_thread.
    bool busy_host = false;
    // Another path keeps the host's link busy while this one waits for an answer, so it may send all at once.
    bool in_company = false;
  };

  struct Parcel {
    // The scheduler's serial number for its attempt.
    uint64_t entry = 0;
    std::optional<uint32_t> device;
    bool padding = false;
    Bytes bytes;
    Time sent_at{};
    // These two are set by on_sent.
    bool saturated = false;
    bool right_of_way = false;
  };

  Path(const Tuning& tuning, bool same_site);

  // Called while it is being served. `expected` is a guess at its rate, for when it has been idle.
  void set_share(Time now, const Share& share, Rate expected);
  // What may be sent now: nothing until that is about a chunk, since few large writes cost less than many small.
  Bytes room(Time now) const;
  // A window that is smaller than any chunk is kept by resting between chunks.
  Time rests_until() const { return share_.urgent ? Time{} : rests_until_; }
  // True if a ping should go now, ahead of the next chunk, to learn whether resting would do any good.
  bool take_probe(Time now);
  Bytes in_flight() const { return in_flight_; }
  Bytes chunk_size() const;
  // Returns the channel to send it on.
  Channel on_sent(Parcel parcel);
  // Returns the parcels that this covers. Nothing if it counts more than were sent, which is a protocol error.
  std::optional<std::vector<Parcel>> on_received(Time now, const peer::Received& received,
                                                 std::optional<Wire> wire = {});
  // Returns the time that the ping spent in queues.
  Duration on_pong(Time now, Time pinged_at);

  // Its oldest chunk is long overdue, so nothing else should wait for it.
  bool lagging(Time now) const;
  Rate rate() const { return meter_.rate(); }
  // With the queues of ordinary traffic, and with none.
  Duration round_trip() const;
  Duration base() const;
  // Most of its round trip is distance.
  bool is_far() const { return base() > 5 * tuning_.slack; }
  Duration shortest_trip() const { return shortest_trip_; }
  // What its chunks have lately been meeting. Zero until one has arrived.
  Duration queueing() const { return queueing_; }

 private:
  struct Lane {
    std::deque<Parcel> parcels;
    Bytes in_flight;
    uint64_t received = 0;
    // Of the last chunk to arrive.
    Duration trip = Duration::max();
  };

  // A chunk's round trip, and the part of it that a smaller window would not shorten.
  struct Delay {
    Duration whole{};
    Duration unavoidable{};
  };

  Channel channels() const;
  Duration quickest_trip(Time now, const Lane& latest) const;
  void watch_for_foreign_queue(Time now);
  Delay measure_delay(Duration trip, Duration on_return, std::optional<Wire> wire, Bytes landed);
  void adjust_window(Bytes landed, bool saturated, const Delay& delay);

  const Tuning& tuning_;
  bool same_site_;
  std::vector<Lane> lanes_;
  Bytes in_flight_;
  Time last_busy_{};
  Time rests_until_{};
  Time probed_at_{};
  // Of the last ping that had none of this path's own bytes ahead of it.
  Duration probe_trip_ = Duration::max();
  double window_ = 0;
  Share share_;
  Time had_way_at_{};

  // Of ordinary traffic.
  RateMeter meter_;
  ReturnQueue return_queue_;
  Duration last_trip_ = Duration::max();
  Duration queueing_{};
  // The part of that which backing off did not remove. It counts as distance.
  Duration foreign_queue_{};
  Time yielding_since_ = kNever;
  Duration shortest_trip_ = Duration::max();
  uint32_t steady_pongs_ = 0;
  // The last three, newest first.
  std::vector<Duration> pongs_;
};

}  // namespace baton::transport
