// Runs paths into one FIFO bottleneck, in virtual time, and looks at the rates and the queue that they settle on.
#include "transport/scheduling/path.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "transport/receiving/ingress_shares.h"

namespace baton::transport {
namespace {

// A destination's link. Its queue has no limit and it drops nothing, so only the windows keep the queue short.
class Bottleneck {
 public:
  Bottleneck(Rate rate, Duration round_trip) : rate_(rate), round_trip_(round_trip) {}

  // A host whose controller has given it that fraction of the bottleneck, or no share.
  void add_path(double share = 0) {
    const LinkId link{senders_.size() + 1};
    Sender& sender = senders_.emplace_back(Sender{Path{tuning_}, link, Rate{share * rate_.bytes_per_s}});
    sender.path.assume_least_trip(round_trip_);
    ping(sender);
  }

  // A tenant's flow, which has enough in flight to keep up to that much queued when it is alone.
  void add_tenant(Duration queue) {
    constexpr int kSegments = 100;
    for (int i = 0; i < kSegments; ++i) send_tenant_segment(rate_.in(round_trip_ + queue) / kSegments);
  }

  // As if the path's last pings had taken that long, because a host was slow to run.
  void mislead(size_t path, Duration trip) {
    for (int i = 0; i < 3; ++i) senders_[path].path.on_pong(trip, {});
  }

  // As if the route had changed, or other traffic kept that much queued from now on.
  void lengthen(Duration delay) { round_trip_ += delay; }

  // As each host concludes when its pings meet a queue that is not its own.
  void let_others_fill_gaps() { others_fill_gaps_ = true; }

  // Measures afresh, over this long.
  void run(Duration length) {
    length_ = length;
    longest_queue_ = {};
    tenants_delivered_ = {};
    chunks_ = 0;
    for (Sender& sender : senders_) sender.delivered = {};
    for (const Time end = now_ + length; now_ < end;) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
  }

  // Of the bottleneck's capacity.
  double fraction(size_t path) const { return senders_[path].delivered.real() / rate_.in(length_).real(); }
  double used() const {
    double sum = 0;
    for (size_t path = 0; path < senders_.size(); ++path) sum += fraction(path);
    return sum;
  }
  double tenants_fraction() const { return tenants_delivered_.real() / rate_.in(length_).real(); }
  Duration longest_queue() const { return longest_queue_; }
  uint64_t chunks() const { return chunks_; }

 private:
  struct Sender {
    Path path;
    LinkId link;
    Rate of_rack;
    Rate of_destination;
    Bytes delivered;
    uint64_t received = 0;
  };

  void cross(Bytes bytes, std::function<void()> answered) {
    free_at_ = std::max(free_at_, now_) + rate_.time_for(bytes);
    longest_queue_ = std::max(longest_queue_, free_at_ - now_);
    events_.emplace(free_at_ + round_trip_, std::move(answered));
  }

  // Its window is a sawtooth, as TCP's is.
  void send_tenant_segment(Bytes largest) {
    constexpr Duration kTooth = 1700ms;
    const double grown = to_seconds(now_.time_since_epoch() % kTooth) / to_seconds(kTooth);
    const Bytes segment{static_cast<uint64_t>(largest.real() * (0.7 + 0.3 * grown))};
    cross(segment, [this, largest, segment] {
      tenants_delivered_ += segment;
      send_tenant_segment(largest);
    });
  }

  void ping(Sender& sender) {
    cross({}, [this, &sender, sent_at = now_] {
      sender.path.on_pong(now_ - sent_at, {});
      fill(sender);
    });
    events_.emplace(now_ + tuning_.ping_every, [this, &sender] { ping(sender); });
  }

  void fill(Sender& sender) {
    sender.path.serve({.due = lower(sender.of_rack, with_room_to_grow(sender.of_destination)),
                       .whole_packets = others_fill_gaps_,
                       .others_fill_gaps = others_fill_gaps_});
    while (const auto room = sender.path.room(now_, /*paused=*/false)) {
      ++chunks_;
      sender.path.on_sent(1, {.bytes = room->bytes, .sent_at = now_});
      cross(room->bytes, [this, &sender, bytes = room->bytes] { confirm(sender, bytes); });
    }
  }

  void confirm(Sender& sender, Bytes bytes) {
    shares_.on_arrived(now_, sender.link, bytes);
    sender.of_destination = shares_.of(sender.link);
    sender.delivered += bytes;
    peer::Received received;
    received.set_channel(1);
    received.set_chunks(++sender.received);
    ASSERT_TRUE(sender.path.on_received(now_, received));
    fill(sender);
  }

  Tuning tuning_;
  Rate rate_;
  Duration round_trip_;
  IngressShares shares_{2 * tuning_.tick};
  std::deque<Sender> senders_;
  std::multimap<Time, std::function<void()>> events_;
  Time now_ = Time{} + 1h + 100ms;
  Time free_at_{};
  Duration length_{};
  Duration longest_queue_{};
  Bytes tenants_delivered_;
  uint64_t chunks_ = 0;
  bool others_fill_gaps_ = false;
};

TEST(Window, OfOneSenderAmongManyGoesAsOneChunk) {
  constexpr size_t kSenders = 10;
  Bottleneck link(Rate{100e6}, 2ms);
  for (size_t i = 0; i < kSenders; ++i) link.add_path(1.0 / kSenders);
  link.let_others_fill_gaps();
  link.run(2s);
  link.run(2s);
  EXPECT_GT(link.used(), 0.98);
  EXPECT_LT(link.longest_queue(), 8ms);
  // Each sends once in a round trip of 8 ms.
  EXPECT_LT(link.chunks(), 1.1 * kSenders * (2s / 8ms));
}

TEST(Window, FillsALinkOfAnyWidthOrLengthAndKeepsItsQueueShort) {
  for (const double mbit : {30, 1000, 25000}) {
    for (const Duration round_trip : {Duration{100us}, Duration{2ms}, Duration{20ms}}) {
      SCOPED_TRACE(testing::Message() << mbit << " Mbit/s, " << to_string(round_trip));
      Bottleneck link(Rate{mbit * 125e3}, round_trip);
      link.add_path();
      link.run(2s);
      link.run(2s);
      EXPECT_GT(link.used(), 0.98);
      // Only a path that is both wide and long overshoots by more.
      const Duration if_wide = round_trip < 20ms ? 15ms : 15ms + round_trip * 2 / 3;
      EXPECT_LT(link.longest_queue(), mbit >= 1000 ? if_wide : 15ms + round_trip / 2);
    }
  }
}

TEST(Window, SharesABottleneckAsTheControllerDividedIt) {
  for (const Duration round_trip : {Duration{100us}, Duration{5ms}}) {
    Bottleneck link(Rate{100e6}, round_trip);
    link.add_path(0.75);
    link.add_path(0.25);
    link.run(2s);
    link.run(2s);
    EXPECT_NEAR(link.fraction(0), 0.75, 0.07) << to_string(round_trip);
  }
}

TEST(Window, TakesWhatAnotherHostsShareLeavesUnused) {
  Bottleneck link(Rate{100e6}, 2ms);
  link.add_path(0.05);
  link.run(2s);
  link.run(2s);
  EXPECT_GT(link.used(), 0.97);
}

TEST(Window, ThatJoinsAStandingQueueEndsUpWithAboutAnEqualPart) {
  Bottleneck link(Rate{100e6}, 100us);
  for (int path = 0; path < 8; ++path) {
    link.add_path();
    link.run(500ms);
  }
  link.run(2s);
  link.run(1s);
  for (size_t path = 0; path < 8; ++path) EXPECT_NEAR(link.fraction(path), 1.0 / 8, 0.03) << path;
  EXPECT_LT(link.longest_queue(), 15ms);
}

TEST(Window, InACrowdOnASlowLinkUsesSmallChunks) {
  Bottleneck link(Rate{25e6}, 100us);
  // A worthwhile chunk from each would be a queue of 42 ms.
  for (int path = 0; path < 32; ++path) link.add_path();
  link.run(5s);
  link.run(1s);
  EXPECT_GT(link.used(), 0.95);
  EXPECT_LT(link.longest_queue(), 30ms);
}

TEST(Window, InAVeryLargeCrowdKeepsALongQueueThatStopsGrowing) {
  Bottleneck link(Rate{25e6}, 100us);
  // A smallest chunk from each is a queue of 65 ms.
  for (int path = 0; path < 200; ++path) link.add_path();
  link.run(2s);
  link.run(15s);
  EXPECT_GT(link.used(), 0.95);
  EXPECT_LT(link.longest_queue(), 420ms);
}

TEST(Window, DoesNotWaitOnALinkSoSlowThatOneChunkIsALongQueue) {
  Bottleneck link(Rate{250e3}, 100us);
  link.add_path();
  link.run(1s);
  link.run(2s);
  EXPECT_GT(link.used(), 0.95);
}

TEST(Window, IsNotStarvedByADelayThatBackingOffDoesNotShorten) {
  Bottleneck link(Rate{10e6}, 100us);
  link.add_path();
  link.run(1s);
  link.lengthen(80ms);
  link.run(15s);
  link.run(1s);
  EXPECT_GT(link.used(), 0.8);
}

TEST(Window, NeitherStarvesNorIsStarvedByAFlowThatKeepsAQueueWhicheverCameFirst) {
  for (const Duration queue : {Duration{10ms}, Duration{40ms}}) {
    for (const bool tenant_first : {false, true}) {
      SCOPED_TRACE(to_string(queue) + (tenant_first ? ", tenant first" : ""));
      Bottleneck link(Rate{100e6}, 2ms);
      if (tenant_first) link.add_tenant(queue);
      for (int path = 0; path < 4; ++path) link.add_path();
      link.run(2s);
      if (!tenant_first) link.add_tenant(queue);
      link.run(5s);
      link.run(4s);
      EXPECT_GT(link.used(), 0.4);
      // Nothing protects this tenant: the senders cannot see it, its window is fixed, and the queue has no limit.
      EXPECT_GT(link.tenants_fraction(), tenant_first ? 0.3 : 0.09);
    }
  }
}

TEST(Window, IsNotStarvedByATenantsQueueThatGrowsAfterItsFirstPing) {
  Bottleneck link(Rate{10e6}, 100us);
  link.add_tenant(50ms);
  // The queue is at its shortest when the path first pings, and then grows.
  link.run(600ms);
  link.add_path();
  link.run(1s);
  link.run(600ms);
  EXPECT_GT(link.used(), 0.1);
}

TEST(Window, ThatANewTenantHasStarvedRecoversWithinASecond) {
  Bottleneck link(Rate{10e6}, 100us);
  link.add_path();
  link.run(2s);
  link.add_tenant(50ms);
  link.run(1200ms);
  link.run(1s);
  EXPECT_GT(link.used(), 0.25);
}

TEST(Window, DoesNotTakeItsOwnQueueForOtherTrafficsAfterSomeSlowPings) {
  Bottleneck link(Rate{50e6}, 100us);
  link.add_path();
  link.run(1s);
  link.mislead(0, 300ms);
  link.run(20s);
  link.run(2s);
  EXPECT_LT(link.longest_queue(), 15ms);
}

class PathTest : public testing::Test {
 protected:
  void pong(Duration trip, int times = 1) {
    for (int i = 0; i < times; ++i) path.on_pong(trip, {});
  }
  void confirm(Channel channel, uint64_t chunks) {
    peer::Received received;
    received.set_channel(channel);
    received.set_chunks(chunks);
    ASSERT_TRUE(path.on_received(now, received));
  }
  void open_spare() {
    path.on_sent(2, {.padding = true, .bytes = Bytes{1}, .sent_at = now});
    confirm(2, 1);
  }
  void send_numbered(Channel channel, uint32_t number) {
    peer::Frame frame;
    frame.mutable_chunk()->set_number(number);
    path.on_sent(channel, {.entry = kEntry, .bytes = 8_KiB, .sent_at = now, .repeat = frame});
  }

  static constexpr uint64_t kEntry = 7;
  const Tuning tuning;
  Path path{tuning};
  Time now = Time{} + 1h;
};

TEST_F(PathTest, TheIdleRoundTripIsNotRaisedByTwoSlowPingsOrByMigrationsOwnQueue) {
  pong(2ms);
  pong(80ms, 2);
  pong(15ms, 10);
  EXPECT_EQ(path.idle_trip(), 2ms);
}

TEST_F(PathTest, TheIdleRoundTripFollowsALongQueueAndForgetsItOnceItHasGone) {
  pong(1ms);
  pong(60ms, 3);
  EXPECT_EQ(path.idle_trip(), 60ms);
  EXPECT_EQ(path.least_trip(), 1ms);
  pong(2ms);
  EXPECT_EQ(path.idle_trip(), 2ms);
}

TEST_F(PathTest, PingsThatWaitedForAStoppedHostDoNotSwellTheWindow) {
  path.serve({.due = Rate::of(10_MiB, 1s)});
  pong(1ms);
  pong(5s, 3);
  EXPECT_LT(path.window(), 3_MiB);
}

TEST_F(PathTest, ANewPathIsNotFloodedAtTheRateOfItsHostsBest) {
  path.serve({.due = Rate::of(1000_MiB, 1s)});
  pong(1ms);
  EXPECT_LE(path.window(), 256_KiB);
}

TEST_F(PathTest, OnlyAnIdlePathIsWarmedUpBeforeAPause) {
  path.serve({.due = Rate::of(20_MiB, 1s)});
  pong(2ms);
  EXPECT_EQ(path.warm_up_for(now, 8_KiB), Bytes{});
  EXPECT_EQ(path.warm_up_for(now, 100_KiB), 100_KiB);
  path.on_sent(1, {.bytes = 100_KiB, .sent_at = now});
  now += 10ms;
  confirm(1, 1);
  EXPECT_EQ(path.warm_up_for(now + 10ms, 100_KiB), Bytes{});
  EXPECT_EQ(path.warm_up_for(now + 1s, 100_KiB), 100_KiB);
  EXPECT_LT(path.warm_up_for(now + 1s, 100_MiB), 1_MiB);
}

TEST_F(PathTest, ASpareCarriesNothingUntilAChannelStalls) {
  pong(1ms);
  open_spare();
  send_numbered(1, 1);
  now += 2ms;
  EXPECT_EQ(path.room(now, /*paused=*/true).value().channel, 1);
  EXPECT_FALSE(path.take_stalled(now, kEntry));
  now += 20ms;
  EXPECT_EQ(path.room(now, /*paused=*/true).value().channel, 2);
}

TEST_F(PathTest, APauseKeepsOffAChannelThatHasOnlyJustBeenOpened) {
  pong(1ms);
  open_spare();
  path.serve({.channels = 2});
  send_numbered(1, 1);
  EXPECT_EQ(path.room(now, /*paused=*/false).value().channel, 2);
  EXPECT_EQ(path.room(now, /*paused=*/true).value().channel, 1);
}

TEST_F(PathTest, AFastPathUsesTheAgentsOwnChannelOnlyIfNoOtherWorks) {
  pong(1ms);
  open_spare();
  path.serve({.channels = 2, .only_workers = true});
  send_numbered(2, 1);
  EXPECT_EQ(path.room(now, /*paused=*/true).value().channel, 2);
  now += 20ms;
  EXPECT_EQ(path.room(now, /*paused=*/true).value().channel, 1);
}

TEST_F(PathTest, AStalledChannelsChunksGoToAnIdleSpareOnceEachAndOneAtATime) {
  pong(1ms);
  open_spare();
  send_numbered(1, 1);
  send_numbered(1, 2);
  now += 20ms;
  EXPECT_FALSE(path.take_stalled(now, kEntry + 1));
  for (uint32_t number = 1; number <= 2; ++number) {
    const Path::Repeat repeat = path.take_stalled(now, kEntry).value();
    EXPECT_EQ(repeat.channel, 2);
    EXPECT_EQ(repeat.frame.chunk().number(), number);
    send_numbered(2, number);
    EXPECT_FALSE(path.take_stalled(now, kEntry));
    confirm(2, number + 1);
  }
  EXPECT_FALSE(path.take_stalled(now, kEntry));
}

TEST_F(PathTest, RejectsACountOfChunksThatWereNeverSent) {
  peer::Received received;
  received.set_channel(1);
  received.set_chunks(1);
  EXPECT_FALSE(path.on_received(now, received));
}

}  // namespace
}  // namespace baton::transport
