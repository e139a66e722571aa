// What the agent makes of the memory that a VM shares with it: rounds of dirty pages, and places for chunks.
#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "hypervisor/client/mapped_state.h"
#include "hypervisor/client/shared_dirty_log.h"
#include "hypervisor/shape.h"

namespace baton::hypervisor {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class SharedMemory : public ::testing::Test {
 protected:
  static vm::Sharing sharing() {
    vm::Sharing sharing;
    sharing.set_pages(200);
    sharing.add_window_sizes(4096);
    return sharing;
  }

  void write(uint64_t page) { vm->dirty_count() += static_cast<int64_t>(vm->dirty().set({page, 1})); }

  static std::vector<uint64_t> take(DirtyLog& log, uint64_t pages) {
    peer::Chunk chunk;
    log.take(kPage * pages, chunk);
    return {chunk.pages().begin(), chunk.pages().end()};
  }

  static peer::Chunk chunk_of(std::initializer_list<uint64_t> pages, Bytes size) {
    peer::Chunk chunk;
    chunk.mutable_pages()->Add(pages.begin(), pages.end());
    chunk.set_bytes(size.count());
    return chunk;
  }

  const std::shared_ptr<SharedLayout> vm = std::make_shared<SharedLayout>(sharing());
  MappedState agent{sharing(), Descriptor{::dup(vm->file().fd())}};
};

TEST_F(SharedMemory, LandingScatteredPagesInALargeVmAllocatesLittleMoreThanThosePages) {
  vm::Sharing large;
  large.set_pages((1024_MiB).count() / kPage.count());
  const SharedLayout process(large);
  MappedState state(large, Descriptor{::dup(process.file().fd())});
  state.before_landing(chunk_of({0, 1, 10'000, 1, 20'000, 1, 30'000, 1}, kPage * 4));
  EXPECT_LT(process.file().allocated(), MemoryFile::kUnit);
}

TEST_F(SharedMemory, AWorkerAllocatesAWholeUnitOnlyForALongRun) {
  vm::Sharing large;
  large.set_pages((1024_MiB).count() / kPage.count());
  const SharedLayout process(large);
  MappedState state(large, Descriptor{::dup(process.file().fd())});
  state.await_huge_pages(chunk_of({0, 1, 10'000, 1, 20'000, 1, 30'000, 1}, kPage * 4));
  EXPECT_EQ(process.file().allocated(), Bytes{});
  state.await_huge_pages(chunk_of({4096, 256}, kPage * 256));
  EXPECT_GE(process.file().allocated(), MemoryFile::kUnit);
  EXPECT_LT(process.file().allocated(), MemoryFile::kUnit * 2);
}

// An agent maps the files of VMs that were started before it was upgraded.
TEST(MemoryFile, KeepsTheSizesThatEarlierVersionsExpect) {
  for (const auto& [size, file_size] : {std::pair{4_MiB, 4_MiB + 4_KiB}, std::pair{65_MiB, 65_MiB + 4_KiB},
                                        std::pair{257_MiB, 264_MiB + 4_KiB}, std::pair{64_GiB, 64_GiB + 8_KiB}}) {
    EXPECT_EQ(Bytes{static_cast<uint64_t>(::lseek(MemoryFile("test", size).fd(), 0, SEEK_END))}, file_size);
  }
}

TEST(MemoryFile, AllocatingTheLastUnitKeepsWhatWasWrittenAndStaysSealed) {
  const MemoryFile file("test", 35_MiB + 12_KiB);
  file.bytes((33_MiB).count(), 1)[0] = std::byte{7};
  file.allocate(file.size().count() - 1, 1);
  EXPECT_EQ(file.bytes((33_MiB).count(), 1)[0], std::byte{7});
  EXPECT_GE(file.allocated(), 3_MiB);
  EXPECT_LT(file.allocated(), 4_MiB);
  EXPECT_NE(::ftruncate(file.fd(), 0), 0);
}

TEST(MemoryFile, AUnitThatIsBeingFilledWithSmallPagesIsLeftToThem) {
  const MemoryFile file("test", 64_MiB);
  file.allocate_pages(0, (1_MiB).count());
  const Bytes before = file.allocated();
  EXPECT_TRUE(file.try_allocate_unit(0));
  EXPECT_LE(file.allocated(), before + 4_KiB);
}

TEST(SharedLayout, OnlyALargeWindowIsAllocatedBeforeItsUseAndAllOfItIsGivenBack) {
  vm::Sharing sharing;
  sharing.set_pages(200);
  for (const Bytes size : {8_MiB, 8_MiB, 1_MiB}) sharing.add_window_sizes(size.count());
  const SharedLayout layout(sharing);
  layout.allocate_window(2);
  EXPECT_EQ(layout.file().allocated(), Bytes{});
  layout.allocate_window(0);
  layout.allocate_window(1);
  EXPECT_EQ(layout.file().allocated(), 14_MiB);
  layout.release_windows();
  EXPECT_EQ(layout.file().allocated(), Bytes{});
}

TEST_F(SharedMemory, TheFirstRoundIsThePopulatedPagesInRuns) {
  vm->populated().set({0, 100});
  vm->populated().set({199, 1});
  SharedDirtyLog log(vm);
  EXPECT_EQ(log.round_left(), kPage * 101);
  EXPECT_THAT(take(log, 70), ElementsAre(0, 70));
  EXPECT_THAT(take(log, 70), ElementsAre(70, 30, 199, 1));
  EXPECT_THAT(take(log, 70), IsEmpty());
}

TEST_F(SharedMemory, APageWrittenAgainWaitsForTheNextRoundAndItsNeighboursGoLast) {
  vm->populated().set({0, 128});
  SharedDirtyLog log(vm);
  write(5);
  write(5);
  EXPECT_EQ(log.dirtied(), kPage);
  EXPECT_THAT(take(log, 200), ElementsAre(64, 64, 0, 5, 6, 58));
  EXPECT_EQ(log.round_left(), Bytes{});

  log.begin_round();
  EXPECT_EQ(log.dirtied(), Bytes{});
  EXPECT_THAT(take(log, 200), ElementsAre(5, 1));
}

TEST_F(SharedMemory, SamplingSeesWritesToDirtyPagesAndChangesNoRound) {
  vm->populated().set({0, 10});
  SharedDirtyLog log(vm);
  for (int sample = 0; sample < 3; ++sample) {
    write(5);
    EXPECT_EQ(log.dirtied(), kPage);
    EXPECT_EQ(log.sample_writes(), kPage);
    EXPECT_EQ(log.dirtied(), kPage);
  }
  EXPECT_EQ(log.sample_writes(), Bytes{});
  EXPECT_THAT(take(log, 200), ElementsAre(0, 5, 6, 4));

  write(7);
  log.begin_round();
  EXPECT_EQ(log.sample_writes(), kPage);
  EXPECT_EQ(log.dirtied(), Bytes{});
  EXPECT_THAT(take(log, 200), ElementsAre(5, 1, 7, 1));
}

// An undone pause and a resumed link keep their log, and a new attempt has a new one.
TEST_F(SharedMemory, NoWriteIsLostInAnyOrderOfSamplesRoundsAndAttempts) {
  const uint64_t pages = vm->sharing().pages();
  vm->populated().set({0, pages});
  std::mt19937 random(1);
  std::vector<int> source(pages, 1);
  for (int attempt = 0; attempt < 200; ++attempt) {
    std::vector<int> destination(pages);
    SharedDirtyLog log(vm);
    const auto send = [&](uint64_t most) {
      const std::vector<uint64_t> runs = take(log, most);
      for (size_t at = 0; at < runs.size(); at += 2)
        std::copy_n(&source[runs[at]], runs[at + 1], &destination[runs[at]]);
    };
    for (int step = 0; step < 300; ++step) {
      const uint64_t page = random() % pages;
      ++source[page];
      write(page);
      if (random() % 4 == 0) log.sample_writes();
      if (random() % 4 == 0) send(random() % 20);
      if (random() % 50 == 0) log.begin_round();
    }
    const bool fails = attempt % 3 == 0;
    if (fails) continue;
    log.begin_round();
    log.sample_writes();
    send(pages);
    ASSERT_EQ(destination, source);
    ASSERT_EQ(log.dirtied() + log.round_left(), Bytes{});
  }
}

TEST_F(SharedMemory, ANewRoundKeepsWhatWasLeftOfTheLast) {
  vm->populated().set({0, 10});
  SharedDirtyLog log(vm);
  take(log, 4);
  write(0);
  write(9);
  log.begin_round();
  EXPECT_EQ(log.round_left(), kPage * 7);
  EXPECT_THAT(take(log, 200), ElementsAre(0, 1, 4, 6));
}

TEST_F(SharedMemory, ANewRoundKeepsPagesThatTheLastHadPutOff) {
  vm->populated().set({0, 192});
  SharedDirtyLog log(vm);
  write(5);
  EXPECT_THAT(take(log, 10), ElementsAre(64, 10));
  write(199);
  log.begin_round();
  EXPECT_THAT(take(log, 200), ElementsAre(74, 118, 199, 1, 0, 64));
  EXPECT_EQ(log.round_left(), Bytes{});
}

// More words than one call deals with.
class LargeSharedMemory : public ::testing::Test {
 protected:
  static constexpr uint64_t kPages = (20_GiB).count() / kPage.count();

  static vm::Sharing sharing() {
    vm::Sharing sharing;
    sharing.set_pages(kPages);
    return sharing;
  }

  void write(hypervisor::Run run) { vm->dirty_count() += static_cast<int64_t>(vm->dirty().set(run)); }

  // Adds one to each page that the rest of the round holds.
  void take_round(DirtyLog& log) {
    while (!log.round_left().none()) {
      peer::Chunk chunk;
      log.take(64_MiB, chunk);
      ASSERT_TRUE(chunk.bytes() > 0 || log.round_left().none());
      for (int run = 0; run < chunk.pages_size(); run += 2) {
        for (uint64_t page = 0; page < chunk.pages(run + 1); ++page) ++times_sent[chunk.pages(run) + page];
      }
    }
  }

  const std::shared_ptr<SharedLayout> vm = std::make_shared<SharedLayout>(sharing());
  std::vector<uint8_t> times_sent = std::vector<uint8_t>(kPages);
};

TEST_F(LargeSharedMemory, TheFirstRoundHasEachPopulatedPageOnce) {
  vm->populated().set({0, kPages - 100});
  SharedDirtyLog log(vm);
  EXPECT_EQ(log.round_left(), kPage * kPages);
  take_round(log);
  EXPECT_EQ(std::count(times_sent.begin(), times_sent.end() - 100, 1), kPages - 100);
  EXPECT_EQ(std::count(times_sent.end() - 100, times_sent.end(), 0), 100);
}

TEST_F(LargeSharedMemory, ARoundBeginsWithoutReadingTheWholeBitmapAndStillCountsAllOfIt) {
  SharedDirtyLog log(vm);
  write({0, kPages});
  log.begin_round();
  EXPECT_NE(vm->dirty().word(vm->dirty().words() - 1), 0);
  EXPECT_EQ(log.round_left(), kPage * kPages);
  EXPECT_EQ(log.dirtied(), Bytes{});
  take_round(log);
  EXPECT_EQ(std::ranges::count(times_sent, 1), kPages);
  EXPECT_EQ(log.dirtied(), Bytes{});
}

TEST_F(LargeSharedMemory, ARoundThatBeginsDuringTheLastOnesSweepLosesNoPage) {
  vm->populated().set({0, kPages});
  SharedDirtyLog log(vm);
  write({0, kPages / 2});
  log.begin_round();
  write({3, 1});
  log.begin_round();
  take_round(log);
  EXPECT_EQ(std::ranges::count(times_sent, 0), 0);
  EXPECT_EQ(log.dirtied(), Bytes{});
}

TEST_F(LargeSharedMemory, SamplingBeforeARoundAndDuringItsSweepLosesNoPage) {
  SharedDirtyLog log(vm);
  write({0, kPages});
  EXPECT_NEAR(log.sample_writes().real() / (kPage * kPages).real(), 1, 0.01);
  EXPECT_EQ(log.dirtied(), kPage * kPages);
  write({kPages / 4, kPages - kPages / 4});
  log.begin_round();
  log.sample_writes();
  take_round(log);
  EXPECT_EQ(std::ranges::count(times_sent, 1), kPages);
  EXPECT_EQ(log.dirtied(), Bytes{});
}

TEST_F(LargeSharedMemory, ALongSearchThroughRewrittenPagesEndsWithAPage) {
  vm->populated().set({0, kPages});
  SharedDirtyLog log(vm);
  write({0, kPages});
  peer::Chunk chunk;
  log.take(kPage, chunk);
  EXPECT_EQ(chunk.bytes(), kPage.count());
  EXPECT_GT(log.round_left(), kPage * kPages / 2);
}

// Writers put a new version in a page and then set its bit. The reader copies the versions of the pages that it finds.
TEST(SharedBitmap, NoWriteIsMissedWhileWritersAndAReaderRace) {
  constexpr uint64_t kPages = 3 * kWordBits * kWordBits * kWordBits;
  constexpr uint64_t kPagesWritten = 48;
  constexpr uint64_t kStride = kPages / kPagesWritten;
  std::vector<uint64_t> storage(SharedBitmap::storage_for(kPages));
  const SharedBitmap bitmap(storage, kPages);
  std::array<std::atomic<uint64_t>, kPagesWritten> versions{};
  std::array<uint64_t, kPagesWritten> copies{};
  const auto copy = [&](size_t index, uint64_t /*word*/) {
    copies[index * kWordBits / kStride] = versions[index * kWordBits / kStride];
  };
  for (uint32_t trial = 0; trial < 300; ++trial) {
    std::atomic<int> writing = 2;
    const auto write = [&](uint32_t seed) {
      std::minstd_rand random(seed);
      for (int count = 0; count < 2000; ++count) {
        const uint64_t page = random() % kPagesWritten;
        ++versions[page];
        bitmap.set({page * kStride, 1});
      }
      --writing;
    };
    const std::jthread one(write, 2 * trial + 1);
    const std::jthread other(write, 2 * trial + 2);
    while (writing > 0) bitmap.drain(copy);
    bitmap.drain(copy);
    ASSERT_TRUE(std::equal(copies.begin(), copies.end(), versions.begin()));
  }
}

TEST(SharedBitmap, ClearRemovesWhatAnInterruptedDrainHasLeft) {
  constexpr uint64_t kPages = 200;
  std::vector<uint64_t> storage(SharedBitmap::storage_for(kPages));
  const SharedBitmap bitmap(storage, kPages);
  bitmap.set({0, kPages});
  EXPECT_ANY_THROW(bitmap.drain([](size_t, uint64_t) { throw std::runtime_error("the reader died"); }));
  bitmap.clear();
  EXPECT_THAT(storage, ::testing::Each(0));
}

TEST_F(SharedMemory, WhatLandsReachesTheVmAndIsMarked) {
  const peer::Chunk chunk = chunk_of({63, 2}, 8_KiB);
  agent.before_landing(chunk);
  agent.locate(chunk).at(0).back() = std::byte{7};
  agent.after_landing(chunk);
  EXPECT_EQ(vm->file().bytes(65 * kPage.count() - 1, 1)[0], std::byte{7});
  EXPECT_EQ(vm->landed().word(0), uint64_t{1} << 63);
  EXPECT_EQ(vm->landed().word(1), 1);
}

TEST_F(SharedMemory, AChunkThatDoesNotFitHasNoPlace) {
  for (const peer::Chunk& chunk : {chunk_of({199, 2}, 8_KiB), chunk_of({200, 1}, 4_KiB), chunk_of({1}, 4_KiB),
                                   chunk_of({1, 1}, 8_KiB), chunk_of({1, UINT64_MAX, 1, 2}, 4_KiB)}) {
    EXPECT_THAT(agent.locate(chunk), IsEmpty()) << chunk.ShortDebugString();
    agent.after_landing(chunk);
  }
  for (size_t word = 0; word < vm->landed().words(); ++word) EXPECT_EQ(vm->landed().word(word), 0);
}

TEST_F(SharedMemory, ADevicesChunkWrapsRoundItsWindow) {
  peer::Chunk chunk = chunk_of({}, 4_KiB);
  chunk.set_device(0);
  chunk.set_offset(3 * 4096 + 4000);
  EXPECT_THAT(agent.locate(chunk), ElementsAre(SizeIs(96), SizeIs(4000)));
  chunk.set_bytes(4097);
  EXPECT_THAT(agent.locate(chunk), IsEmpty());
  chunk.set_bytes(1);
  chunk.set_device(1);
  EXPECT_THAT(agent.locate(chunk), IsEmpty());
}

}  // namespace
}  // namespace baton::hypervisor
