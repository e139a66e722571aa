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
constexpr double kNearlyFull = 0.9;
// A TCP flow that wants more fills the bottleneck again within this many reviews of backing off.
constexpr int kCalmReviewsToBeSure = 12;
constexpr int kCalmReviewsUndoneByAQueue = 3;

}  // namespace

void Contention::begin(Time now, Bytes sent_by_interface) {
  reviewed_at_ = now;
  review_at_ = now + tuning_.ping_every / 8;
  sent_by_interface_ = sent_by_interface;
  sent_ = retransmitted_ = in_flight_ = {};
  others_lately_ = full_ = uncrowded_ = shortfall_ = kept_from_neighbours_ = 0;
  least_others_.reset();
  limit_ = for_half_ = {};
  calm_reviews_ = faint_reviews_ = 0;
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
  retransmitted_lately_ = (retransmitted_lately_ + retransmitted_) / 2;
  duplicated_lately_ = duplicated_lately_ / 2;
  const double lost = std::exchange(retransmitted_, {}).none() ? 0 : 1;
  if (!std::exchange(sent_, {}).none()) reviews_with_loss_ += kWeightOfAReview * (lost - reviews_with_loss_);
  // A queue that has stood since before the first ping looks like none.
  const bool link_is_full = total > kNearlyFull * most_together_;
  const bool congested = lost > 0 || queue_ >= kNoQueue * tuning_.slack;
  const bool calm = std::exchange(queue_, std::nullopt) && !congested && !link_is_full;
  calm_reviews_ = std::clamp(calm_reviews_ + (calm ? 1 : -kCalmReviewsUndoneByAQueue), 0, kCalmReviewsToBeSure);

  const double aim = kAim * weight * others;
  behind_ = wanted_more && own < aim;
  if (behind_) {
    bold_ |= connections_ == tuning_.channels;
    connections_ = std::min(connections_ + 1, tuning_.channels);
  } else if (own > kTooMuch * aim) {
    bold_ &= connections_ > 1;
    connections_ = std::max(connections_, Channel{2}) - 1;
  }
  const bool is_first = !least_others_;
  const double proven = prove_others(counted - own_bytes, elapsed);
  // By the first review, migrations may have taken some of what the other traffic had.
  if (is_first) uncrowded_ = std::min(total, kTooMuch * kAim * proven);
  leave_room(now, total, others, wanted_more);
  leave_half(own, others, proven, others_have_gone(own, others, congested), link_is_full);
  leave_room_for_neighbours(own);
}

// The host gives way to a rate that it remembers, so an error of measurement must never become one. Any of the bytes
// in flight may have left in this review. And what shows in only one may be a closed link's bytes or retransmissions.
double Contention::prove_others(Bytes unexplained, Duration elapsed) {
  const double least = std::max(unexplained.real() - kWithHeaders * in_flight_.real(), 0.0) / to_seconds(elapsed);
  return std::min(least, std::exchange(least_others_, least).value_or(least));
}

// Congestion can leave a flow so little that it seems to have ended. So it is given a few seconds to come back.
bool Contention::others_have_gone(double own, double others, bool congested) {
  // The agent's own handshakes and reports can be this much.
  constexpr Rate kControlTraffic = Rate::of(512_KiB, 1s);
  constexpr int kReviewsToComeBack = 12;
  faint_reviews_ = others < kLeastOthers * std::max(uncrowded_, own) ? faint_reviews_ + 1 : 0;
  if (std::max(uncrowded_, others) < kControlTraffic.bytes_per_s) return true;
  const bool may_come_back = congested && uncrowded_ > 2 * kLeastOthers * own && faint_reviews_ <= kReviewsToComeBack;
  return faint_reviews_ > 0 && !may_come_back;
}

// Behind a shared uplink, the room that one host leaves goes to other hosts' migrations, and its tenants seem not to
// want it. So a host also slows down while they have under half of what they had, until it takes only the other half.
// It keeps to that until they have made up what they lost, since a Cubic flow takes seconds to recover.
// But only a queue or a loss can crowd them. Where there has long been neither, they have all that they want.
void Contention::leave_half(double own, double others, double proven, bool gone, bool link_is_full) {
  constexpr double kKeptWhileCrowded = 0.995;
  constexpr double kStep = 1.1;
  constexpr double kNearlyHalf = 0.48;
  constexpr double kHalfOfAFadedRate = 0.53;
  constexpr double kLargestShortfall = 3;
  const bool crowded = !gone && others < kNearlyHalf * uncrowded_;
  const bool may_want_more =
      !gone && (crowded || for_half_.known() || link_is_full) && calm_reviews_ < kCalmReviewsToBeSure;
  uncrowded_ = std::max(proven, uncrowded_ * (may_want_more ? kKeptWhileCrowded : kKeptAtEachReview));
  const double lacking =
      gone || calm_reviews_ == kCalmReviewsToBeSure ? -shortfall_ : kHalfOfAFadedRate - others / uncrowded_;
  shortfall_ = std::clamp(shortfall_ + lacking, 0.0, kLargestShortfall);
  if (crowded && own > others) {
    for_half_ = {std::max(own / kTooMuch, uncrowded_ / 2) / kWithHeaders};
  } else if (gone || (!crowded && calm_reviews_ == kCalmReviewsToBeSure) || for_half_.bytes_per_s > 2 * own) {
    for_half_ = {};
  } else if (!crowded && shortfall_ == 0) {
    for_half_.bytes_per_s *= kStep;
  }
}

// A host that has crowded its own tenants has crowded those of its neighbours too. Its own may be small, and recover at
// once. So it goes on slowing down until it is at its aim, or it would take the room that the neighbours leave theirs.
// Since it cannot see those, it gives up at most half of its rate for them, and has that back in about half a minute.
void Contention::leave_room_for_neighbours(double own) {
  constexpr double kRegainedAtEachReview = 1.005;
  if (!for_half_.known()) {
    kept_from_neighbours_ = 0;
    return;
  }
  kept_from_neighbours_ = std::max(own / 2, kept_from_neighbours_ * kRegainedAtEachReview);
  const double most = std::max({own / kTooMuch, kAim * others_lately_, kept_from_neighbours_});
  for_half_ = lower(for_half_, {most / kWithHeaders});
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
