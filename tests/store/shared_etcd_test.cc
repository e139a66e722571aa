// The client, under a prefix in an etcd that has other tenants. tests/store/test_stock_etcd.py runs whole clusters so.
#include <gmock/gmock.h>

#include <csignal>

#include "security/certificates.h"
#include "security/grpc.h"
#include "store/checksum.h"
#include "store/member/etcd_admin.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"
#include "tests/store/etcd_proxy.h"

namespace baton::store {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::Pair;

class SharedEtcdTest : public ::testing::Test {
 protected:
  EtcdStore::Options under_prefix() const {
    const std::filesystem::path files = cluster_.options().certificates;
    return {.members = cluster_.options().members,
            .prefix = "b/",
            .tls = {files / security::kAuthorityFile, files / security::kCertificateFile, files / security::kKeyFile}};
  }

  void catch_up(Revision revision) {
    ASSERT_TRUE(client_.run_until([&] { return replica_.caught_up >= revision; }));
  }

  Cluster cluster_{1};
  Client tenant_{cluster_.options()};
  Client client_{under_prefix()};
  Replica replica_;
};

TEST_F(SharedEtcdTest, OtherTenantsKeysAreNeitherSeenNorTouched) {
  const Range everything{"", std::string(1, '\0')};
  tenant_.commit({.puts = {{"a", "theirs"}, {"b", "theirs"}, {"b0", "theirs"}}});
  client_.commit({.conditions = {{"a"}}, .puts = {{"a", "1"}}});
  client_.store.follow("", replica_);
  catch_up(1);
  tenant_.commit({.puts = {{"c", "theirs"}}});
  catch_up(client_.commit({.puts = {{"z", "2"}}}).revision);
  EXPECT_THAT(replica_.values, ElementsAre(Pair("a", "1"), Pair("z", "2")));
  EXPECT_THAT(client_.commit({.reads = {everything}}).entries,
              ElementsAre(Field(&Entry::key, "a"), Field(&Entry::key, "z")));

  catch_up(client_.commit({.erases = {everything}}).revision);
  EXPECT_TRUE(replica_.values.empty());
  EXPECT_EQ(tenant_.commit({.reads = {{"a"}, {"b"}, {"b0"}, {"c"}}}).entries.size(), 4);
}

TEST_F(SharedEtcdTest, AFollowerReachesTheRevisionOfAReadThoughOnlyOthersHaveWritten) {
  client_.store.follow("", replica_);
  catch_up(client_.commit({.puts = {{"a", "1"}}}).revision);
  tenant_.commit({.puts = {{"a", "theirs"}}});
  catch_up(client_.commit({.reads = {{"a"}}}).revision);
}

TEST_F(SharedEtcdTest, NoOutcomeIsBehindWhatAFollowerHasBeenTold) {
  client_.commit({.puts = {{"a", "1"}}});
  tenant_.commit({.puts = {{"a", "theirs"}}});
  client_.store.follow("", replica_);
  catch_up(1);
  EXPECT_EQ(client_.commit({}).revision, replica_.caught_up);
}

TEST_F(SharedEtcdTest, AValueThatEndsLikeAChecksumIsNotTakenForDamaged) {
  const std::string value = with_checksum("another key", "what a guest wrote");
  client_.commit({.puts = {{"a", value}}});
  client_.store.follow("", replica_);
  catch_up(client_.commit({.puts = {{"b", value}}}).revision);
  EXPECT_THAT(replica_.values, ElementsAre(Pair("a", value), Pair("b", value)));
  EXPECT_EQ(client_.commit({.reads = {{"a"}}}).entries.at(0).value, value);
}

// Such as `baton cluster create` after a rollback. The first timeline goes by this revision.
TEST_F(SharedEtcdTest, AWriteThatFailsIsNotTakenForTheLastWrite) {
  const Revision last = client_.commit({.puts = {{"a", "1"}}}).revision;
  tenant_.commit({.puts = {{"a", "theirs"}}});
  client_.commit_all({{.conditions = {{"a"}}, .puts = {{"a", "2"}}}, {}});
  EXPECT_EQ(client_.commit({}).revision, last);
}

TEST_F(SharedEtcdTest, ABatchStaysWithinEtcdsDefaultLimitOnOperations) {
  std::vector<Transaction> many(1000);
  for (size_t i = 0; i < many.size(); ++i) many[i].puts = {{std::to_string(i), "v"}};
  client_.await_store();
  std::map<Revision, size_t> batches;
  for (const Outcome& outcome : client_.commit_all(many)) ++batches[outcome.revision];
  EXPECT_THAT(batches, Each(Pair(::testing::Gt(0), ::testing::Le(125))));
  EXPECT_LE(batches.size(), 10);
}

TEST_F(SharedEtcdTest, OtherTenantsHistoryIsNotCompacted) {
  const Revision first = client_.commit({.puts = {{"a", "1"}}}).revision;
  client_.commit({.puts = {{"a", "2"}}});
  client_.run_for(2500ms);
  EXPECT_FALSE(cluster_.has_compacted(first));
}

TEST_F(SharedEtcdTest, AUserWhoMayNotAskForTheStatusIsServedAndFollowsTheQuota) {
  tenant_.await_store();
  cluster_.signal_supervisors(SIGSTOP);
  EtcdProxy proxy{cluster_.connect(0)};
  proxy.denies_status = true;
  Client client{{.members = {proxy.address()}, .prefix = "b/"}};
  client.store.follow("", replica_);
  const Transaction put{.puts = {{"a", "1"}}};
  client.commit(put);
  ASSERT_TRUE(client.run_until([&] { return replica_.values.contains("a"); }));

  member::EtcdAdmin admin{cluster_.address(0).for_clients(),
                          security::client_credentials(cluster_.options().certificates)};
  admin.raise_quota_alarm(admin.progress().header().member_id());
  EXPECT_TRUE(client.commit_all({put})[0].full);
  client.run_for(500ms);
  EXPECT_THAT(
      client.commit_all({put, {.reads = {{"b"}}}}),
      ElementsAre(Field(&Outcome::kind, Outcome::Kind::kUnknown), Field(&Outcome::kind, Outcome::Kind::kCommitted)));
  admin.clear_quota_alarms();
  EXPECT_FALSE(client.commit(put).full);
}

}  // namespace
}  // namespace baton::store
