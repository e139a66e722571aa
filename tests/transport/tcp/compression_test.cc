// Compressed chunks: the codec, its threads, and what a destination makes of sound and of garbled ones.
#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "simulation/vm/base/text.h"
#include "tests/transport/tcp/rig.h"
#include "transport/tcp/compression/codec.h"

namespace baton::transport {
namespace {

using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Buffer = std::vector<std::byte>;

const VmName kVm{"vm"};
constexpr size_t kPages = 256;

std::shared_ptr<Memory> text(size_t pages) {
  auto memory = std::make_shared<Memory>(pages);
  for (size_t page = 0; page < pages; ++page)
    sim::fill_with_text(std::span{memory->bytes}.subspan(page * kPageSize, kPageSize), sim::draw(1, page));
  return memory;
}

Buffer compressed(std::span<std::byte> bytes) {
  Buffer payload(bytes.size());
  payload.resize(Encoder{}.compress(std::array{bytes}, Encoder::kUsualLevel, payload));
  return payload;
}

TEST(Codec, TheWorkloadsTextShrinksAsTheyPromise) {
  for (const size_t pages : {kPages / 4, kPages}) {
    const auto memory = text(pages);
    EXPECT_NEAR(Bytes{compressed(memory->bytes).size()}.real() / Bytes{memory->bytes.size()}.real(), 0.30, 0.02);
  }
}

TEST(Codec, ASampleTellsTextFromRandomBytes) {
  const auto noise = Memory::random(kPages);
  const auto words = text(kPages);
  for (uint64_t page = 0; page + 8 < kPages; ++page) {
    const peer::Chunk scattered = chunk({page, 2, page + 3, 1, page + 5, 3}).chunk();
    EXPECT_FALSE(looks_compressible(noise->locate(scattered))) << page;
    EXPECT_TRUE(looks_compressible(words->locate(scattered))) << page;
  }
  EXPECT_FALSE(looks_compressible({}));
}

TEST(Codec, WhatDoesNotShrinkIsNotCompressed) {
  EXPECT_THAT(compressed(Memory::random(4)->bytes), IsEmpty());
}

// The pages that are written will be sent again, but no others.
TEST(Codec, PagesThatNobodyWritesArriveWholeBesideOneThatIsBeingWritten) {
  const auto memory = text(16);
  const Buffer first(memory->bytes.begin(), memory->bytes.begin() + kPageSize);
  for (size_t page = 1; page < 16; ++page) std::ranges::copy(first, &memory->bytes[page * kPageSize]);
  const Buffer before = memory->bytes;
  // Through the kernel, as another process would, and so unseen by the thread sanitizer.
  const std::jthread guest([&](const std::stop_token& stop) {
    const Descriptor zeros{::open("/dev/zero", O_RDONLY | O_CLOEXEC)};
    while (!stop.stop_requested()) {
      ::syscall(SYS_read, zeros.get(), memory->bytes.data(), kPageSize);
      const iovec from{const_cast<std::byte*>(first.data()), kPageSize};
      const iovec to{memory->bytes.data(), kPageSize};
      ::syscall(SYS_process_vm_readv, ::getpid(), &to, 1, &from, 1, 0);
    }
  });
  Encoder encoder;
  Buffer payload(before.size());
  Buffer arrived(before.size());
  for (int copy = 0; copy < 2000; ++copy) {
    const size_t size = encoder.compress(std::array{std::span{memory->bytes}}, Encoder::kUsualLevel, payload);
    expand(std::span{payload}.first(size), std::array{std::span{arrived}});
    ASSERT_TRUE(std::equal(arrived.begin() + kPageSize, arrived.end(), before.begin() + kPageSize));
  }
}

class CompressedLink : public Loopback {
 protected:
  void SetUp() override {
    a.memory = text(kPages);
    b.memory = std::make_shared<Memory>(kPages);
    link = link_up(a, b);
    b.peers.admit(b.ups[0].link, kVm, AttemptNumber{1});
  }

  void send(Channel channel, peer::Frame frame, const Buffer& payload) {
    const auto owner = std::make_shared<Buffer>(payload);
    frame.mutable_chunk()->set_compressed_bytes(payload.size());
    a.peers.send_compressed(link, channel, std::move(frame), {*owner, owner});
  }

  std::string refusal_of(const peer::Frame& frame, const Buffer& payload) {
    send(1, frame, payload);
    run_until([&] { return !b.downs.empty(); });
    EXPECT_THAT(b.frames, IsEmpty());
    EXPECT_THAT(b.memory->bytes, Each(std::byte{}));
    return b.downs[0].why;
  }

  static int idle_threads() {
    int count = 0;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task"))
      count += ::sched_getscheduler(std::stoi(task.path().filename())) == SCHED_IDLE ? 1 : 0;
    return count;
  }

  TestHost& a = add_host("a");
  TestHost& b = add_host("b");
  LinkId link;
};

TEST_F(CompressedLink, CarriesScatteredPagesThatAnIdleThreadCompressed) {
  for (const Channel channel : {1U, 2U}) {
    const uint64_t first = (channel - 1) * 8;
    const peer::Frame frame = chunk({first, 8, first + 16, 8});
    const auto work = a.peers.compressor(link)->start(kVm, frame.chunk());
    ASSERT_TRUE(work);
    // On a machine with no idle processor this is slow, but it does end.
    while (work->stage() != Compression::Stage::kDone) std::this_thread::sleep_for(1ms);
    const Compressed result = work->result();
    EXPECT_LT(result.bytes.size(), frame.chunk().bytes() / 2);
    send(channel, frame, {result.bytes.begin(), result.bytes.end()});
  }
  run_until([&] { return b.frames.size() == 2; });
  EXPECT_GT(idle_threads(), 0);
  EXPECT_EQ(b.memory->landed, 2);
  std::fill(a.memory->bytes.begin() + 32 * kPageSize, a.memory->bytes.end(), std::byte{});
  EXPECT_TRUE(a.memory->bytes == b.memory->bytes);
}

TEST_F(CompressedLink, RandomBytesStartNoThread) {
  a.memory = Memory::random(kPages);
  // An earlier test's may still be exiting.
  const int before = idle_threads();
  EXPECT_FALSE(a.peers.compressor(link)->start(kVm, chunk({0, kPages}).chunk()));
  EXPECT_LE(idle_threads(), before);
}

TEST_F(CompressedLink, WorkThatIsGivenUpLetsGoOfTheVmsMemory) {
  for (int round = 0; round < 50; ++round) {
    std::vector<std::unique_ptr<Compression>> work;
    while (auto more = a.peers.compressor(link)->start(kVm, chunk({0, 16}).chunk())) work.push_back(std::move(more));
    ASSERT_GT(work.size(), a.peers.compressor(link)->depth());
  }
  while (a.memory.use_count() > 1) io_.run_for(1ms);
}

TEST_F(CompressedLink, AChunkThatIsNotAdmittedIsPassedOver) {
  send(1, chunk({0, kPages}, /*attempt=*/2), compressed(a.memory->bytes));
  a.peers.send_chunk(link, 1, chunk({0, 1}));
  run_until([&] { return b.frames.size() == 2; });
  EXPECT_EQ(b.memory->landed, 1);
}

TEST_F(CompressedLink, TheTestPointFlipsABitOfWhatLands) {
  b.peers.corrupt_next_chunk(kVm, AttemptNumber{1});
  send(1, chunk({0, kPages}), compressed(a.memory->bytes));
  run_until([&] { return !b.frames.empty(); });
  a.memory->bytes.front() ^= std::byte{1};
  EXPECT_TRUE(a.memory->bytes == b.memory->bytes);
}

TEST_F(CompressedLink, RefusesAChunkThatWouldExpandPastItsPages) {
  Buffer bomb(kLargestCompressedChunk.count(), std::byte{1});
  EXPECT_THAT(refusal_of(chunk({0, 1}), compressed(bomb)), HasSubstr("does not expand to its 4096 bytes"));
}

TEST_F(CompressedLink, RefusesAChunkThatFallsShortOfItsPages) {
  EXPECT_THAT(refusal_of(chunk({0, 2}), compressed(text(1)->bytes)), HasSubstr("it is shorter"));
}

TEST_F(CompressedLink, RefusesAChunkThatIsLargerThanAnyThatIsCompressed) {
  EXPECT_THAT(refusal_of(chunk({0, kPages + 1}), Buffer(100)), HasSubstr("cannot be compressed to 100"));
}

TEST_F(CompressedLink, RefusesAPayloadThatIsNoShorterThanItsPages) {
  EXPECT_THAT(refusal_of(chunk({0, 1}), Buffer(kPageSize)), HasSubstr("cannot be compressed to 4096"));
}

TEST_F(CompressedLink, RefusesBytesAfterTheCompressedData) {
  Buffer payload = compressed(text(1)->bytes);
  payload.emplace_back();
  EXPECT_THAT(refusal_of(chunk({0, 1}), payload), HasSubstr("not one Zstandard frame"));
}

TEST_F(Loopback, NothingIsCompressedForAPeerWhoseWelcomeDoesNotAllowIt) {
  TcpOptions legacy = options_for("b");
  legacy.versions = {1};
  TestHost& a = add_host("a");
  EXPECT_EQ(a.peers.compressor(link_up(a, add_host(legacy))), nullptr);
}

}  // namespace
}  // namespace baton::transport
