// A store that reaches its quota refuses puts and nothing else, and can be brought back.
#include <gtest/gtest.h>

#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

class QuotaTest : public ::testing::Test {
 protected:
  // Writes four times the quota, unless it is refused for good before.
  void SetUp() override {
    cluster_.kill_all();
    start_all_with("--quota=8MiB");
    for (size_t refusals = 0; stored_ < 128 && refusals < 5;) {
      refusals = store_a_big_value() ? 0 : refusals + 1;
      // etcd learns its database's size when it flushes, every 100 ms.
      client_.run_for(20ms);
    }
    ASSERT_GT(stored_, 8);
    ASSERT_LT(stored_, 64);
  }

  bool store_a_big_value() {
    const std::string value((256_KiB).count(), 'v');
    const Outcome outcome = client_.commit_all({{.puts = {{"big/" + std::to_string(stored_), value}}}})[0];
    const bool committed = outcome.kind == Outcome::Kind::kCommitted;
    stored_ += committed;
    return committed;
  }

  void start_all_with(const char* flag) {
    for (size_t member = 0; member < cluster_.size(); ++member) cluster_.start(member, flag);
    await_all();
  }

  void await_all() {
    ASSERT_TRUE(client_.run_until([&] { return cluster_.all_serve(); }, 100ms));
    client_.await_store();
  }

  EtcdStore::Options with_short_history() const {
    EtcdStore::Options options = cluster_.options();
    options.history = 1s;
    return options;
  }

  Cluster cluster_{3};
  Client client_{with_short_history()};
  size_t stored_ = 0;
};

TEST_F(QuotaTest, ReadsAndErasuresGoOnAndTheSpaceComesBackUnattended) {
  const Transaction put{.puts = {{"small", "v"}}};
  std::vector<Outcome> outcomes;
  ASSERT_TRUE(client_.run_until([&] {
    outcomes = client_.commit_all({put, {.reads = {{"big/0"}}}});
    // The quota counts free pages too. The members may have made room by giving those back, so fill that as well.
    if (outcomes[0].kind == Outcome::Kind::kCommitted) store_a_big_value();
    return outcomes[0].kind == Outcome::Kind::kUnknown && outcomes[1].entries.size() == 1;
  }));
  client_.commit({.erases = {{"big/", "big0"}}});
  EXPECT_EQ(client_.commit(put).kind, Outcome::Kind::kCommitted);
}

TEST_F(QuotaTest, AWriteThatMayExceedItIsCarriedOutAndSaysThatTheStoreIsFull) {
  ASSERT_TRUE(client_.run_until([&] {
    if (store_a_big_value()) return false;
    const Outcome outcome = client_.commit_all({{.puts = {{"small", "v"}}, .may_exceed_quota = true}})[0];
    return outcome.kind == Outcome::Kind::kCommitted && outcome.full;
  }));
}

TEST_F(QuotaTest, RaisingItOnOneMemberAtATimeLetsWritesThroughAndLosesNothing) {
  for (size_t member = 0; member < cluster_.size(); ++member) {
    cluster_.kill(member);
    cluster_.start(member, "--quota=64MiB");
    await_all();
  }
  EXPECT_GE(client_.commit({.puts = {{"small", "v"}}, .reads = {{"big/", "big0"}}}).entries.size(), stored_);
}

}  // namespace
}  // namespace baton::store
