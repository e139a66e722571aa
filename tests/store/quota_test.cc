// A store that reaches its quota refuses puts and nothing else, and can be brought back.
#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "security/grpc.h"
#include "store/batch.h"
#include "store/member/etcd_admin.h"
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

  Cluster cluster_{3, /*history=*/1s};
  Client client_{cluster_.options()};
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

// etcd saves the end of an alarm at once, but its place in the log only with the next write. After a power cut it
// applies the entries since its last write again, and by then nothing may show that there was an alarm.
TEST(ForgottenAlarm, NoConfirmedPutIsLostThoughTheAlarmBeganBeforeTheLog) {
  Cluster cluster{1};
  Client client{cluster.options()};
  client.commit({.puts = {{"key", "v"}}});
  cluster.signal_supervisors(SIGSTOP);
  member::EtcdAdmin admin{cluster.address(0).for_clients(),
                          security::client_credentials(cluster.options().certificates)};
  admin.raise_quota_alarm(admin.progress().header().member_id());
  const uint64_t raised_at = admin.progress().raftindex();

  // Enough for a second segment of the log, and then for a snapshot, after which etcd does not need the first.
  const Transaction large{.conditions = {{"key", std::string((4_MiB).count(), 'x')}}};
  for (int entry = 0; entry < 17; ++entry) admin.commit({large});
  std::vector<std::jthread> senders(16);
  for (std::jthread& sender : senders) {
    sender = std::jthread{[&] {
      for (int entry = 0; entry < 320; ++entry) admin.commit({Transaction{}});
    }};
  }
  senders.clear();

  // As from a client that has yet to hear of the alarm.
  const auto create = [&, etcd = etcdserverpb::KV::NewStub(cluster.connect(0))](const std::string& value) {
    const Keyspace own{""};
    etcdserverpb::TxnRequest batch;
    add_to_batch(own.to_etcd({.conditions = {{.key = "name"}}, .puts = {{"name", value}}}), batch);
    finish_batch(own, batch, /*subject_to_quota=*/true);
    grpc::ClientContext context;
    etcdserverpb::TxnResponse response;
    return etcd->Txn(&context, batch, &response).ok() &&
           take_outcome(own, response, 0).kind == Outcome::Kind::kCommitted;
  };
  client.commit({.erases = {{"key"}}});
  const bool first = create("first");
  admin.clear_quota_alarms();
  // The end of the alarm reaches the database.
  client.run_for(300ms);
  const bool second = create("second");
  cluster.kill_all();
  ASSERT_NE(first, second);

  const std::filesystem::path live = cluster.disk(0) / "live";
  ASSERT_TRUE(remove(live / "member/wal/0000000000000000-0000000000000000.wal"));
  ASSERT_GT(member::read_entries(live).at(0).index(), raised_at);
  cluster.start_all();
  EXPECT_EQ(client.commit({.reads = {{"name"}}}).entries.at(0).value, first ? "first" : "second");
}

}  // namespace
}  // namespace baton::store
