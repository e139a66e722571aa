// Peers that are not who they say, or are slow, oversized or garbled.
#include <fstream>

#include "security/certificates.h"
#include "tests/transport/tcp/rig.h"

namespace baton::transport {
namespace {

using security::Role;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

// `b` is the target. It has a link from a bystander, which must come through every test unharmed.
class Refusal : public Loopback {
 protected:
  void TearDown() override {
    b.frames.clear();
    bystander.peers.send(bystanders_link, ping(1));
    run_until([&] { return !b.frames.empty(); });
    EXPECT_THAT(bystander.downs, IsEmpty());
  }

  RogueConnection& add_rogue_host() { return add_rogue(b, certify(Role::kHost, "a")); }
  RogueConnection& add_welcomed_rogue() {
    RogueConnection& rogue = add_rogue_host();
    rogue.send(hello("a", "b"));
    run_until([&] { return !rogue.frames.empty(); });
    return rogue;
  }

  void expect_dropped(RogueConnection& rogue, const std::string& reason) {
    run_until([&] { return !rogue.ended.empty() && !b.refusals.empty(); });
    EXPECT_THAT(b.refusals, ElementsAre(HasSubstr(reason)));
    b.refusals.clear();
  }
  void expect_told(RogueConnection& rogue, const std::string& reason) {
    expect_dropped(rogue, reason);
    EXPECT_EQ(rogue.frames.at(0).welcome().version(), 0);
    EXPECT_FALSE(rogue.frames.at(0).welcome().incompatible());
    EXPECT_THAT(rogue.frames.at(0).welcome().refusal(), HasSubstr(reason));
  }
  void expect_link_down(const TestHost& host, const std::string& reason) {
    run_until([&] { return !host.downs.empty(); });
    EXPECT_THAT(host.downs[0].why, HasSubstr(reason));
  }

  TestHost& b = add_host("b");
  TestHost& bystander = add_host("bystander");
  const LinkId bystanders_link = link_up(bystander, b);
};

TEST_F(Refusal, OfAPeerWithoutTls) {
  RogueConnection& rogue = add_plain_rogue(b);
  rogue.send(hello("a", "b"));
  expect_dropped(rogue, "TLS failed");
}

TEST_F(Refusal, OfAnOlderTls) {
  expect_dropped(add_rogue(b, certify(Role::kHost, "a"), TLS1_2_VERSION), "unsupported protocol");
}

TEST_F(Refusal, OfAPeerWithoutACertificate) {
  expect_dropped(add_rogue(b), "did not return a certificate");
}

TEST_F(Refusal, OfACertificateFromAnotherAuthority) {
  expect_dropped(add_rogue(b, certify(Role::kHost, "a", "theirs")), "certificate was refused");
}

TEST_F(Refusal, OfEveryRoleButHost) {
  for (const Role role : {Role::kViewer, Role::kOperator, Role::kController}) {
    RogueConnection& rogue = add_rogue(b, certify(role, "a"));
    rogue.send(hello("a", "b"));
    expect_told(rogue, "only a host's will do");
  }
}

TEST_F(Refusal, OfAHostThatClaimsAnothersName) {
  RogueConnection& rogue = add_rogue_host();
  rogue.send(hello("bystander", "b"));
  expect_told(rogue, "the certificate is that of a");
}

TEST_F(Refusal, OfAHelloForAnotherHost) {
  RogueConnection& rogue = add_rogue_host();
  rogue.send(hello("a", "c"));
  expect_told(rogue, "this host is b");
}

TEST_F(Refusal, OfAChannelForAnotherHostsLink) {
  add_welcomed_rogue();
  RogueConnection& thief = add_rogue(b, certify(Role::kHost, "thief"));
  thief.send(hello("thief", "b", 1));
  expect_told(thief, "link is not up");
}

TEST_F(Refusal, OfAConnectionThatTheLinkHasOrCannotHave) {
  add_welcomed_rogue();
  RogueConnection& twin = add_rogue_host();
  twin.send(hello("a", "b"));
  expect_told(twin, "already has that connection");
  RogueConnection& extra = add_rogue_host();
  extra.send(hello("a", "b", kMaxChannels + 1));
  expect_told(extra, "at most 16 channels");
}

TEST_F(Refusal, OfAFirstFrameThatIsNotASmallHello) {
  RogueConnection& rude = add_rogue_host();
  rude.send(ping(1));
  expect_told(rude, "must be a Hello");
  RogueConnection& large = add_rogue_host();
  large.send(lengths(2000, 0));
  expect_told(large, "oversized frame");
}

TEST_F(Refusal, OfTheWrongHostAtTheAddressThatWasDialled) {
  TestHost& a = add_host("a");
  a.peers.dial(HostName{"c"}, b.address());
  expect_link_down(a, "certificate of b, and not of c");
  EXPECT_EQ(b.ups.size(), 1);
}

TEST_F(Refusal, OfADestinationFromAnotherAuthority) {
  TcpOptions options = options_for("c");
  options.certificates = certify(Role::kHost, "c", "theirs");
  TestHost& a = add_host("a");
  a.dial(add_host(options));
  expect_link_down(a, "certificate was refused");
}

TEST_F(Refusal, OfAGarbledFrameEndsOnlyThatLink) {
  add_welcomed_rogue().send(lengths(3, 0) + "\xff\xff\xff");
  expect_link_down(b, "garbled frame");
}

TEST_F(Refusal, OfAnOversizedFrameEndsOnlyThatLink) {
  add_welcomed_rogue().send(lengths(UINT32_MAX, 0));
  expect_link_down(b, "oversized frame");
}

TEST_F(Refusal, OfAChunkOnTheControlConnection) {
  add_welcomed_rogue().send(chunk({0, 1}));
  expect_link_down(b, "a chunk came where none may");
}

TEST_F(Refusal, OfAPeerThatReadsNothing) {
  add_welcomed_rogue().reads = false;
  peer::Frame large;
  large.mutable_finish()->set_machine_state(std::string(100'000, 'x'));
  run_until([&] {
    b.peers.send(b.ups.back().link, large);
    return !b.downs.empty();
  });
  expect_link_down(b, "the peer is not reading");
}

TEST_F(Refusal, OfAPeersOldestLinkWhenItOpensTooMany) {
  TestHost& a = add_host("a");
  for (size_t i = 0; i <= TcpOptions{}.most_links_from_a_peer; ++i) link_up(a, b);
  expect_link_down(b, "too many newer links");
  EXPECT_EQ(b.downs[0].link, b.ups[1].link);
}

using Strangers = Loopback;

TEST_F(Strangers, AreDroppedIfTheyAreSlowToSayHello) {
  TcpOptions options = options_for("b");
  options.hello_timeout = 50ms;
  TestHost& b = add_host(options);
  add_plain_rogue(b);
  add_rogue(b, certify(Role::kHost, "a")).send(lengths(100, 0) + "a start");
  run_until([&] { return b.refusals.size() == 2; });
  EXPECT_THAT(b.refusals, ::testing::Each(HasSubstr("no Hello came")));
}

// A source ends its attempts on a refusal, but resumes them after a connection that has only closed.
TEST_F(Strangers, ThatAreOnlySlowAreNotToldThatTheyAreRefused) {
  TcpOptions options = options_for("b");
  options.hello_timeout = 500ms;
  RogueConnection& slow = add_rogue(add_host(options), certify(Role::kHost, "a"));
  slow.send(lengths(100, 0) + "a start");
  run_until([&] { return !slow.ended.empty(); });
  EXPECT_THAT(slow.frames, IsEmpty());
}

TEST_F(Strangers, CannotKeepARealPeerOutByCrowdingTheDoor) {
  TcpOptions options = options_for("b");
  options.most_strangers = 10;
  TestHost& b = add_host(options);
  for (int i = 0; i < 50; ++i) add_plain_rogue(b);
  run_until([&] { return b.refusals.size() == 40; });
  link_up(add_host("a"), b);
}

TEST_F(Strangers, HaveTheirHandshakesWithoutTheAgentsThread) {
  RogueConnection& rogue = add_rogue(add_host("b"), certify(Role::kHost, "a"));
  rogue.send(ping(1));
  // Nothing runs the hosts' loop.
  for (const Time deadline = Time::clock::now() + 30s; rogue.frames.empty() && Time::clock::now() < deadline;) {
    rogue.step();
  }
  ASSERT_EQ(rogue.frames.size(), 1);
  EXPECT_THAT(rogue.frames[0].welcome().refusal(), HasSubstr("Hello"));
}

TEST(PeerBudget, SlowsOnlyFramesThatBelongToNoAdmittedAttempt) {
  const auto admissions = std::make_shared<Admissions>();
  admissions->admit(VmName{"vm"}, std::make_shared<Admission>(LinkId{1}, AttemptNumber{1}, nullptr));
  PeerBudget budget{admissions};
  const Time now{1h};
  const auto after_many = [&](LinkId link, int frames) {
    for (int i = 1; i < frames; ++i) budget.charge(now, link, chunk({0, 1}), Bytes{20});
    return budget.charge(now, link, chunk({0, 1}), Bytes{20});
  };
  EXPECT_LE(after_many(LinkId{1}, 100'000), now);
  EXPECT_LE(after_many(LinkId{2}, 1000), now);
  EXPECT_GT(after_many(LinkId{2}, 100'000), now + 1s);
}

using Certificates = Loopback;

TEST_F(Certificates, MustBeTheHostsOwn) {
  TcpOptions options = options_for("a");
  options.name = HostName{"b"};
  EXPECT_THAT([&] { add_host(options); }, ThrowsMessage<std::runtime_error>(HasSubstr("not for host b")));
}

TEST_F(Certificates, AreReplacedWithoutBreakingLinks) {
  const TcpOptions options = options_for("b");
  TestHost& a = add_host("a");
  TestHost& b = add_host(options);
  const LinkId old_link = link_up(a, b);
  a.peers.send_twice(old_link, ping(1));
  run_until([&] { return b.frames.size() == 2; });

  TcpOptions newcomer = options_for("c");
  newcomer.certificates = certify(Role::kHost, "c", "next");
  security::save_certificates(options.certificates, security::load_certificates(certify(Role::kHost, "b", "next")));
  link_up(add_host(newcomer), b);
  a.peers.send(old_link, ping(2));
  run_until([&] { return b.frames.size() == 3; });
}

TEST_F(Certificates, StayAsTheyWereIfTheNewOnesAreUnusable) {
  const TcpOptions options = options_for("b");
  TestHost& b = add_host(options);
  TestHost& a = add_host("a");
  std::ofstream{options.certificates / security::kKeyFile} << "half a key";
  link_up(a, b);
}

}  // namespace
}  // namespace baton::transport
