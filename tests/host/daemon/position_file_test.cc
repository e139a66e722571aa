// What a host reads back of the store's position.
#include "host/daemon/position_file.h"

#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "hypervisor/disk/disk.h"
#include "tests/support/scratch.h"

namespace baton::host {
namespace {

TEST(PositionFile, OutlivesAPowerCutThatEmptiesOrTearsTheFileThatIsNotSynced) {
  const testing::Scratch scratch;
  cluster::StorePosition position;
  position.set_timeline(7);
  position.set_revision(100);
  PositionFile(scratch.path()).keep(position);
  EXPECT_EQ(PositionFile::read(scratch.path()).revision(), 100);

  for (const char* left : {"", "\xff\xff"}) {
    std::ofstream(scratch.path() / ".store-position") << left;
    EXPECT_EQ(PositionFile::read(scratch.path()).revision(), 100);
  }
}

TEST(PositionFile, PrefersASyncedPositionOfALaterGeneration) {
  const testing::Scratch scratch;
  cluster::StorePosition position;
  position.set_timeline(7);
  position.set_generation(1);
  const std::string stale = position.SerializeAsString();
  position.set_generation(2);
  position.add_earlier_generations(1);
  PositionFile(scratch.path()).keep(position);
  std::ofstream(scratch.path() / ".store-position") << stale;
  EXPECT_EQ(PositionFile::read(scratch.path()).generation(), 2);
}

// What is written over a file's blocks may be undone by a power cut. The links keep each file that has had the name.
TEST(PositionFile, ReusesAFileOnlyForALaterRevision) {
  const testing::Scratch scratch;
  const std::filesystem::path path = scratch.path() / ".store-position";
  PositionFile file(scratch.path());
  cluster::StorePosition position;
  position.set_timeline(7);
  int kept = 0;
  const auto keep_reuses_a_file = [&] {
    position.set_revision(++kept);
    file.keep(position);
    std::string bytes;
    for (; !bytes.ends_with(position.SerializeAsString()); std::this_thread::sleep_for(1ms)) {
      bytes = hypervisor::Disk().read_small_file(path);
    }
    std::filesystem::create_hard_link(path, scratch.path() / std::to_string(kept));
    return std::filesystem::hard_link_count(path) > 2;
  };
  keep_reuses_a_file();
  keep_reuses_a_file();
  EXPECT_TRUE(keep_reuses_a_file());

  position.set_generation(2);
  keep_reuses_a_file();
  EXPECT_FALSE(keep_reuses_a_file());
  EXPECT_TRUE(keep_reuses_a_file());
}

TEST(PositionFile, RepeatsASyncThatFailed) {
  const testing::Scratch scratch;
  const std::filesystem::path folder = scratch.path() / "missing";
  cluster::StorePosition position;
  position.set_timeline(7);
  std::promise<void> promise;
  const std::future<void> synced = promise.get_future();
  PositionFile file(folder);
  file.keep(position);
  file.sync([&] { promise.set_value(); });
  ASSERT_EQ(synced.wait_for(200ms), std::future_status::timeout);

  std::filesystem::create_directory(folder);
  ASSERT_EQ(synced.wait_for(30s), std::future_status::ready);
  EXPECT_EQ(PositionFile::read(folder).timeline(), 7);
}

TEST(PositionFile, ConfirmsNoSyncWhileAnEarlierAgentsWriteMayStillLand) {
  const testing::Scratch scratch;
  const std::filesystem::path path = scratch.path() / ".store-position.synced";
  cluster::StorePosition position;
  position.set_timeline(7);
  std::promise<void> promise;
  const std::future<void> synced = promise.get_future();
  PositionFile file(scratch.path());
  hypervisor::Disk straggler;
  ASSERT_TRUE(straggler.with_lock(path, [&] {
    file.keep(position);
    file.sync([&] { promise.set_value(); });
    EXPECT_EQ(synced.wait_for(300ms), std::future_status::timeout);
    return straggler.overwrite(path, "");
  }));
  ASSERT_EQ(synced.wait_for(30s), std::future_status::ready);
  EXPECT_NE(straggler.read_small_file(path), "");
}

}  // namespace
}  // namespace baton::host
