// Asks for a reservation, and remembers what it was worth.
#include "transport/scheduling/reservation.h"

namespace baton::transport {
namespace {

// In slacks and in round trips: how long the other hosts take to give way, and this one's window to grow.
constexpr int kSlacksToSettle = 10;
constexpr int kTripsToSettle = 4;
// One bad measurement must not erase what is known, and a link that has become slower must in the end.
constexpr double kWorthKept = 0.8;
// A reservation that is worth less than this share of the last shows that destinations differ.
constexpr double kUnlike = 0.4;

}  // namespace

void Reservation::request(Time now, uint64_t entry, uint64_t ticket, Duration patience) {
  ++number_;
  entry_ = entry;
  ticket_ = ticket;
  patience_ends_ = now + patience;
}

void Reservation::release(std::optional<uint64_t> link) {
  if (const std::optional<Rate> rate = measured()) {
    if (rate->bytes_per_s < kUnlike * worth_.bytes_per_s) alike_ = 0;
    if (link && std::exchange(last_link_, link) != link) ++alike_;
    worth_ = std::max(*rate, Rate{kWorthKept * worth_.bytes_per_s});
  }
  entry_ = 0;
  held_ = false;
  meter_ = RateMeter{kMeasureFor * slack_};
  sending_since_ = kNever;
}

bool Reservation::advance(Time now, bool controller_listens) {
  if (!requested() || held_) return false;
  return held_ = granted() || !controller_listens || now >= patience_ends_;
}

void Reservation::on_delivered(Time now, Time sent_at, Bytes bytes, Duration round_trip, bool at_full_speed) {
  sending_since_ = std::min(sending_since_, sent_at);
  const bool settling = now - sending_since_ < kSlacksToSettle * slack_ + kTripsToSettle * round_trip;
  if (settling || (!at_full_speed && !meter_.rate().known())) return meter_.skip(now);
  meter_.on_delivered(now, sent_at, bytes, /*saturated=*/true);
}

}  // namespace baton::transport
