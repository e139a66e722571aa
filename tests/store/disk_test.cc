// What a member's disk keeps, and what it says of itself, when a rebuild or a founding is cut short.
#include "store/member/disk.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>

#include "security/files.h"
#include "store/database/database.h"
#include "store/member/rules.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace fs = std::filesystem;

constexpr char kSegment[] = "member/wal/0000000000000000-0000000000000000.wal";
constexpr char kDatabase[] = "member/snap/db";

bool holds(const fs::path& copy, const std::string& key) try {
  bool found = false;
  read_database(copy / kDatabase, [&](const mvccpb::KeyValue& pair, bool) { found = found || pair.key() == key; });
  return found;
} catch (const std::runtime_error&) {
  return false;
}

// Two copies that a real etcd left. The newer has three keys more.
class DiskTest : public ::testing::Test {
 protected:
  void SetUp() override {
    write_and_copy({"key-first", "key-old"}, old_);
    cluster_.start_all();
    write_and_copy({"key-between", "key-spoiled", "key-new"}, new_);
    fs::create_directory(directory_);
  }

  void write_and_copy(const std::vector<std::string>& keys, const fs::path& copy) {
    const fs::path source = cluster_.disk(0) / "live";
    for (const std::string& key : keys) client_.commit({.puts = {{key, std::string(1500, 'v')}}});
    ASSERT_TRUE(client_.run_until([&] { return holds(source, keys.back()); }));
    cluster_.kill_all();
    fs::remove(source / "member/wal/0.tmp");
    fs::remove(source / "member/wal/1.tmp");
    fs::resize_file(source / kSegment, 65536);
    fs::copy(source, copy, fs::copy_options::recursive);
  }

  static void spoil_log(const fs::path& copy, const std::string& key) {
    std::string log = security::read_file(copy / kSegment);
    log.at(log.find(key)) ^= 1;
    security::replace_file(copy / kSegment, log, security::kPrivate);
  }

  Cluster cluster_{1};
  Client client_{cluster_.options()};
  const fs::path old_ = cluster_.certificates() / "old";
  const fs::path new_ = cluster_.certificates() / "new";
  const fs::path directory_ = cluster_.certificates() / "disk";
  const fs::path live_ = directory_ / "live";
};

TEST_F(DiskTest, AnAcceptedLossStartsFromTheNewerCopyThoughItsLogIsCut) {
  spoil_log(new_, "key-spoiled");
  fs::rename(old_, directory_ / "kept");
  fs::rename(new_, live_);
  member::Disk disk{directory_};
  ASSERT_TRUE(disk.check().only_log_is_damaged);
  disk.revive(member::kTermsPerLoss);
  EXPECT_TRUE(holds(live_, "key-new"));
}

TEST_F(DiskTest, AFounderDeletesNoCopyThatIsShorterOnlyBecauseItsLogIsCut) {
  spoil_log(new_, "key-first");
  fs::rename(old_, directory_ / "kept");
  fs::rename(new_, live_);
  member::Disk{directory_}.revive(member::kTermsPerLoss);
  EXPECT_TRUE(holds(live_, "key-old"));
  EXPECT_TRUE(std::ranges::any_of(fs::directory_iterator{directory_}, [](const fs::directory_entry& each) {
    return each.path().filename().string().starts_with("diverged-") && holds(each, "key-new");
  }));
}

TEST_F(DiskTest, ALogEndsInTheKeysOfItsLastEntryWhetherOrNotItIsKnownToBeCommitted) {
  fs::copy_file(old_ / kDatabase, new_ / kDatabase, fs::copy_options::overwrite_existing);
  fs::rename(new_, live_);
  const member::Disk disk{directory_};
  const member::Findings found = disk.check();
  const member::KeyDigests whole = disk.check(/*whole_log=*/true).keys;
  ASSERT_EQ(found.damage, "");
  EXPECT_EQ((member::Position{found.log_end.term(), found.log_end.index()}), disk.log().last);
  EXPECT_EQ(found.log_end.revision(), whole.newest());
  EXPECT_EQ(found.log_end.hash(), whole.at(whole.newest()));
}

TEST_F(DiskTest, PaddingThatWasCutShortIsDoneAgain) {
  spoil_log(new_, "key-spoiled");
  fs::rename(new_, live_);
  member::Disk disk{directory_};
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit small{200'000, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &small), 0);
  EXPECT_THROW(disk.revive(member::kTermsPerLoss), std::system_error);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &usual), 0);
  std::signal(SIGXFSZ, handler);
  ASSERT_GT(disk.log().last.index, 1000);

  disk.revive(member::kTermsPerLoss + member::kTermsPerFounding);
  const uint64_t padded = disk.log().last.index;
  EXPECT_GT(padded, 12'000);
  disk.revive(member::kTermsPerLoss + 2 * member::kTermsPerFounding);
  EXPECT_EQ(disk.log().last.index, padded);
}

TEST_F(DiskTest, ADiskWhoseLogWasGarbledCountsAsSuchUntilItsNewCopyHasAllThatWasCommitted) {
  const std::string log = security::read_file(old_ / kSegment);
  const size_t sector = (log.find("key-old") / 512 + 1) * 512;
  security::replace_file(old_ / kSegment, log.substr(0, sector) + std::string(2048, 'g'), security::kPrivate);
  fs::rename(old_, live_);
  member::Disk disk{directory_};
  ASSERT_TRUE(disk.check().log_is_garbled);
  const member::Position caught_up = member::summarize_log(new_).last;
  const auto join = [&](uint64_t committed) {
    disk.begin_joining(caught_up.term, /*log_is_cut=*/false);
    disk.complete_at(committed);
    fs::copy(new_, live_, fs::copy_options::recursive);
  };
  // The second try drops the garbled copy.
  for (int tries = 0; tries < 2; ++tries) {
    join(caught_up.index + 1);
    EXPECT_TRUE(disk.check().log_is_garbled) << tries;
    EXPECT_FALSE(disk.incomplete());
  }
  join(caught_up.index);
  EXPECT_FALSE(disk.check().log_is_garbled);
  disk.finish_joining();
  join(caught_up.index + 1);
  EXPECT_FALSE(disk.check().log_is_garbled);
}

}  // namespace
}  // namespace baton::store
