// The Store contract, against a real etcd.
#include <gmock/gmock.h>

#include <csignal>

#include "security/authority.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"
#include "tests/store/etcd_proxy.h"

namespace baton::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::Pair;
using enum Outcome::Kind;

Transaction put(const std::string& key, const std::string& value = "v") {
  return {.puts = {{key, value}}};
}

class EtcdStoreTest : public ::testing::Test {
 protected:
  EtcdStoreTest() { client_.await_store(); }

  void catch_up(const Replica& replica, Revision revision) {
    ASSERT_TRUE(client_.run_until([&] { return replica.caught_up >= revision; }));
  }

  Cluster cluster_{1};
  Client client_{cluster_.options()};
};

TEST_F(EtcdStoreTest, WritesOnlyIfEveryConditionHoldsAndReadsEitherWay) {
  const Outcome created = client_.commit({.conditions = {{"a"}}, .puts = {{"a", "1"}, {"b", "2"}}});
  ASSERT_EQ(created.kind, kCommitted);

  const Outcome refused =
      client_.commit({.conditions = {{"a", "1"}, {"b"}}, .puts = {{"a", "x"}}, .reads = {{"b"}, {"none"}, {"a"}}});
  EXPECT_EQ(refused.kind, kConflict);
  EXPECT_THAT(refused.entries, ElementsAre(Field(&Entry::value, "2"), Field(&Entry::value, "1")));

  const Outcome changed = client_.commit({.conditions = {{"a", "1"}, {.key = "b", .revision = created.revision}},
                                          .puts = {{"c", "3"}},
                                          .erases = {{"a", "c"}},
                                          .reads = {{"a", "z"}}});
  EXPECT_EQ(changed.kind, kCommitted);
  EXPECT_THAT(changed.entries, ElementsAre(Field(&Entry::revision, changed.revision)));
}

TEST_F(EtcdStoreTest, ReadingDoesNotRaiseTheRevision) {
  const Revision written = client_.commit(put("a")).revision;
  EXPECT_EQ(client_.commit({.reads = {{"a"}}}).revision, written);
}

TEST_F(EtcdStoreTest, IndependentTransactionsShareARevision) {
  const auto outcomes = client_.commit_all({put("a"), {.conditions = {{"x", "no"}}, .puts = {{"b"}}}, put("c")});
  EXPECT_THAT(outcomes, ElementsAre(Field(&Outcome::kind, kCommitted), Field(&Outcome::kind, kConflict),
                                    Field(&Outcome::kind, kCommitted)));
  EXPECT_EQ(outcomes[0].revision, outcomes[2].revision);
}

TEST_F(EtcdStoreTest, OfTwoThatEachExcludeTheOtherOnlyTheFirstCommits) {
  const auto outcomes =
      client_.commit_all({{.conditions = {{"a"}}, .puts = {{"b"}}}, {.conditions = {{"b"}}, .puts = {{"a"}}}});
  EXPECT_THAT(outcomes, ElementsAre(Field(&Outcome::kind, kCommitted), Field(&Outcome::kind, kConflict)));
}

TEST_F(EtcdStoreTest, ConflictingTransactionsKeepTheirOrder) {
  std::vector<Transaction> chain = {put("a", "0")};
  for (int i = 0; i < 5; ++i) {
    chain.push_back({.conditions = {{"a", std::to_string(i)}}, .puts = {{"a", std::to_string(i + 1)}}});
  }
  EXPECT_THAT(client_.commit_all(chain), ::testing::Each(Field(&Outcome::kind, kCommitted)));
}

TEST_F(EtcdStoreTest, AMalformedTransactionDoesNotFailItsBatch) {
  EXPECT_THAT(client_.commit_all({put("a"), put(""), put("b")}),
              ElementsAre(Field(&Outcome::kind, kCommitted), Field(&Outcome::kind, kUnknown),
                          Field(&Outcome::kind, kCommitted)));
}

TEST_F(EtcdStoreTest, ATransactionThatIsTooLargeIsRejectedForGoodAndAlone) {
  EXPECT_THAT(client_.commit_all({put("a"), put("huge", std::string(10 << 20, 'x'))}),
              ElementsAre(Field(&Outcome::kind, kCommitted), Field(&Outcome::rejected, true)));
}

TEST_F(EtcdStoreTest, WithNoStoreTheOutcomeIsUnknown) {
  cluster_.kill_all();
  EXPECT_EQ(client_.commit_all({put("a")})[0].kind, kUnknown);
}

TEST_F(EtcdStoreTest, AConnectionThatWasSilentIsUsedAgainWhenNoNewOneCanBeMade) {
  security::issue_certificates(cluster_.certificates(), security::Role::kStoreClient, {"test"}, std::chrono::days{-1});
  client_.run_for(2s);
  cluster_.signal(0, SIGSTOP);
  client_.run_for(4s);
  cluster_.signal(0, SIGCONT);
  EXPECT_TRUE(client_.run_until([&] { return client_.commit_all({put("a")})[0].kind == kCommitted; }));
}

TEST_F(EtcdStoreTest, AFollowerSeesItsPrefixOnly) {
  client_.commit({.puts = {{"vm/a", "1"}, {"vm/b", "1"}, {"vm0", "1"}}});
  Replica replica;
  client_.store.follow("vm/", replica);
  catch_up(replica, 1);
  EXPECT_THAT(replica.values, ElementsAre(Pair("vm/a", "1"), Pair("vm/b", "1")));
  catch_up(replica, client_.commit({.puts = {{"vm/c", "2"}, {"w", "2"}}, .erases = {{"vm/a"}}}).revision);
  EXPECT_THAT(replica.values, ElementsAre(Pair("vm/b", "1"), Pair("vm/c", "2")));
}

TEST_F(EtcdStoreTest, AFollowerCatchesUpWithWritesOutsideItsPrefix) {
  Replica replica;
  client_.store.follow("vm/", replica);
  catch_up(replica, 1);
  catch_up(replica, client_.commit(put("elsewhere")).revision);
}

TEST_F(EtcdStoreTest, AFollowerWhoseThreadWasBusyNeedsNoTurnForEachRevision) {
  constexpr size_t kRevisions = 200;
  Replica replica;
  client_.store.follow("", replica);
  catch_up(replica, 1);
  catch_up(replica, client_.commit(put("first")).revision);
  Client other{cluster_.options()};
  Revision last = 0;
  for (size_t i = 0; i < kRevisions; ++i) last = other.commit(put("counter", std::to_string(i))).revision;

  size_t turns = 0;
  while (replica.caught_up < last) turns += client_.io.run_one();
  EXPECT_LT(turns, kRevisions / 2);
  EXPECT_EQ(replica.changes, kRevisions + 1);
}

TEST_F(EtcdStoreTest, AFollowerGetsAllOfMoreThanItsWatchReadsAhead) {
  Replica replica;
  client_.store.follow("", replica);
  catch_up(replica, 1);
  catch_up(replica, client_.commit(put("vm/0")).revision);
  Client other{cluster_.options()};
  other.fill(5000, std::string(600, 'v'));
  catch_up(replica, other.commit({}).revision);
  EXPECT_EQ(replica.values.size(), 5000);
}

TEST_F(EtcdStoreTest, AListingOfManyPagesIsWholeWhileWritesGoOn) {
  constexpr size_t kKeys = 25'000;
  client_.fill(kKeys);
  Counters counters{client_.store, 10};
  Replica replica;
  client_.store.follow("", replica);
  catch_up(replica, 1);
  catch_up(replica, client_.commit({}).revision);
  EXPECT_EQ(replica.values.size(), kKeys + 10);
}

TEST_F(EtcdStoreTest, NoPageOfAListingComesFromAFollowersBadCopy) {
  constexpr size_t kKeys = 25'000;
  client_.fill(kKeys);
  const EtcdProxy leader{cluster_.connect(0)};
  EtcdProxy follower{cluster_.connect(0)};
  follower.follows_with_a_bad_copy = true;
  Replica replica;
  Client reader{{.members = {follower.address(), leader.address()}}};
  reader.await_store();
  reader.store.follow("vm/", replica);
  ASSERT_TRUE(reader.run_until([&] { return replica.caught_up > 0; }));
  EXPECT_EQ(replica.values.size(), kKeys);
}

TEST_F(EtcdStoreTest, AnErasureIsNotTakenForAValueThatLacksItsChecksum) {
  Replica replica;
  size_t breaks = 0;
  client_.store.on_break([&] { ++breaks; });
  client_.store.follow("", replica);
  catch_up(replica, client_.commit(put("state/vm/db", "1")).revision);
  breaks = 0;
  catch_up(replica, client_.commit({.erases = {{"state/vm/db"}}}).revision);
  EXPECT_TRUE(replica.values.empty());
  EXPECT_EQ(breaks, 0);
}

TEST_F(EtcdStoreTest, AFollowerWhoseHistoryWasCompactedGetsOnlyTheDifference) {
  Replica replica;
  client_.store.follow("", replica);
  catch_up(replica, client_.commit({.puts = {{"same", "1"}, {"changed", "1"}, {"erased", "1"}}}).revision);
  replica.changes = 0;

  // The follower's client does not run meanwhile, so it cannot renew the watch that the restart breaks.
  cluster_.kill_all();
  cluster_.set_history(100ms);
  cluster_.start_all();
  Client other{cluster_.options()};
  other.commit({.puts = {{"changed", "2"}}, .erases = {{"erased"}}});
  const Revision last = other.commit(put("changed", "3")).revision;
  ASSERT_TRUE(other.run_until([&] { return cluster_.has_compacted(last - 1); }));

  catch_up(replica, last);
  EXPECT_THAT(replica.values, ElementsAre(Pair("changed", "3"), Pair("same", "1")));
  EXPECT_EQ(replica.changes, 2);
}

}  // namespace
}  // namespace baton::store
