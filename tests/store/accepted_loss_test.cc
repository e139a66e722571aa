// Most of the store's copies are lost, or seem to be, and an operator has it start all the same.
#include <gtest/gtest.h>

#include "store/member/disk.h"
#include "store/member/rules.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace fs = std::filesystem;

class AcceptedLossTest : public ::testing::Test {
 protected:
  // Until each has caught up, and has been told that a majority serves.
  void run_all() {
    cluster_.start_all();
    const auto is_settled = [&](size_t member) { return !fs::exists(cluster_.disk(member) / "settled-commit"); };
    ASSERT_TRUE(client_.run_until(
        [&] { return cluster_.all_serve() && is_settled(0) && is_settled(1) && is_settled(2); }, 100ms));
  }

  void unmount(size_t member, const char* as) { fs::rename(cluster_.disk(member), cluster_.disk(member) += as); }

  void mount(size_t member, const char* from) {
    cluster_.empty_disk(member);
    fs::rename(cluster_.disk(member) += from, cluster_.disk(member));
  }

  bool has_diverged_copy(size_t member) const {
    return std::ranges::any_of(fs::directory_iterator{cluster_.disk(member)}, [](const fs::directory_entry& each) {
      return each.path().filename().string().starts_with("diverged-");
    });
  }

  bool holds(const std::string& key) { return !client_.commit({.reads = {{key}}}).entries.empty(); }

  Cluster cluster_{3};
  Client client_{cluster_.options()};
};

TEST_F(AcceptedLossTest, ADiskOfTheStoreThatWasAbandonedLosesNoWriteOfTheOneInUse) {
  run_all();
  cluster_.kill_all();
  cluster_.copy_disk(0);
  for (const size_t member : {0, 1, 2}) unmount(member, ".right");
  cluster_.restore_disk(0);
  ASSERT_TRUE(cluster_.run_once(0, "--accept-data-loss"));
  run_all();
  cluster_.kill_all();
  unmount(0, ".abandoned");

  for (const size_t member : {0, 1, 2}) mount(member, ".right");
  run_all();
  client_.commit({.puts = {{"confirmed", "v"}}});
  cluster_.kill_all();
  mount(0, ".abandoned");
  run_all();
  EXPECT_TRUE(holds("confirmed"));
  cluster_.kill_all();
  for (const size_t member : {0, 1, 2}) {
    EXPECT_EQ(has_diverged_copy(member), member == 0) << member;
    EXPECT_EQ(member::branch_of(member::Disk{cluster_.disk(member)}.founding_term()), 0) << member;
  }
}

TEST_F(AcceptedLossTest, EveryMemberKnowsWhichDisksWereReplacedSoOneThatLagsAndAnOldOneDoNotOutvoteIt) {
  run_all();
  cluster_.kill(1);
  client_.commit({.puts = {{"missed", "v"}}});
  cluster_.kill_all();
  unmount(2, ".lost");
  cluster_.copy_disk(0);
  ASSERT_TRUE(cluster_.run_once(0, "--accept-data-loss"));
  // It answers, but stays out.
  cluster_.start(1, "--cluster-id=another");
  for (const size_t member : {0, 2}) cluster_.start(member);
  client_.commit({.puts = {{"confirmed", "v"}}});
  ASSERT_TRUE(client_.run_until([&] { return !fs::exists(cluster_.disk(2) / "settled-commit"); }));
  cluster_.kill_all();
  cluster_.restore_disk(0);
  run_all();
  EXPECT_TRUE(holds("confirmed"));
}

// The disks are then just as if the one that is left had lagged, and the other two had confirmed a write and been lost.
TEST_F(AcceptedLossTest, OneCopyOfThreeWaitsForAnOperatorThoughTheThirdMemberNeverHadOne) {
  ASSERT_TRUE(client_.run_until([&] { return fs::exists(cluster_.disk(0) / "live"); }, 1ms));
  cluster_.kill(2);
  cluster_.empty_disk(2);
  client_.commit({.puts = {{"confirmed", "v"}}});
  ASSERT_TRUE(client_.run_until([&] { return !fs::exists(cluster_.disk(0) / "founding-allowed"); }));
  cluster_.kill_all();
  cluster_.empty_disk(1);
  cluster_.start_all();
  client_.run_for(3s);
  EXPECT_FALSE(cluster_.leader());

  cluster_.kill(0);
  ASSERT_TRUE(cluster_.run_once(0, "--accept-data-loss"));
  cluster_.start(0);
  EXPECT_TRUE(holds("confirmed"));
}

}  // namespace
}  // namespace baton::store
