// Chunks that arrive in pieces, and several times: each test decides when each byte is sent.
#include <thread>

#include "base/streaming_copy.h"
#include "tests/transport/tcp/rig.h"

namespace baton::transport {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

const VmName kVm{"vm"};

peer::Frame numbered(uint32_t number, const std::vector<uint64_t>& runs) {
  peer::Frame frame = chunk(runs);
  frame.mutable_chunk()->set_number(number);
  return frame;
}

TEST(StreamingCopy, CopiesExactlyItsBytesAtAnyAlignmentAndLength) {
  const std::vector<std::byte> from = Memory::random(3)->bytes;
  for (const size_t length : {0, 1, 63, 64, 65, 200, 9000}) {
    for (size_t offset = 0; offset < 70; ++offset) {
      std::vector<std::byte> to(from.size());
      std::vector<std::byte> expected(from.size());
      std::copy_n(&from[3], length, &expected[offset]);
      streaming_copy(std::span{from}.subspan(3, length), &to[offset]);
      ASSERT_EQ(to, expected) << length << " bytes at " << offset;
    }
  }
}

// With TLS and without. The destination has three channels, of which the last two are on workers.
class Copies : public Loopback, public ::testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kPages = 256;

  Copies() {
    b.memory = std::make_shared<Memory>(kPages);
    for (Channel channel = 0; channel <= 3; ++channel) {
      RogueConnection& connection = GetParam() ? add_rogue(b, certify(security::Role::kHost, "a")) : add_plain_rogue(b);
      connection.send(hello("a", "b", channel));
      run_until([&] { return !connection.frames.empty(); });
      channels.push_back(&connection);
    }
    b.peers.admit(b.ups.at(0).link, kVm, AttemptNumber{1});
  }

  TestHost& add_destination() {
    TcpOptions options = options_for("b");
    if (!GetParam()) options.certificates.clear();
    return add_host(options);
  }
  // Sends the header and the first of the payload, and waits until its landing has begun.
  void begin(Channel channel, const peer::Frame& frame, size_t bytes, char content) {
    const int begun = b.memory->begun;
    channels[channel]->send(frame);
    channels[channel]->send(std::string(bytes, content));
    run_until([&] { return b.memory->begun > begun; });
  }
  // Sends the rest. Returns whether the chunk was reported as state, and not as padding.
  bool finish(Channel channel, size_t bytes, char content) {
    b.frames.clear();
    channels[channel]->send(std::string(bytes, content));
    run_until([&] { return !b.frames.empty(); });
    EXPECT_EQ(b.frames[0].channel, channel);
    return !is_padding(b.frames[0].frame.chunk());
  }
  bool send_whole(Channel channel, const peer::Frame& frame, char content) {
    channels[channel]->send(frame);
    return finish(channel, frame.chunk().bytes(), content);
  }
  std::string first_page() const { return {reinterpret_cast<const char*>(b.memory->bytes.data()), kPageSize}; }

  TestHost& b = add_destination();
  std::vector<RogueConnection*> channels;
};
INSTANTIATE_TEST_SUITE_P(, Copies, ::testing::Bool(), [](const auto& info) { return info.param ? "Tls" : "Plain"; });

TEST_P(Copies, TheFirstToBeWholeCountsAndTheOneThatBeganFirstWritesNoMore) {
  begin(1, numbered(1, {0, 1}), 100, 'x');
  EXPECT_TRUE(send_whole(2, numbered(1, {0, 1}), 'x'));
  // By now the source may have put other bytes where the first copy is read from.
  EXPECT_FALSE(finish(1, kPageSize - 100, '?'));
  EXPECT_THAT(first_page(), Each('x'));
  EXPECT_EQ(b.memory->landed, 1);
}

TEST_P(Copies, ALateOneDoesNotOverwriteANewerPage) {
  EXPECT_TRUE(send_whole(1, numbered(1, {0, 1}), 'x'));
  EXPECT_TRUE(send_whole(1, numbered(2, {0, 1}), 'y'));
  EXPECT_FALSE(send_whole(2, numbered(1, {0, 1}), 'x'));
  EXPECT_THAT(first_page(), Each('y'));
}

// The destination would otherwise take it for state that comes after the last, and drop a copy that it has verified.
TEST_P(Copies, OneThatIsUnfinishedAtARevokeOrComesAfterItIsPadding) {
  begin(2, numbered(1, {0, 1}), 100, 'x');
  b.peers.revoke(kVm);
  std::ranges::fill(b.memory->bytes, std::byte{0});
  EXPECT_FALSE(finish(2, kPageSize - 100, 'x'));
  EXPECT_FALSE(send_whole(3, numbered(2, {0, 1}), 'x'));
  EXPECT_THAT(first_page(), Each('\0'));
}

TEST_P(Copies, EachChunkCountsOnceWhenItsCopiesRaceOnThreeThreads) {
  constexpr uint32_t kChunks = 2048;
  for (uint32_t number = 1; number <= kChunks; ++number) {
    for (const Channel channel : {1, 2, 3}) {
      channels[channel]->send(numbered(number, {number % kPages, 1}));
      channels[channel]->send(std::string(kPageSize, 'x'));
    }
    if (number % 4 == 0) run_until([&] { return b.frames.size() == 3 * size_t{number}; });
  }
  std::vector<int> counted(kChunks);
  for (const auto& [channel, frame] : b.frames) counted.at(frame.chunk().number() - 1) += !is_padding(frame.chunk());
  EXPECT_THAT(counted, Each(1));
  EXPECT_EQ(b.memory->landed, kChunks);
}

TEST_P(Copies, AnAbsurdNumberTakesTheLinkDownBeforeItCostsMemory) {
  EXPECT_TRUE(send_whole(2, numbered(kMostNumberedChunks, {0, 1}), 'x'));
  channels[2]->send(numbered(kMostNumberedChunks + 1, {0, 1}));
  run_until([&] { return !b.downs.empty(); });
  EXPECT_THAT(b.downs[0].why, HasSubstr("number is absurd"));
}

// The receiver sleeps until the kernel holds the rest of a chunk, and must not wait for a byte more. With TLS, it has
// by then taken in part of a record, of which it can read nothing yet.
TEST_P(Copies, TheLastByteOfAChunkWakesTheReceiverAndSoDoesASmallFrameAfterIt) {
  for (const size_t late : {1, 100, 3000}) {
    b.frames.clear();
    const int begun = b.memory->begun;
    channels[1]->send(chunk({0, 1}));
    run_until([&] { return b.memory->begun > begun; });
    channels[1]->send_all_but(late, std::string(kPageSize, 'x'), [this] { io_.run_for(20ms); });
    run_until([&] { return b.frames.size() == 1; });
    channels[1]->send(ping(late));
    run_until([&] { return b.frames.size() == 2; });
  }
}

TEST(LandOnce, LetsDifferentChunksLandAtOnceButNotTwoCopiesOfOne) {
  Admission admission{LinkId{1}, AttemptNumber{1}, nullptr};
  std::vector<std::string> steps;
  std::jthread copy;
  admission.land_once(1, [&] {
    copy = std::jthread([&] { admission.land_once(1, [&] { return steps.emplace_back("copy"), true; }); });
    std::jthread([&] { admission.land_once(2, [&] { return steps.emplace_back("other"), true; }); }).join();
    // Time for the copy to get in, if it could.
    std::this_thread::sleep_for(50ms);
    return steps.emplace_back("first"), true;
  });
  copy.join();
  EXPECT_THAT(steps, ElementsAre("other", "first"));
}

}  // namespace
}  // namespace baton::transport
