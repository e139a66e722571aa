// Runs paths into one FIFO bottleneck, in virtual time, and looks at the rates and the queue that they settle on.
#include "transport/scheduling/path.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "transport/scheduling/probes.h"

namespace baton::transport {
namespace {

// Its queue has no limit and it drops nothing, so only the windows keep the queue short.
class Bottleneck {
 public:
  Bottleneck(Rate rate, Duration round_trip) : rate_(rate), round_trip_(round_trip) {}

  // A host whose controller has given it that fraction of the bottleneck, or no share.
  void add_path(double share = 0) {
    Sender& sender =
        senders_.emplace_back(Sender{Path{tuning_}, Probes{tuning_.slack}, Rate{share * rate_.bytes_per_s}});
    ping(sender, /*then_send=*/true);
  }

  // A tenant's flow, which has enough in flight to keep up to that much queued when it is alone.
  void add_tenant(Duration queue) {
    constexpr int kSegments = 100;
    for (int i = 0; i < kSegments; ++i) send_tenant_segment(rate_.in(round_trip_ + queue) / kSegments);
  }

  // As if the path's last probes had taken that long, because a host was slow to run.
  void mislead(size_t path, Duration trip) {
    for (int i = 0; i < 3; ++i) senders_[path].path.on_pong(now_ + trip, now_, /*probe=*/true);
  }

  // As if the route had changed, or other traffic kept that much queued from now on.
  void lengthen(Duration delay) { round_trip_ += delay; }

  // Measures afresh, over this long.
  void run(Duration length) {
    length_ = length;
    longest_queue_ = {};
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
  Duration longest_queue() const { return longest_queue_; }

 private:
  struct Sender {
    Path path;
    Probes probes;
    Rate share;
    Bytes delivered;
    std::map<Channel, uint64_t> received;
    Time wakes_at{};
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
    cross(Bytes{static_cast<uint64_t>(largest.real() * (0.7 + 0.3 * grown))},
          [this, largest] { send_tenant_segment(largest); });
  }

  void ping(Sender& sender, bool then_send = false) {
    cross({}, [this, &sender, then_send, sent_at = now_] {
      sender.path.on_pong(now_, sent_at, sender.probes.is_probe(sent_at));
      if (then_send) fill(sender);
    });
  }

  void send(Sender& sender, Channel channel, Bytes bytes) {
    sender.path.on_sent(channel, {.bytes = bytes, .sent_at = now_});
    cross(bytes, [this, &sender, channel] {
      peer::Received received;
      received.set_channel(channel);
      received.set_chunks(++sender.received[channel]);
      sender.delivered += sender.path.on_received(now_, received).value().at(0).bytes;
      fill(sender);
    });
  }

  void fill(Sender& sender) {
    Path& path = sender.path;
    path.serve(now_, {.priority = priority_of(path.present_rate(), sender.share)});
    if (sender.probes.advance(now_, path.time_to_drain())) ping(sender);
    const Time due = std::min(sender.probes.due(now_), path.paced_until() > now_ ? path.paced_until() : kNever);
    if (std::exchange(sender.wakes_at, due) != due) events_.emplace(due, [this, &sender] { fill(sender); });
    if (sender.probes.silent(now_)) return;
    while (const auto channel = path.channel_to_open()) send(sender, *channel, Bytes{1});
    while (const auto room = path.room(now_)) {
      if (path.wants_ping_ahead()) ping(sender);
      send(sender, room->channel, room->bytes);
    }
  }

  Tuning tuning_;
  Rate rate_;
  Duration round_trip_;
  std::deque<Sender> senders_;
  std::multimap<Time, std::function<void()>> events_;
  Time now_ = Time{} + 1h + 100ms;
  Time free_at_{};
  Duration length_{};
  Duration longest_queue_{};
};

TEST(Window, FillsALinkOfAnyWidthOrLengthAndKeepsItsQueueShort) {
  for (const double mbit : {30, 1000, 25000}) {
    for (const Duration round_trip : {Duration{100us}, Duration{2ms}, Duration{20ms}}) {
      SCOPED_TRACE(testing::Message() << mbit << " Mbit/s, " << to_string(round_trip));
      Bottleneck link(Rate{mbit * 125e3}, round_trip);
      link.add_path();
      link.run(2s);
      link.run(2s);
      EXPECT_GT(link.used(), 0.98);
      EXPECT_LT(link.longest_queue(), mbit >= 1000 ? 15ms : 15ms + round_trip / 2);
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

TEST(Window, InACrowdWaitsBetweenChunksRatherThanLengthenTheQueue) {
  Bottleneck link(Rate{25e6}, 100us);
  // A smallest chunk from each would be a queue of 65 ms.
  for (int path = 0; path < 200; ++path) link.add_path();
  link.run(2s);
  link.run(1s);
  EXPECT_GT(link.used(), 0.95);
  EXPECT_LT(link.longest_queue(), 30ms);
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

TEST(Window, TakesAboutHalfBesideAFlowThatKeepsAQueueWhicheverCameFirst) {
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
      EXPECT_NEAR(link.used(), 0.5, 0.1);
    }
  }
}

TEST(Window, IsNotStarvedByATenantsQueueThatNoProbeHasYetSeenToVary) {
  Bottleneck link(Rate{10e6}, 100us);
  link.add_tenant(50ms);
  // The queue is at its shortest when the path first pings, and then grows.
  link.run(600ms);
  link.add_path();
  link.run(1s);
  link.run(600ms);
  EXPECT_GT(link.used(), 0.1);
}

TEST(Window, ThatANewTenantHasStarvedRecoversAtTheFirstProbe) {
  Bottleneck link(Rate{10e6}, 100us);
  link.add_path();
  link.run(2s);
  link.add_tenant(50ms);
  link.run(1200ms);
  link.run(1s);
  EXPECT_GT(link.used(), 0.25);
}

TEST(Window, DoesNotTakeItsOwnQueueForOtherTrafficsAfterSomeSlowProbes) {
  Bottleneck link(Rate{50e6}, 100us);
  link.add_path();
  link.run(1s);
  link.mislead(0, 300ms);
  link.run(20s);
  link.run(2s);
  EXPECT_LT(link.longest_queue(), 15ms);
}

TEST(Path, ForgetsAQueueThatOrdinaryPingsNoLongerMeet) {
  const Tuning tuning;
  Path path(tuning);
  const Time now = Time{} + 1h;
  path.on_pong(now, now - 1ms, /*probe=*/false);
  for (int i = 0; i < 3; ++i) path.on_pong(now, now - 60ms, /*probe=*/true);
  for (int i = 0; i < 3; ++i) path.on_pong(now, now - 40ms, /*probe=*/false);
  EXPECT_EQ(path.idle().value(), 60ms);
  for (int i = 0; i < 3; ++i) path.on_pong(now, now - 2ms, /*probe=*/false);
  EXPECT_EQ(path.idle().value(), 2ms);
}

TEST(Path, TakesAQueueForOtherTrafficsUntilProbesShowThatItIsNot) {
  const Tuning tuning;
  Path path(tuning);
  const Time now = Time{} + 1h;
  path.on_pong(now, now - 14ms, /*probe=*/false);
  EXPECT_FALSE(path.may_be_shared());
  for (int i = 0; i < 3; ++i) path.on_pong(now, now - 24ms, /*probe=*/false);
  EXPECT_TRUE(path.may_be_shared());
  for (int i = 0; i < 2; ++i) path.on_pong(now, now - 14ms, /*probe=*/true);
  EXPECT_FALSE(path.may_be_shared());
}

TEST(IdleRoundTrip, IsNotRaisedByOneSlowProbe) {
  IdleRoundTrip idle;
  idle.on_probe(2ms);
  idle.on_probe(80ms);
  EXPECT_EQ(idle.value(), 2ms);
  idle.on_probe(12ms);
  EXPECT_EQ(idle.value(), 12ms);
  idle.on_probe(2ms);
  idle.on_probe(2ms);
  EXPECT_EQ(idle.value(), 2ms);
}

TEST(Path, RejectsACountOfChunksThatWereNeverSent) {
  const Tuning tuning;
  Path path(tuning);
  peer::Received received;
  received.set_channel(1);
  received.set_chunks(1);
  EXPECT_FALSE(path.on_received(Time{}, received));
}

}  // namespace
}  // namespace baton::transport
