// A guest's memory apart from QEMU's stream, with the test in QEMU's place.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <numeric>
#include <random>

#include "hypervisor/client/mapped_state.h"
#include "hypervisor/client/shared_dirty_log.h"
#include "hypervisor/handover/failure.h"
#include "qemu/pages/arriving_pages.h"
#include "qemu/pages/leaving_pages.h"
#include "tests/qemu/shim_frames.h"

namespace baton::qemu {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using namespace std::string_literals;

TEST(Splitter, GivesTheGuestsPagesInRunsHoweverItsInputIsCutUp) {
  std::vector<uint64_t> runs;
  Splitter splitter("pc.ram", 100, [&](hypervisor::Run run) { runs.insert(runs.end(), {run.first, run.count}); });
  ByteQueue frames;
  add_packet(frames, packet_of("pc.ram", {0, 1, 2, 99, 7, 8}));
  for (const std::byte& byte : frames.bytes()) splitter.add({&byte, 1});
  EXPECT_THAT(runs, ElementsAre(0, 3, 99, 1, 7, 2));
  EXPECT_EQ(splitter.stream().size(), 0);
}

TEST(Splitter, PutsOtherBlocksPagesIntoTheStreamInPlaceOfTheNextSync) {
  Splitter splitter("pc.ram", 100, {});
  ByteQueue frames;
  const std::string page(kPageSize, 'r');
  add_packet(frames, packet_of("rom", {1}), page);
  add_text(frames, FrameKind::kMain, "one");
  add_sync(frames, "two");
  add_sync(frames);
  splitter.add(frames.bytes());

  const hypervisor::SharedLayout layout(hypervisor::guest_memory(100));
  ArrivingPages arriving(layout);
  ASSERT_TRUE(ArrivingPages::begins(splitter.stream().bytes().front()));
  arriving.add(splitter.stream().bytes());
  EXPECT_EQ(text_of(arriving.for_qemu()), "onetwo\0\0\0\0\0\0\x10\x08\3rom"s + page);
  EXPECT_EQ(splitter.syncs(), 2);
}

TEST(Splitter, RefusesWhatItDoesNotKnow) {
  const std::function<void(Packet&)> changes[] = {
      [](Packet& packet) { packet.version = htobe32(2); },
      [](Packet& packet) { packet.flags = htobe32(2); },
      [](Packet& packet) { packet.zero_pages = htobe32(1); },
      [](Packet& packet) { packet.normal_pages = htobe32(129), packet.payload_size = htobe32(129 * kPageSize); },
      [](Packet& packet) { packet.offsets[0] = htobe64(100 * kPageSize); },
      [](Packet& packet) { packet.offsets[0] = htobe64(1); },
      [](Packet& packet) { packet.block.fill('x'); },
      [](Packet& packet) { packet.block[0] = 'x'; }};
  for (const auto& change : changes) {
    Packet packet = packet_of("pc.ram", {5});
    change(packet);
    ByteQueue frames;
    add_packet(frames, packet);
    EXPECT_THROW(Splitter("pc.ram", 100, [](hypervisor::Run) {}).add(frames.bytes()), GarbledFrame);
  }
  ByteQueue frames;
  add_text(frames, FrameKind::kMainAfterSync, "not the flag");
  EXPECT_THROW(Splitter("pc.ram", 100, {}).add(frames.bytes()), GarbledFrame);
}

// Both processes, and both agents.
class Pages : public ::testing::Test {
 protected:
  // Enough for batches that go to other threads.
  static constexpr uint64_t kPages = 16384;

  static std::unique_ptr<hypervisor::MappedState> map(const hypervisor::SharedLayout& guest) {
    vm::Sharing sharing;
    sharing.set_pages(1);
    const hypervisor::SharedLayout own(sharing);
    sharing.set_guest_pages(kPages);
    return std::make_unique<hypervisor::MappedState>(
        sharing, Descriptor{::dup(own.file().fd())},
        hypervisor::MappedState::GuestFiles{Descriptor{::dup(guest.file().fd())},
                                            Descriptor{::dup(guest.memory().fd())}});
  }

  void write(uint64_t page, uint8_t value) { memory->bytes(page * kPageSize + 9, 1)[0] = std::byte{value}; }

  void qemu_names(std::vector<uint64_t> pages) {
    ByteQueue frames;
    for (; !pages.empty(); pages.resize(pages.size() - std::min<size_t>(pages.size(), 128))) {
      add_packet(frames, packet_of("pc.ram", {pages.end() - std::min<int64_t>(std::ssize(pages), 128), pages.end()}));
    }
    add_sync(frames);
    leaving.add(frames.bytes());
    leaving.on_wake(passes, /*may_go_on=*/true);
  }
  void finish_scan() {
    while (leaving.is_scanning()) leaving.on_wake(passes, /*may_go_on=*/true);
  }
  void scan_all(uint64_t count = kPages) {
    std::vector<uint64_t> all(count);
    std::iota(all.begin(), all.end(), 0);
    qemu_names({});
    qemu_names(all);
    finish_scan();
    log.take_in_found();
  }
  void qemu_discards(DiscardedRange range) {
    memory->release(range.offset, range.length);
    ByteQueue frames;
    frames.add_frames(FrameKind::kDiscarded, std::as_bytes(std::span(&range, 1)));
    leaving.add(frames.bytes());
  }
  void scan(const std::vector<uint64_t>& pages, const std::vector<uint64_t>& left_from_the_last = {}) {
    leaving.scan(passes++);
    qemu_names(left_from_the_last);
    qemu_names(pages);
    finish_scan();
    log.begin_round();
  }

  // Returns the pages, as the guest numbers them.
  std::vector<uint64_t> send_round() {
    std::vector<uint64_t> sent;
    for (peer::Chunk chunk; log.take(1_MiB, chunk), chunk.bytes() > 0; chunk.Clear()) {
      const auto payload = source->locate(chunk);
      const auto places = destination->locate(chunk);
      destination->await_huge_pages(chunk);
      destination->before_landing(chunk);
      for (size_t part = 0; part < payload.size(); ++part) std::ranges::copy(payload[part], places.at(part).begin());
      destination->after_landing(chunk);
      for (int run = 0; run < chunk.pages_size(); run += 2) {
        for (uint64_t page = 0; page < chunk.pages(run + 1); ++page) sent.push_back(chunk.pages(run) + page - 1);
      }
    }
    return sent;
  }
  bool digests_agree() {
    arriving.on_machine_built();
    arriving.hash_all();
    return arriving.digest() == leaving.digest();
  }
  int permits_given() {
    std::array<char, 64> bytes{};
    return std::max(0, static_cast<int>(::recv(permits.second.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)));
  }

  uint64_t passes = 1;
  const std::shared_ptr<const hypervisor::MemoryFile> memory = hypervisor::guest_memory(kPages);
  std::pair<Descriptor, Descriptor> permits = hypervisor::socket_pair();
  LeavingPages leaving{memory, "pc.ram", std::move(permits.first), /*emulated=*/true};
  const std::shared_ptr<hypervisor::MappedState> source = map(leaving.layout());
  hypervisor::SharedDirtyLog log{{source, source->guest()}, /*first_page=*/1};
  const hypervisor::SharedLayout theirs{hypervisor::guest_memory(kPages)};
  ArrivingPages arriving{theirs};
  const std::shared_ptr<hypervisor::MappedState> destination = map(theirs);
};

TEST_F(Pages, ThatWereNeverTouchedOrAreZeroAreNeitherSentNorAllocated) {
  for (uint64_t page = 512; page < 1024; ++page) write(page, 1);
  write(5000, 1);
  write(9000, 0);
  const Bytes before = memory->allocated();
  scan_all();
  EXPECT_EQ(send_round().size(), 513);
  EXPECT_TRUE(digests_agree());
  EXPECT_EQ(memory->allocated(), before);
  EXPECT_LE(theirs.memory().allocated(), hypervisor::MemoryFile::kHugePage * 3);
}

TEST_F(Pages, AreAllocatedAheadOnlyWhereTheGuestUsesThem) {
  for (uint64_t page = 1024; page < 1536; ++page) write(page, 1);
  write(4096, 1);
  scan_all();
  leaving.tell_huge_pages();
  const std::array<uint32_t, 1> beyond{kPages};
  leaving.stream().add_frames(FrameKind::kHugePages, std::as_bytes(std::span(beyond)));
  arriving.add(leaving.stream().bytes());
  while (theirs.memory().resident_pages(1024 * kPageSize, 512 * kPageSize) < 512) std::this_thread::yield();
  EXPECT_LE(theirs.memory().allocated(), hypervisor::MemoryFile::kHugePage * 2);
}

TEST_F(Pages, ThatBecomeZeroAreSentOnlyIfTheDestinationHasOtherBytes) {
  write(3, 1);
  scan_all();
  EXPECT_THAT(send_round(), ElementsAre(3));
  write(3, 0);
  write(4, 0);
  scan({3, 4});
  EXPECT_THAT(send_round(), ElementsAre(3));
  EXPECT_TRUE(digests_agree());
}

TEST_F(Pages, ThatAnEmulatorStoppedWatchingAsItNamedThemAreFoundByTheNextScanThatNamesAny) {
  scan_all();
  write(3, 1);
  write(4, 1);
  scan({3, 4});
  EXPECT_THAT(send_round(), ElementsAre(3, 4));
  scan({});
  write(3, 2);
  write(9, 1);
  scan({9});
  EXPECT_THAT(send_round(), ElementsAre(3, 9));
  EXPECT_TRUE(digests_agree());
}

TEST_F(Pages, ThatAnEmulatorStoppedWatchingStaySuspectWhileItNamesOnlyDiscardsAndWhatItHadFoundBefore) {
  scan_all();
  write(3, 1);
  write(2, 1);
  scan({3});
  scan({}, /*left_from_the_last=*/{2});
  qemu_discards({8 * kPageSize, kPageSize});
  scan({});
  EXPECT_THAT(send_round(), ElementsAre(2, 3));
  write(3, 2);
  leaving.begin_stop_copy();
  finish_scan();
  log.begin_round();
  EXPECT_THAT(send_round(), ElementsAre(3));
  EXPECT_TRUE(digests_agree());
}

TEST_F(Pages, ThatAnEmulatorStoppedWatchingInTheLastScanAreFoundOnceTheGuestHasStopped) {
  scan_all();
  write(3, 1);
  write(4, 1);
  scan({3, 4});
  EXPECT_THAT(send_round(), ElementsAre(3, 4));
  write(4, 2);
  leaving.begin_stop_copy();
  finish_scan();
  log.begin_round();
  EXPECT_THAT(send_round(), ElementsAre(4));
  EXPECT_TRUE(digests_agree());
}

TEST_F(Pages, ThatQemuDiscardsAreSentAgainAsZeros) {
  write(3, 1);
  scan_all();
  send_round();
  qemu_discards({0, 8 * kPageSize});
  scan({});
  EXPECT_THAT(send_round(), ElementsAre(3));
  EXPECT_TRUE(digests_agree());
}

TEST_F(Pages, ThatQemuDiscardsBeforeTheyWereSentAreLeftOutUntilTheyAreWrittenAgain) {
  for (uint64_t page = 512; page < 1024; ++page) write(page, 1);
  write(3, 1);
  scan_all();
  qemu_discards({512 * kPageSize, 512 * kPageSize});
  scan({});
  EXPECT_THAT(send_round(), ElementsAre(3));
  EXPECT_TRUE(digests_agree());
  write(600, 2);
  scan({600});
  EXPECT_THAT(send_round(), ElementsAre(600));
  EXPECT_TRUE(digests_agree());
}

TEST_F(Pages, AllArriveThoughTheyAreWrittenBetweenTheirHashingAndTheirSending) {
  std::mt19937 random(1);
  for (uint64_t page = 0; page < kPages; page += 1 + random() % 2) write(page, 1);
  scan_all();
  for (int round = 0; round < 20; ++round) {
    std::vector<uint64_t> written(random() % 4000);
    for (uint64_t& page : written) write(page = random() % kPages, random() % 3);
    send_round();
    scan(written);
  }
  send_round();
  EXPECT_TRUE(digests_agree());
  EXPECT_TRUE(std::ranges::equal(memory->bytes(0, kPages * kPageSize), theirs.memory().bytes(0, kPages * kPageSize)));
}

TEST_F(Pages, ThatChangePlacesChangeTheDigest) {
  write(1, 1);
  write(2, 2);
  scan_all();
  write(1, 2);
  write(2, 1);
  send_round();
  EXPECT_FALSE(digests_agree());
}

TEST_F(Pages, ThatAStartingQemuWroteOnTheDestinationChangeTheDigest) {
  scan_all();
  EXPECT_THAT(send_round(), IsEmpty());
  theirs.memory().bytes(77 * kPageSize, 1)[0] = std::byte{1};
  EXPECT_FALSE(digests_agree());
}

TEST_F(Pages, MustAllBeNamedByTheFirstScan) {
  EXPECT_THROW(scan_all(kPages - 1), GarbledFrame);
}

TEST_F(Pages, AreNamedOnlyInAScanWhichLastsAWholeTurnAfterQemuHasReadItsLogs) {
  scan_all();
  EXPECT_EQ(permits_given(), 1);
  EXPECT_TRUE(leaving.is_parked());

  leaving.scan(passes);
  leaving.on_wake(passes, /*may_go_on=*/false);
  EXPECT_EQ(permits_given(), 0);
  leaving.on_wake(passes, /*may_go_on=*/true);
  qemu_names({});
  ++passes;
  qemu_names({});
  EXPECT_TRUE(leaving.is_scanning());
  qemu_names({});
  EXPECT_FALSE(leaving.is_scanning());
  EXPECT_EQ(permits_given(), 3);
  EXPECT_TRUE(leaving.is_parked());
}

TEST_F(Pages, LandBeforeQemuIsGivenAnyOfStopCopy) {
  ByteQueue frames;
  add_text(frames, FrameKind::kMain, "setup");
  leaving.add(frames.bytes());
  leaving.begin_stop_copy();
  add_text(frames = {}, FrameKind::kMain, " devices");
  leaving.add(frames.bytes());
  arriving.add(leaving.stream().bytes());
  EXPECT_EQ(text_of(arriving.for_qemu()), "setup");
  arriving.on_all_landed();
  EXPECT_EQ(text_of(arriving.for_qemu()), "setup devices");

  add_text(frames = {}, FrameKind::kPacket, "");
  EXPECT_THROW(arriving.add(frames.bytes()), handover::CorruptState);
}

TEST_F(Pages, HaveNoPlaceOutsideTheGuestsMemoryOrAcrossItsBeginning) {
  for (const std::vector<uint64_t>& pages : {std::vector<uint64_t>{kPages, 2}, {0, 2}, {0, 1, 1, 1}, {1, 1, 0, 1}}) {
    peer::Chunk chunk;
    chunk.mutable_pages()->Add(pages.begin(), pages.end());
    chunk.set_bytes(2 * kPageSize);
    EXPECT_THAT(destination->locate(chunk), IsEmpty());
  }
}

}  // namespace
}  // namespace baton::qemu
