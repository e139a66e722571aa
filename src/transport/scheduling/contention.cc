// Compares the interface's count with the migrations' own, a few times a second.
#include "transport/scheduling/contention.h"

#include <utility>

namespace baton::transport {
namespace {

// What the interface counts for each byte of state, with the headers of TLS, TCP, IP and Ethernet.
constexpr double kWithHeaders = 1.05;
// The host with the most left aims at this many times what the other traffic has, and other hosts at less, by their
// weight. It gives way once it has passed its aim by the second factor, which is also how fast the others may grow.
constexpr double kAim = 1.2;
constexpr double kTooMuch = 1.25;
// Less than this share of what leaves the host may be an error of measurement.
constexpr double kLeastOthers = 0.05;
constexpr int kReviewsBetweenOffers = 4;
// Any connection may lose a burst as it starts, so only losses in most reviews count.
constexpr double kWeightOfAReview = 0.2;
constexpr double kKeptAtEachReview = 0.95;

}  // namespace

void Contention::begin(Time now, Bytes sent_by_interface) {
  reviewed_at_ = now;
  review_at_ = now + tuning_.ping_every / 8;
  sent_by_interface_ = sent_by_interface;
  sent_ = retransmitted_ = in_flight_ = {};
  others_lately_ = full_ = uncrowded_ = 0;
  limit_ = for_half_ = {};
}

void Contention::review(Time now, Bytes sent_by_interface, Bytes in_flight, bool wanted_more, double weight) {
  const Duration elapsed = now - std::exchange(reviewed_at_, now);
  const Bytes before = std::exchange(sent_by_interface_, sent_by_interface);
  const Bytes counted = before.none() ? Bytes{} : sent_by_interface - before;
  const Bytes own_bytes{static_cast<uint64_t>(kWithHeaders * (sent_ + retransmitted_).real())};
  const Bytes unconfirmed = in_flight - std::exchange(in_flight_, in_flight);
  const double total = Rate::of(counted, elapsed).bytes_per_s;
  const double own = Rate::of(own_bytes, elapsed).bytes_per_s;
  const double others = Rate::of(counted - own_bytes - unconfirmed, elapsed).bytes_per_s;
  review_at_ = now + tuning_.ping_every;
  others_lately_ = std::max(others, kKeptAtEachReview * others_lately_);
  most_together_ = std::max(most_together_, total);
  const double lost = std::exchange(retransmitted_, {}).none() ? 0 : 1;
  if (!std::exchange(sent_, {}).none()) reviews_with_loss_ += kWeightOfAReview * (lost - reviews_with_loss_);

  const double aim = kAim * weight * others;
  behind_ = wanted_more && own < aim;
  if (behind_) {
    bold_ |= connections_ == tuning_.channels;
    connections_ = std::min(connections_ + 1, tuning_.channels);
  } else if (own > kTooMuch * aim) {
    bold_ &= connections_ > 1;
    connections_ = std::max(connections_, Channel{2}) - 1;
  }
  leave_room(now, total, others, wanted_more);
  leave_half(own, others);
}

// Behind a shared uplink, the room that one host leaves goes to other hosts' migrations, and its tenants seem not to
// want it. So a host also slows down while they have under half of what they had, until it takes only the other half.
void Contention::leave_half(double own, double others) {
  constexpr double kKeptWhileCrowded = 0.995;
  constexpr double kStep = 1.1;
  constexpr double kNearlyHalf = 0.48;
  const bool gone = others < kLeastOthers * std::max(uncrowded_, own);
  const bool crowded = !gone && others < kNearlyHalf * uncrowded_;
  uncrowded_ =
      std::max(others, uncrowded_ * (!gone && (crowded || for_half_.known()) ? kKeptWhileCrowded : kKeptAtEachReview));
  if (crowded && own > others) {
    for_half_ = {std::max(own / kTooMuch, uncrowded_ / 2) / kWithHeaders};
  } else if (gone || for_half_.bytes_per_s > 2 * own) {
    for_half_ = {};
  } else if (!crowded) {
    for_half_.bytes_per_s *= kStep;
  }
}

// Traffic that wants little looks like traffic that is crowded out, until it is offered more.
void Contention::leave_room(Time now, double total, double others, bool wanted_more) {
  const double offered = (kTooMuch - 1) * std::min(others_lately_, std::max(full_, total));
  const bool crowded =
      wanted_more && total - others > kTooMuch * kAim * others && others_lately_ > kLeastOthers * total;
  if (limit_.known() && (total < full_ - offered / 2 || others > total / 2)) {
    full_ = 0;
    next_offer_ = now + kReviewsBetweenOffers * tuning_.ping_every;
  } else if (limit_.known() || (crowded && now >= next_offer_)) {
    full_ = std::max(full_, total);
  }
  limit_ = {std::max(full_ - others - offered, full_ * kAim / (1 + kAim)) / kWithHeaders};
}

}  // namespace baton::transport
