// Runs paths into one FIFO bottleneck, in virtual time, and looks at the rates and the queue that they settle on.
#include "transport/path.h"

#include <gtest/gtest.h>

#include <map>

namespace baton::transport {
namespace {

class Bottleneck {
 public:
  Bottleneck(Rate rate, Duration round_trip) : rate_(rate), round_trip_(round_trip) {}

  void add_path(Bytes share) { senders_.push_back({Path{tuning_, /*same_site=*/round_trip_ < 1ms}, share}); }

  // As if other traffic kept that much queued from now on.
  void lengthen(Duration delay) { round_trip_ += delay; }

  // Measures afresh, over this long.
  void run(Duration length) {
    length_ = length;
    longest_queue_ = {};
    for (size_t index = 0; index < senders_.size(); ++index) {
      senders_[index].delivered = {};
      fill(index);
    }
    for (const Time end = now_ + length; now_ < end;) {
      const auto [time, arrival] = *arrivals_.begin();
      arrivals_.erase(arrivals_.begin());
      now_ = time;
      if (arrival.channel != kEndOfRest) confirm(senders_[arrival.sender], arrival.channel);
      fill(arrival.sender);
    }
  }

  // Of the bottleneck's capacity.
  double fraction(size_t path) const { return senders_[path].delivered.real() / rate_.in(length_).real(); }
  Duration longest_queue() const { return longest_queue_; }

 private:
  struct Sender {
    Path path;
    Bytes share;
    Bytes delivered;
    std::map<Channel, uint64_t> received;
  };
  struct Arrival {
    size_t sender = 0;
    Channel channel = 0;
  };

  static constexpr Channel kEndOfRest = 0;

  void confirm(Sender& sender, Channel channel) {
    peer::Received received;
    received.set_channel(channel);
    received.set_chunks(++sender.received[channel]);
    sender.delivered += sender.path.on_received(now_, received).value().at(0).bytes;
  }

  void fill(size_t index) {
    Path& path = senders_[index].path;
    path.set_share(now_, {senders_[index].share, 15ms}, {});
    if (path.rests_until() > now_) arrivals_.emplace(path.rests_until(), Arrival{index, kEndOfRest});
    if (path.take_probe(now_)) path.on_pong(std::max(free_at_, now_) + round_trip_, now_);
    while (!path.room(now_).none()) {
      const Bytes bytes = std::min(path.room(now_), path.chunk_size());
      free_at_ = std::max(free_at_, now_) + rate_.time_for(bytes);
      longest_queue_ = std::max(longest_queue_, free_at_ - now_);
      arrivals_.emplace(free_at_ + round_trip_, Arrival{index, path.on_sent({.bytes = bytes, .sent_at = now_})});
    }
  }

  Tuning tuning_;
  Rate rate_;
  Duration round_trip_;
  std::deque<Sender> senders_;
  std::multimap<Time, Arrival> arrivals_;
  Time now_ = Time{} + 1h;
  Time free_at_{};
  Duration length_{};
  Duration longest_queue_{};
};

TEST(Path, FillsALinkOfAnyWidthOrLengthAndKeepsItsQueueShort) {
  for (const auto& [mbit, round_trip] : {std::pair<double, Duration>{100, 100us}, {25000, 100us}, {1000, 20ms}}) {
    Bottleneck link(Rate{mbit * 125e3}, round_trip);
    link.add_path(96_KiB);
    link.run(1s);
    link.run(1s);
    EXPECT_GT(link.fraction(0), 0.98) << mbit;
    EXPECT_LT(link.longest_queue(), 15ms) << mbit;
  }
}

TEST(Path, SharesABottleneckInProportionToItsShare) {
  Bottleneck link(Rate{100e6}, 100us);
  link.add_path(96_KiB);
  link.add_path(32_KiB);
  link.run(1s);
  link.run(1s);
  EXPECT_NEAR(link.fraction(0), 0.75, 0.07);
}

TEST(Path, ThatJoinsAStandingQueueTakesNoMoreThanItsShare) {
  Bottleneck link(Rate{100e6}, 100us);
  for (int path = 0; path < 8; ++path) {
    link.add_path(96_KiB);
    link.run(500ms);
  }
  link.run(1s);
  EXPECT_NEAR(link.fraction(7), 1.0 / 8, 0.03);
  EXPECT_LT(link.longest_queue(), 15ms);
}

TEST(Path, InACrowdRestsBetweenChunksRatherThanLengthenTheQueue) {
  Bottleneck link(Rate{25e6}, 100us);
  // A smallest chunk from each would be a queue of 65 ms.
  constexpr size_t kCrowd = 200;
  for (size_t path = 0; path < kCrowd; ++path) link.add_path(8_KiB);
  link.run(2s);
  link.run(1s);
  double used = 0;
  for (size_t path = 0; path < kCrowd; ++path) used += link.fraction(path);
  EXPECT_GT(used, 0.95);
  EXPECT_LT(link.longest_queue(), 30ms);
}

TEST(Path, DoesNotRestOnALinkSoSlowThatOneChunkIsALongQueue) {
  Bottleneck link(Rate{250e3}, 100us);
  link.add_path(48_KiB);
  link.run(1s);
  link.run(2s);
  EXPECT_GT(link.fraction(0), 0.95);
}

TEST(Path, IsNotStarvedByAQueueThatBackingOffDoesNotShorten) {
  Bottleneck link(Rate{10e6}, 100us);
  link.add_path(48_KiB);
  link.run(1s);
  link.lengthen(80ms);
  link.run(15s);
  link.run(1s);
  EXPECT_GT(link.fraction(0), 0.8);
}

TEST(Path, RejectsACountOfChunksThatWereNeverSent) {
  const Tuning tuning;
  Path path(tuning, true);
  peer::Received received;
  received.set_channel(1);
  received.set_chunks(1);
  EXPECT_FALSE(path.on_received(Time{}, received));
}

}  // namespace
}  // namespace baton::transport
