// A host's one bandwidth reservation, for a pause or a round that needs most of a bottleneck that hosts share.
//
// The rack's controller grants reservations in turn, and lowers the other hosts' shares meanwhile. Without its answer
// the host goes ahead by itself in the end. That risks only time: the gate and the watchdog still decide the pause.
#pragma once

#include <optional>

#include "transport/scheduling/rate_meter.h"

namespace baton::transport {

class Reservation {
 public:
  explicit Reservation(Duration slack) : slack_(slack), meter_(kMeasureFor * slack) {}

  // For the attempt of that serial number, under its ticket (see migration::Demand).
  void request(Time now, uint64_t entry, uint64_t ticket, Duration patience);
  // `link` is the attempt's, if it has not ended.
  void release(std::optional<uint64_t> link);
  void on_granted(uint64_t number) { granted_ = number; }
  // True if that has made it held.
  bool advance(Time now, bool controller_listens);
  Time due() const { return requested() && !held_ ? patience_ends_ : kNever; }

  bool requested() const { return entry_ != 0; }
  uint64_t entry() const { return entry_; }
  uint64_t ticket() const { return ticket_; }
  bool held_by(uint64_t entry) const { return held_ && entry == entry_; }
  // No other host of the rack was told that it could have the bandwidth too.
  bool granted() const { return granted_ == number_; }
  // 0 while none is requested.
  uint64_t number() const { return requested() ? number_ : 0; }

  // One of its chunks has arrived. The first few round trips are left out, and so is all that comes before a chunk has
  // met a queue or a cap, which shows that it was sent `at_full_speed`.
  void on_delivered(Time now, Time sent_at, Bytes bytes, Duration round_trip, bool at_full_speed);
  std::optional<Rate> measured() const { return meter_.settled() ? std::optional{meter_.rate()} : std::nullopt; }
  // What reservations have lately been worth; and whether they were worth the same toward several destinations.
  Rate worth() const { return worth_; }
  bool destinations_are_alike() const { return alike_ >= 2; }

 private:
  // In slacks.
  static constexpr int kMeasureFor = 40;

  Duration slack_;
  uint64_t number_ = 0;
  uint64_t granted_ = 0;
  uint64_t entry_ = 0;
  uint64_t ticket_ = 0;
  Time patience_ends_{};
  bool held_ = false;

  RateMeter meter_;
  Time sending_since_ = kNever;
  Rate worth_;
  std::optional<uint64_t> last_link_;
  uint32_t alike_ = 0;
};

}  // namespace baton::transport
