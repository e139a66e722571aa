// What a destination answers about a link. Above all the hold: while a VM is paused on one link, a destination delays
// the Received frames of its other links.
#include "host/links.h"

#include <gmock/gmock.h>

#include "tests/support/text_format.h"

namespace baton::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

struct Wire final : transport::Peers {
  void listen(Listener& /*listener*/) override {}
  LinkId dial(const HostName& /*peer*/, const std::string& /*address*/) override { return {}; }
  void hang_up(LinkId /*link*/) override {}
  void send(LinkId link, const peer::Frame& frame) override { sent.emplace_back(link, frame); }
  void send_twice(LinkId /*link*/, const peer::Frame& /*frame*/) override {}
  void send_chunk(LinkId /*link*/, transport::Channel /*channel*/, peer::Frame /*frame*/) override {}
  void admit(LinkId /*link*/, const VmName& /*vm*/, AttemptNumber /*attempt*/) override {}
  void revoke(const VmName& /*vm*/) override {}

  std::vector<std::pair<LinkId, peer::Frame>> sent;
};

struct NoVms final : hypervisor::Hypervisor {
  std::vector<VmName> adopt(Listener& /*listener*/) override { return {}; }
  void launch(const VmName& /*vm*/) override {}
  void send(const VmName& /*vm*/, vm::Command /*command*/) override {}
  void kill(const VmName& /*vm*/) override {}
  void forget(const VmName& /*vm*/) override {}
  std::vector<VmName> checkpoints() const override { return {}; }
  hypervisor::DirtyLog& dirty_log(const VmName& /*vm*/) override { std::abort(); }
};

const LinkId kA{1};
const LinkId kB{2};
const LinkId kC{3};

class Hold : public testing::Test {
 protected:
  Hold() {
    for (const LinkId link : {kA, kB, kC}) links.on_up(now, link, HostName{"source"}, v1::PROTOCOL_REUSABLE);
  }

  void chunks_arrive(const std::vector<LinkId>& on) {
    for (const LinkId link : on) ASSERT_TRUE(links.on_frame(now, link, 1, parse<peer::Frame>("chunk { bytes: 1 }")));
  }
  // Each link that is sent a Received, and the count in it.
  std::vector<std::pair<LinkId, uint64_t>> confirm(const std::set<LinkId>& pausing) {
    due = links.confirm_chunks(now, pausing);
    std::vector<std::pair<LinkId, uint64_t>> counts;
    for (const auto& [link, frame] : std::exchange(wire.sent, {})) counts.emplace_back(link, frame.received().chunks());
    return counts;
  }

  Time now = Time{} + 1h;
  Time due;
  transport::Tuning tuning;
  Wire wire;
  NoVms vms;
  transport::Scheduler scheduler{tuning, wire, vms};
  Links links{tuning, wire, scheduler};
};

TEST_F(Hold, DelaysOnlyLinksWithNoPauseOfTheirOwnAndOnlyUntilThePausesEnd) {
  chunks_arrive({kA, kB, kC, kC});
  EXPECT_THAT(confirm({kA, kB}), ElementsAre(Pair(kA, 1), Pair(kB, 1)));
  EXPECT_THAT(confirm({}), ElementsAre(Pair(kC, 2)));
  EXPECT_EQ(due, kNever);
}

TEST_F(Hold, ReleasesALinkAsSoonAsItsOwnPauseBegins) {
  chunks_arrive({kB, kC});
  EXPECT_THAT(confirm({kA}), IsEmpty());
  EXPECT_THAT(confirm({kA, kB}), ElementsAre(Pair(kB, 1)));
}

TEST_F(Hold, EndsAfterATenthOfASecondHoweverManyPausesOverlap) {
  const Time ends = now + 100ms;
  chunks_arrive({kC});
  for (const LinkId pausing : {kA, kB, kA}) {
    EXPECT_THAT(confirm({pausing}), IsEmpty());
    EXPECT_EQ(due, ends);
    now += 33ms;
  }
  now = ends;
  EXPECT_THAT(confirm({kB}), ElementsAre(Pair(kC, 1)));
  chunks_arrive({kC});
  EXPECT_THAT(confirm({kA}), ElementsAre(Pair(kC, 2)));
}

TEST_F(Hold, IsTimedFromItsPauseAndNotFromTheLastCallBefore) {
  confirm({kA});
  confirm({});
  now += 1s;
  chunks_arrive({kC});
  EXPECT_THAT(confirm({kA}), IsEmpty());
  EXPECT_EQ(due, now + 100ms);
}

TEST_F(Hold, LeavesPingsAnsweredSoThatNoLinkSeemsDead) {
  confirm({kA});
  ASSERT_TRUE(links.on_frame(now, kC, 0, parse<peer::Frame>("ping { stamp: 7 }")));
  EXPECT_EQ(wire.sent.at(0).second.pong().stamp(), 7);
}

using Measurements = Hold;

// The golden transcripts hold a peer that does not ask to the bytes that it has always been sent.
TEST_F(Measurements, GoOnlyToASourceThatAsksForThem) {
  for (const bool asks : {false, true}) {
    auto ping = parse<peer::Frame>("ping { stamp: 7 }");
    ping.mutable_ping()->set_wants_measurements(asks);
    ASSERT_TRUE(links.on_frame(now, kA, 0, ping));
    EXPECT_EQ(wire.sent.back().second.pong().has_answered_at(), asks);
    for (int chunk = 0; chunk < 3; ++chunk, now += 200ms) chunks_arrive({kA});
    links.confirm_chunks(now, {});
    EXPECT_EQ(wire.sent.back().second.received().share_bytes_per_s() > 0, asks);
  }
}

}  // namespace
}  // namespace baton::host
