// A store with values from before there were checksums. test_old_stores.py opens disks that were really written then.
#include <gtest/gtest.h>

#include <csignal>

#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "store/batch.h"
#include "store/checksum.h"
#include "store/database/snapshot.h"
#include "store/member/disk.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace keys = control::keys;

// The supervisors are paused until a test lets them go on.
class OldValuesTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.run_until([&] { return cluster_.all_serve(); }, 100ms));
    cluster_.signal_supervisors(SIGSTOP);
    write_raw({.erases = {{kChecksumsKey}}});
    etcdserverpb::CompactionRequest request;
    request.set_revision(static_cast<int64_t>(write_raw({.puts = {{"note", "somebody else's"}}}).revision));
    request.set_physical(true);
    grpc::ClientContext context;
    etcdserverpb::CompactionResponse response;
    ASSERT_TRUE(etcdserverpb::KV::Stub{channel_}.Compact(&context, request, &response).ok());
  }

  // It adds no checksums, and removes none from what it reads.
  Outcome write_raw(const Transaction& transaction) {
    etcdserverpb::TxnRequest request;
    add_to_batch(transaction, request);
    etcdserverpb::TxnResponse response;
    BATON_CHECK(client_.run_until([&] {
      grpc::ClientContext context;
      if (channel_ && etcdserverpb::KV::Stub{channel_}.Txn(&context, request, &response).ok()) return true;
      channel_ = cluster_.connect(0);
      return false;
    }));
    Outcome outcome{.revision = static_cast<Revision>(response.header().revision())};
    for (const etcdserverpb::ResponseOp& part : response.responses(0).response_txn().responses()) {
      for (mvccpb::KeyValue pair : part.response_range().kvs()) outcome.entries.push_back(take_entry(pair));
    }
    return outcome;
  }

  bool has_checksum(const std::string& key) {
    const Outcome outcome = write_raw({.reads = {{key}}});
    return !outcome.entries.empty() && checksum_in(key, outcome.entries[0].value) == Checksum::kRight;
  }

  Cluster cluster_{3};
  Client client_{cluster_.options()};
  std::shared_ptr<grpc::Channel> channel_;
};

TEST_F(OldValuesTest, NoConditionIsDecidedUntilEveryValueHasItsChecksum) {
  write_raw({.puts = {{"epoch/db", "12"}}});
  const Transaction guarded{.conditions = {{"epoch/db", "12"}}, .puts = {{"length/db", "1"}}};
  for (int tries = 0; tries < 3; ++tries) EXPECT_EQ(client_.commit_all({guarded})[0].kind, Outcome::Kind::kUnknown);
  cluster_.signal_supervisors(SIGCONT);
  EXPECT_EQ(client_.commit(guarded).kind, Outcome::Kind::kCommitted);
  EXPECT_FALSE(has_checksum("note"));
}

TEST_F(OldValuesTest, ARewriteUndoesNoWriteOrErasureBesideItAndOutlastsAPowerCut) {
  constexpr size_t kKeys = 40'000;
  const auto key_of = [](size_t number) { return "journal/" + std::to_string(100'000 + number); };
  std::map<std::string, std::string> expected = {{"note", "somebody else's"}};
  for (size_t first = 0; first < kKeys; first += 1000) {
    Transaction many;
    for (size_t i = first; i < first + 1000; ++i) many.puts.push_back({key_of(i), expected[key_of(i)] = "old"});
    write_raw(many);
  }
  // Each write touches every page, so some fall between the reading of a page and its rewrite.
  size_t writes = 0;
  const auto write_until_rewritten = [&](const std::string& awaited) {
    return client_.run_until([&] {
      Transaction scattered;
      for (size_t i = ++writes % 499; i < kKeys; i += 499) {
        if (key_of(i) == awaited) continue;
        expected.erase(key_of(i));
        if (i % 3 == 0) scattered.erases.push_back({key_of(i)});
        if (i % 3 != 0) scattered.puts.push_back({key_of(i), expected[key_of(i)] = std::to_string(writes)});
      }
      write_raw(Keyspace{""}.to_etcd(scattered));
      return has_checksum(awaited);
    });
  };
  cluster_.signal_supervisors(SIGCONT);
  ASSERT_TRUE(write_until_rewritten(key_of(kKeys / 8)));
  cluster_.signal_supervisors(SIGSTOP);
  ASSERT_FALSE(has_checksum(kChecksumsKey));
  cluster_.kill_all();
  cluster_.start_all();
  ASSERT_TRUE(write_until_rewritten(kChecksumsKey));

  EXPECT_TRUE(read_snapshot(cluster_.options(), cluster_.certificates(), 2min) == expected);
  cluster_.kill_all();
  for (size_t member = 0; member < cluster_.size(); ++member) {
    EXPECT_EQ(member::Disk{cluster_.disk(member)}.damage().find("checksum"), std::string::npos);
  }
}

// The record of a drain or a cordon names each of its hosts.
TEST_F(OldValuesTest, ManyLargeValuesDoNotKeepTheStoreFromOpening) {
  for (size_t first = 1000; first < 2000; first += 20) {
    Transaction many;
    for (size_t i = first; i < first + 20; ++i) {
      many.puts.push_back({keys::kDrain + std::to_string(i), std::string((70_KiB).count(), 'h')});
    }
    write_raw(Keyspace{""}.to_etcd(many));
  }
  cluster_.signal_supervisors(SIGCONT);
  EXPECT_TRUE(client_.run_until([&] { return has_checksum(kChecksumsKey); }, 100ms));
}

TEST_F(OldValuesTest, RecordsThatSaySomethingByTheirRevisionStillSayIt) {
  cluster::DrainRecord drain;
  drain.mutable_created()->set_cluster_ms(5);
  write_raw({.puts = {{keys::kDrain + "restored", drain.SerializeAsString()}}});
  cluster::ClusterRecord record;
  record.set_generation(6);
  const Entry first = write_raw(control::begin_timeline(control::without_generation(record), 0, 7)).entries.at(0);
  const Revision second =
      write_raw(control::begin_timeline(control::parse_cluster_record(first), first.revision, 8)).revision;
  write_raw({.puts = {{keys::kDrain + "later", drain.SerializeAsString()}}});

  cluster_.signal_supervisors(SIGCONT);
  const Outcome found =
      client_.commit({.reads = {{keys::kCluster}, {keys::kDrain + "restored"}, {keys::kDrain + "later"}}});
  record = control::parse_cluster_record(found.entries.at(0));
  const auto continuity = [&](uint64_t timeline, Revision revision) {
    cluster::StorePosition position;
    position.set_generation(7);
    position.set_timeline(timeline);
    position.set_revision(revision);
    return control::continuity(position, record, found.revision);
  };
  EXPECT_EQ(continuity(7, first.revision), control::Continuity::kKept);
  EXPECT_EQ(continuity(7, second), control::Continuity::kLost);
  EXPECT_EQ(continuity(8, second + 1), control::Continuity::kKept);
  EXPECT_EQ(record.restored_at(), first.revision);
  EXPECT_EQ(found.entries.at(2).value, drain.SerializeAsString());
  drain.set_generation(1);
  EXPECT_EQ(found.entries.at(1).value, drain.SerializeAsString());
}

}  // namespace
}  // namespace baton::store
