// Links between hosts that keep the rules: negotiation, frames, and chunks.
#include <netdb.h>

#include <numeric>

#include "tests/transport/tcp/rig.h"

namespace baton::transport {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

const VmName kVm{"vm"};

class Negotiation : public Loopback {
 protected:
  TestHost& add_speaker(const std::string& name, std::vector<uint32_t> versions) {
    TcpOptions options = options_for(name);
    options.versions = std::move(versions);
    return add_host(options);
  }

  void expect_version(std::vector<uint32_t> source, std::vector<uint32_t> destination, uint32_t version) {
    TestHost& a = add_speaker("a", std::move(source));
    TestHost& b = add_speaker("b", std::move(destination));
    link_up(a, b);
    EXPECT_EQ(a.ups.at(0).version, version);
    EXPECT_EQ(b.ups.at(0).version, version);
    EXPECT_EQ(a.ups.at(0).peer, b.name);
    EXPECT_EQ(b.ups.at(0).peer, a.name);
  }
};

TEST_F(Negotiation, ChoosesTheNewestVersionThatBothSpeak) {
  expect_version({1, 2}, {1, 2}, 2);
  expect_version({1, 2}, {1}, 1);
  expect_version({1}, {1, 2}, 1);
  expect_version({1, 2, 9}, {1, 2}, 2);
}

TEST_F(Negotiation, RefusesAnUnknownVersionAsIncompatible) {
  TestHost& a = add_speaker("a", {9});
  TestHost& b = add_host("b");
  a.dial(b);
  run_until([&] { return !a.downs.empty(); });
  EXPECT_EQ(a.downs[0].failure, LinkFailure::kIncompatible);
  EXPECT_THAT(a.downs[0].why, HasSubstr("b speaks only 1, 2, 3"));
  EXPECT_THAT(b.ups, IsEmpty());
}

using Dial = Loopback;

TEST_F(Dial, ResolvesAName) {
  if (::gethostbyname("localhost") == nullptr) GTEST_SKIP() << "localhost does not resolve: /etc/hosts lacks it";
  TcpOptions options = options_for("b");
  options.listen = "localhost:0";
  TestHost& a = add_host("a");
  TestHost& b = add_host(options);
  a.peers.dial(b.name, "localhost:" + std::to_string(b.peers.port()));
  run_until([&] { return !a.ups.empty(); });
}

TEST_F(Dial, FailsIfNothingListensThere) {
  TestHost& a = add_host("a");
  a.peers.dial(HostName{"b"}, "127.0.0.1:1");
  EXPECT_THAT(a.downs, IsEmpty());
  run_until([&] { return !a.downs.empty(); });
  EXPECT_THAT(a.downs[0].why, HasSubstr("Connection refused"));
  EXPECT_EQ(a.downs[0].failure, LinkFailure::kRefused);
}

TEST_F(Dial, GivesUpOnAHostThatNeverAnswers) {
  TcpOptions options = options_for("a");
  options.dial_timeout = 50ms;
  TestHost& a = add_host(options);
  const boost::asio::ip::tcp::acceptor silent{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  a.peers.dial(HostName{"b"}, "127.0.0.1:" + std::to_string(silent.local_endpoint().port()));
  run_until([&] { return !a.downs.empty(); });
  EXPECT_THAT(a.downs[0].why, HasSubstr("no answer"));
}

TEST_F(Dial, GivesUpOnALinkWhoseLaterChannelIsNeverAnswered) {
  TcpOptions options = options_for("a");
  options.certificates.clear();
  options.channel_timeout = 1s;
  TestHost& a = add_host(options);
  // It welcomes the first two connections, and leaves the rest in its backlog.
  boost::asio::ip::tcp::acceptor door{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  const LinkId link = a.peers.dial(HostName{"b"}, "127.0.0.1:" + std::to_string(door.local_endpoint().port()));
  peer::Frame welcome;
  welcome.mutable_welcome()->set_version(2);
  std::string bytes;
  append_header(welcome, bytes);
  std::array connections = {door.accept(), door.accept()};
  for (auto& connection : connections) connection.send(boost::asio::buffer(bytes));
  run_until([&] { return !a.ups.empty(); });

  peer::Frame padding;
  padding.mutable_chunk()->set_bytes(kPageSize);
  a.peers.send_chunk(link, 2, padding);
  run_until([&] { return !a.downs.empty(); });
  EXPECT_THAT(a.downs[0].why, HasSubstr("no answer on channel 2"));
}

// Its listener's backlog is full, so the kernel drops the SYN and sends the next a second later.
TEST_F(Dial, GivesAChannelLongerToConnectThanItMayLaterStall) {
  TcpOptions options = options_for("a");
  options.certificates.clear();
  options.longest_stall = 100ms;
  TestHost& a = add_host(options);
  boost::asio::ip::tcp::acceptor door{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  door.listen(/*backlog=*/0);
  a.peers.dial(HostName{"b"}, "127.0.0.1:" + std::to_string(door.local_endpoint().port()));
  io_.run_for(1500ms);
  EXPECT_THAT(a.downs, IsEmpty());
}

// With TLS and without. `a` has 16 MiB of random memory, and `b` has as much of zeros.
class Link : public Loopback, public ::testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kPages = 4096;

  Link() {
    a.memory = Memory::random(kPages);
    b.memory = std::make_shared<Memory>(kPages);
  }

  TestHost& add(const std::string& name) {
    TcpOptions options = options_for(name);
    if (!GetParam()) options.certificates.clear();
    return add_host(options);
  }
  void admit() { b.peers.admit(b.ups.at(0).link, kVm, AttemptNumber{1}); }
  void await_frames(const TestHost& host, size_t count) {
    run_until([&] { return host.frames.size() >= count; });
  }
  bool nothing_landed() const { return b.memory->bytes == Memory{kPages}.bytes; }
  int bits_that_differ() const {
    return std::transform_reduce(a.memory->bytes.begin(), a.memory->bytes.end(), b.memory->bytes.begin(), 0,
                                 std::plus{},
                                 [](auto x, auto y) { return std::popcount(std::to_integer<uint8_t>(x ^ y)); });
  }

  TestHost& a = add("a");
  TestHost& b = add("b");
  const LinkId link = link_up(a, b);
};
INSTANTIATE_TEST_SUITE_P(, Link, ::testing::Bool(), [](const auto& info) { return info.param ? "Tls" : "Plain"; });

TEST_P(Link, KeepsFramesInOrderBothWays) {
  for (uint64_t stamp = 0; stamp < 20'000; ++stamp) {
    a.peers.send(link, ping(stamp));
    b.peers.send(b.ups[0].link, ping(stamp));
  }
  for (const TestHost* host : {&a, &b}) {
    await_frames(*host, 20'000);
    for (uint64_t stamp = 0; stamp < 20'000; ++stamp) ASSERT_EQ(host->frames[stamp].frame.ping().stamp(), stamp);
  }
}

TEST_P(Link, HoldsWhatIsSentBeforeItIsUp) {
  const LinkId second = a.dial(b);
  a.peers.send(second, ping(1));
  a.peers.send_chunk(second, 3, chunk({0, 1}));
  await_frames(b, 2);
  EXPECT_THAT(a.downs, IsEmpty());
}

TEST_P(Link, CarriesAMebibyteOfMachineState) {
  peer::Frame frame;
  frame.mutable_finish()->set_machine_state(std::string(1 << 20, 'x'));
  a.peers.send(link, frame);
  await_frames(b, 1);
  EXPECT_EQ(b.frames[0].frame.finish().machine_state(), frame.finish().machine_state());
}

TEST_P(Link, SendsTwiceOnTwoConnections) {
  a.peers.send_twice(link, ping(1));
  await_frames(b, 2);
  b.peers.send_twice(b.ups[0].link, ping(2));
  await_frames(a, 2);
  for (const TestHost* host : {&a, &b}) {
    EXPECT_THAT((std::array{host->frames[0].channel, host->frames[1].channel}), UnorderedElementsAre(0, 1));
  }
}

TEST_P(Link, SendsAGrantOnEveryConnectionThatIsOpen) {
  a.peers.send_chunk(link, 3, chunk({0, 1}));
  await_frames(b, 1);
  b.frames.clear();
  a.peers.send_twice(link, ping(1));
  b.peers.send_twice(b.ups[0].link, ping(2));
  for (const TestHost* host : {&a, &b}) {
    await_frames(*host, 3);
    const auto& frames = host->frames;
    EXPECT_THAT((std::array{frames[0].channel, frames[1].channel, frames[2].channel}), UnorderedElementsAre(0, 1, 3));
  }
}

TEST_P(Link, LandsScatteredPagesFromEveryChannel) {
  admit();
  for (uint64_t page = 0; page < kPages; page += 64) {
    a.peers.send_chunk(link, 1 + page / 64 % kMaxChannels, chunk({page + 63, 1, page, 40, page + 40, 23}));
  }
  await_frames(b, kPages / 64);
  EXPECT_EQ(bits_that_differ(), 0);
  EXPECT_EQ(b.memory->begun, kPages / 64);
  EXPECT_EQ(b.memory->landed, kPages / 64);
}

TEST_P(Link, LosesNoChunkWhenAWorkerOutrunsTheAgent) {
  admit();
  for (uint64_t page = 0; page < 3 * kPages; ++page) a.peers.send_chunk(link, 2, chunk({page % kPages, 1}));
  run_until([&] { return !b.frames.empty(); });
  std::this_thread::sleep_for(200ms);
  await_frames(b, 3 * kPages);
  EXPECT_EQ(bits_that_differ(), 0);
}

TEST_P(Link, ReportsButThrowsAwayChunksOfAnotherAttemptOrLinkAndPadding) {
  admit();
  peer::Frame padding;
  padding.mutable_chunk()->set_bytes(100'000);
  a.peers.send_chunk(link, 1, padding);
  a.peers.send_chunk(link, 1, chunk({0, 64}, /*attempt=*/2));
  a.peers.send_chunk(link_up(a, b), 1, chunk({0, 64}));
  await_frames(b, 3);
  EXPECT_TRUE(nothing_landed());
}

TEST_P(Link, SendsPaddingForAVmThatHasGone) {
  admit();
  a.memory = nullptr;
  a.peers.send_chunk(link, 1, chunk({0, 2}));
  await_frames(b, 1);
  EXPECT_TRUE(is_padding(b.frames[0].frame.chunk()));
  EXPECT_EQ(b.memory->begun, 0);
}

TEST_P(Link, LandsNothingOnceRevokeHasReturned) {
  admit();
  for (uint64_t i = 0; i < 256; ++i) a.peers.send_chunk(link, 1 + i % 4, chunk({i % 16 * 256, 256}));
  await_frames(b, 4);
  b.peers.revoke(kVm);
  EXPECT_EQ(b.memory.use_count(), 1);
  std::ranges::fill(b.memory->bytes, std::byte{0});
  await_frames(b, 256);
  EXPECT_TRUE(nothing_landed());
}

TEST_P(Link, LandsNothingFromAnOldLinkOnceANewOneIsAdmitted) {
  link_up(a, b);
  admit();
  for (uint64_t i = 0; i < 256; ++i) a.peers.send_chunk(link, 1 + i % 4, chunk({i % 16 * 256, 256}));
  await_frames(b, 4);
  b.peers.admit(b.ups.at(1).link, kVm, AttemptNumber{1});
  std::ranges::fill(b.memory->bytes, std::byte{0});
  await_frames(b, 256);
  EXPECT_TRUE(nothing_landed());
}

TEST_P(Link, GoesDownOnAChunkThatDoesNotFitTheVm) {
  b.memory = std::make_shared<Memory>(1);
  admit();
  a.peers.send_chunk(link, 2, chunk({1, 1}));
  run_until([&] { return !a.downs.empty() && !b.downs.empty(); });
  EXPECT_THAT(b.downs[0].why, HasSubstr("does not fit VM vm"));
}

TEST_P(Link, TellsOnlyThePeerOfAHangUp) {
  a.peers.hang_up(link);
  a.peers.send(link, ping(1));
  run_until([&] { return !b.downs.empty(); });
  EXPECT_THAT(a.downs, IsEmpty());
  EXPECT_THAT(b.frames, IsEmpty());
}

TEST_P(Link, FlipsOneBitOnceAtEitherEndForATest) {
  admit();
  for (TestHost* host : {&a, &b}) {
    host->peers.corrupt_next_chunk(kVm, AttemptNumber{1});
    b.frames.clear();
    for (const uint64_t page : {size_t{0}, kPages / 2}) a.peers.send_chunk(link, 1, chunk({page, kPages / 2}));
    await_frames(b, 2);
    EXPECT_EQ(bits_that_differ(), 1);
  }
}

}  // namespace
}  // namespace baton::transport
