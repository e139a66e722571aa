// What a destination answers about a link.
#include "host/links.h"

#include <gtest/gtest.h>

#include "tests/support/text_format.h"

namespace baton::host {
namespace {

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
  void launch(const VmName& /*vm*/, const std::string& /*backend*/) override {}
  void send(const VmName& /*vm*/, vm::Command /*command*/) override {}
  void kill(const VmName& /*vm*/) override {}
  void forget(const VmName& /*vm*/) override {}
  std::vector<VmName> checkpoints() const override { return {}; }
  hypervisor::DirtyLog& dirty_log(const VmName& /*vm*/) override { std::abort(); }
};

// The golden transcripts hold a peer of an older version to the bytes that it has always been sent.
TEST(Links, SendMeasurementsOnlyFromVersion3) {
  for (const uint32_t version : {1, 2, 3}) {
    const transport::Tuning tuning;
    Wire wire;
    NoVms vms;
    transport::Scheduler scheduler{tuning, wire, vms};
    Links links{tuning, wire, scheduler};
    const LinkId link{1};
    Time now = Time{} + 1h;
    links.on_up(now, link, HostName{"source"}, version);
    ASSERT_TRUE(links.on_frame(now, link, 0, parse<peer::Frame>("ping { stamp: 7 }")));
    EXPECT_EQ(wire.sent.back().second.pong().stamp(), 7);
    EXPECT_EQ(wire.sent.back().second.pong().has_answered_at(), version == 3);
    for (int chunk = 0; chunk < 3; ++chunk, now += 200ms)
      ASSERT_TRUE(links.on_frame(now, link, 1, parse<peer::Frame>("chunk { bytes: 1 }")));
    links.confirm_chunks();
    EXPECT_EQ(wire.sent.back().second.received().chunks(), 3);
    EXPECT_EQ(wire.sent.back().second.received().share_bytes_per_s() > 0, version == 3);
  }
}

TEST(Pinger, MeasuresOtherSendersQueueOnlyWhileItsHostHasNothingInFlight) {
  const transport::Tuning tuning;
  Wire wire;
  transport::Routes routes;
  const transport::Entries entries;
  std::vector<VmName> stirred;
  transport::Pinger pinger{tuning, wire, routes, entries, stirred};
  const LinkId link{1};
  const LinkId other{2};
  for (const LinkId each : {link, other}) routes.emplace(each, transport::Route{transport::Path{tuning}});
  routes.at(link).path.assume_least_trip(2ms);
  Time now = Time{} + 1h;
  const auto probe = [&](Duration trip) {
    const size_t before = wire.sent.size();
    pinger.probe_others_queue(now += tuning.ping_every, link);
    if (wire.sent.size() > before) pinger.on_pong(now + trip, link, now, wire.sent.back().second.ping());
    return pinger.others_queue(now + trip);
  };
  EXPECT_EQ(probe(2ms), 0ms);
  EXPECT_EQ(probe(8ms), 3ms);
  EXPECT_EQ(probe(2ms), 1500us);
  // Those bytes would be in its way, whatever their destination. What is no longer measured is forgotten.
  routes.at(other).path.on_sent(1, {.bytes = 32_KiB, .sent_at = now});
  EXPECT_EQ(probe(8ms), 1500us);
  EXPECT_EQ(probe(8ms), 0ms);
}

}  // namespace
}  // namespace baton::host
