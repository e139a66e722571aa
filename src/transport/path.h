// How much a source keeps in flight to one destination.
//
// Nobody tells a host where its bottleneck is, or how wide. So each path keeps a set number of bytes, its share,
// queued there, wherever it is: the window settles at rate * (base delay + slack) + share, as FAST TCP's does.
// That keeps the bottleneck busy and its queue short, and paths that meet there get rates in proportion to
// their shares.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "transport/rate_meter.h"
#include "transport/tuning.h"

namespace baton::transport {

class Path {
 public:
  struct Parcel {
    // Which attempt's it is; 0 for padding.
    uint64_t flow = 0;
    std::optional<uint32_t> device;
    Bytes bytes;
    Time sent_at{};
    bool saturated = false;
  };

  Path(const Tuning& tuning, bool same_site);

  // Called while it is being served. `expected` is a guess at its rate, for when it has been idle.
  void set_share(Time now, Bytes share, Rate expected);
  bool has_room() const { return in_flight_.real() < window_; }
  Bytes in_flight() const { return in_flight_; }
  Bytes chunk_size() const;
  // Returns the channel to send it on.
  Channel on_sent(Parcel parcel);
  // Returns the parcels that this covers. Nothing if it counts more than were sent, which is a protocol error.
  std::optional<std::vector<Parcel>> on_received(Time now, const peer::Received& received);
  // Returns the time that the ping spent in queues, if none of this path's own bytes can have been among the causes.
  std::optional<Duration> on_pong(Time now, Time pinged_at);

  // Its oldest chunk is long overdue, so nothing else should wait for it.
  bool lagging(Time now) const;
  Rate rate() const { return meter_.rate(); }
  Duration round_trip() const;

 private:
  struct Lane {
    std::deque<Parcel> parcels;
    Bytes in_flight;
    uint64_t received = 0;
    // Of the last chunk to arrive.
    Duration trip = Duration::max();
  };

  Duration base() const;
  Channel channels() const;
  Duration quickest_trip(Time now, const Lane& latest) const;
  void adjust_window(const Parcel& parcel, Duration trip);

  const Tuning& tuning_;
  bool same_site_;
  std::vector<Lane> lanes_;
  Bytes in_flight_;
  Time last_busy_{};
  double window_ = 0;
  Bytes share_;

  RateMeter meter_;
  Duration shortest_trip_ = Duration::max();
  // The last three, newest first.
  std::vector<Duration> pongs_;
};

}  // namespace baton::transport
