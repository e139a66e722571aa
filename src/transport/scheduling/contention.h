// What a host's migrations are up against: its tenants' traffic, and lost packets.
//
// TCP gives every connection the same share, so one connection among many tenants' gets little. The host therefore
// uses as many as it takes for its migrations to send as much as everything else that leaves it. If even one takes more
// than that, it sets itself a limit.
#pragma once

#include <optional>

#include "transport/tuning.h"

namespace baton::transport {

// In slacks. A round trip varies by up to this much on an idle path.
constexpr int kNoQueue = 2;

class Contention {
 public:
  explicit Contention(const Tuning& tuning) : tuning_(tuning) {}

  void on_delivered(Bytes bytes) { sent_ += bytes; }
  void on_retransmitted(Bytes bytes) { retransmitted_ += bytes; }
  // Retransmissions that turned out to be needless, since packets had only changed places.
  void on_duplicated(Bytes bytes) { duplicated_lately_ += bytes; }
  // The longest that its paths have, for the next review.
  void on_queue(Duration queue) { queue_ = queue; }
  // The host is about to send. The first review comes soon, to see what the other traffic has without migrations.
  void begin(Time now, Bytes sent_by_interface);
  bool review_is_due(Time now) const { return now >= review_at_; }
  // `wanted_more`: since the last review, it was the network that held the migrations back.
  void review(Time now, Bytes sent_by_interface, Bytes in_flight, bool wanted_more, double weight);

  // Other traffic is a large part of what leaves the host.
  bool shares_its_link() const { return others_lately_ > most_together_ / 4; }
  // Unknown unless that traffic takes the room that migrations leave it, or is being offered some.
  Rate limit() const { return lower(limit_, for_half_); }
  // Migrations have less than they aim for.
  bool behind() const { return behind_; }
  // To all destinations together.
  Channel connections() const { return connections_; }
  // Even the most connections were too few with the usual congestion control.
  bool bold() const { return bold_; }
  // Queues on its paths have lately overflowed, so a pause is likely to lose packets too.
  bool lossy() const { return reviews_with_loss_ > 0.5; }
  // The same, unless most of what was taken for lost has arrived after all.
  bool drops_packets() const { return lossy() && duplicated_lately_ < retransmitted_lately_ / 2; }

 private:
  void leave_room(Time now, double total, double others, bool wanted_more);
  double prove_others(Bytes unexplained, Duration elapsed);
  bool others_have_gone(double own, double others, bool congested);
  void leave_half(double own, double others, double proven, bool gone, bool link_is_full);
  void leave_room_for_neighbours(double own);

  const Tuning& tuning_;
  // Since the last review.
  Bytes sent_;
  Bytes retransmitted_;
  std::optional<Duration> queue_;
  Time reviewed_at_{};
  Time review_at_{};
  Bytes sent_by_interface_;
  Bytes in_flight_;
  // Both are halved at each review.
  Bytes retransmitted_lately_;
  Bytes duplicated_lately_;

  // In bytes a second: the most that the other traffic has lately had; the most that the interface has sent in all;
  // and, while there is a limit, what it sends when nothing is held back.
  double others_lately_ = 0;
  double most_together_ = 0;
  double full_ = 0;
  Rate limit_;
  Time next_offer_{};
  // The least that the other traffic can have had in the last review.
  std::optional<double> least_others_;
  // What the other traffic had before migrations crowded it; and a limit, while it has under half of that.
  double uncrowded_ = 0;
  Rate for_half_;
  // What it has had too little, counted in reviews at its old rate.
  double shortfall_ = 0;
  // In bytes a second. The host slows down no further than this for other hosts' tenants.
  double kept_from_neighbours_ = 0;
  // Reviews without a queue or a loss count up, and the others count down faster.
  int calm_reviews_ = 0;
  // In a row, in which the other traffic was too little to measure.
  int faint_reviews_ = 0;
  Channel connections_ = 1;
  bool behind_ = false;
  bool bold_ = false;
  // A share of the last several.
  double reviews_with_loss_ = 0;
};

}  // namespace baton::transport
