// Members fail while clients write. No confirmed write may be lost, and a follower must end up with the truth.
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <random>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

// Each test only does the damage. TearDown starts whatever is stopped, and checks that the store recovers whole.
class MemberFaultsTest : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    client_.store.follow(Counters::kPrefix, replica_);
    await_all();
  }

  void TearDown() override {
    cluster_.start_all();
    await_all();
    counters_.stop();
    const Outcome truth = client_.commit({.reads = {{"a", "z"}}});
    ASSERT_TRUE(client_.run_until([&] { return replica_.caught_up >= truth.revision; }));
    EXPECT_EQ(counters_.wrong(), 0);
    EXPECT_EQ(truth.entries.size(), kWriters);
    for (const Entry& entry : truth.entries) EXPECT_EQ(replica_.values[entry.key], entry.value);
  }

  // Two, since the first may have been answered before the fault.
  void await_writes(size_t each = 2) {
    counters_.mark();
    ASSERT_TRUE(client_.run_until([&] { return counters_.least_since_mark() >= each; }));
  }

  void await_all() {
    ASSERT_TRUE(client_.run_until([&] { return cluster_.all_serve(); }, 100ms));
    await_writes();
  }

  size_t leader() {
    std::optional<size_t> found;
    EXPECT_TRUE(client_.run_until([&] { return (found = cluster_.leader()).has_value(); }));
    return found.value_or(0);
  }

  // As many as may lose their disks, starting with the leader.
  std::vector<size_t> minority() {
    std::vector<size_t> members = {leader()};
    while (members.size() < cluster_.size() / 2) members.push_back((members.back() + 1) % cluster_.size());
    return members;
  }

  static constexpr size_t kWriters = 50;
  Cluster cluster_{GetParam()};
  Client client_{cluster_.options()};
  Replica replica_;
  Counters counters_{client_.store, kWriters};
};

using AnySizeTest = MemberFaultsTest;
INSTANTIATE_TEST_SUITE_P(Members, AnySizeTest, ::testing::Values(1, 3, 5), ::testing::PrintToStringParamName());

TEST_P(AnySizeTest, AllAreKilledAtOnce) {
  for (int round = 0; round < 3; ++round) {
    cluster_.kill_all();
    cluster_.start_all();
    await_writes();
  }
}

TEST_P(AnySizeTest, EtcdDiesWithItsSupervisor) {
  const size_t member = leader();
  cluster_.kill_supervisor_only(member);
  EXPECT_TRUE(client_.run_until([&] { return !cluster_.leads(member).has_value(); }));
}

INSTANTIATE_TEST_SUITE_P(Members, MemberFaultsTest, ::testing::Values(3, 5), ::testing::PrintToStringParamName());

TEST_P(MemberFaultsTest, WritesGoOnWithoutTheLeader) {
  for (const size_t member : minority()) cluster_.kill(member);
  await_writes();
}

TEST_P(MemberFaultsTest, WritesGoOnWhileTheLeaderIsFrozen) {
  const size_t frozen = leader();
  cluster_.signal(frozen, SIGSTOP);
  await_writes();
  cluster_.signal(frozen, SIGCONT);
}

TEST_P(MemberFaultsTest, EachInTurnComesBackWithAnEmptyDisk) {
  for (size_t member = 0; member < cluster_.size(); ++member) {
    cluster_.kill(member);
    cluster_.empty_disk(member);
    cluster_.start(member);
    await_all();
  }
}

// Only a bare majority has the latest writes, and one of those then forgets them. Left to itself, etcd would let the
// forgetful member and the ones that lag elect a leader.
TEST_P(MemberFaultsTest, AnOldDiskDoesNotOutvoteTheMembersThatHaveTheWrites) {
  const size_t forgetful = cluster_.size() / 2;
  cluster_.copy_disk(forgetful);
  for (size_t lagging = 0; lagging < forgetful; ++lagging) cluster_.kill(lagging);
  await_writes(20);
  cluster_.kill_all();
  cluster_.restore_disk(forgetful);

  for (size_t member = 0; member <= forgetful; ++member) cluster_.start(member);
  counters_.mark();
  client_.run_for(4s);
  EXPECT_LE(counters_.least_since_mark(), 1);
}

TEST_P(MemberFaultsTest, AllAreKilledAndAMinorityLoseTheirDisks) {
  const std::vector<size_t> unlucky = minority();
  cluster_.kill_all();
  for (const size_t member : unlucky) cluster_.empty_disk(member);
}

// The runbook's way out. The client goes on with its old list of members.
TEST_P(MemberFaultsTest, OneIsGoneForGoodAndTheRestAreRestartedWithAnotherInItsPlace) {
  const size_t gone = leader();
  cluster_.kill(gone);
  await_writes();
  cluster_.kill_all();
  for (size_t member = 0; member < cluster_.size(); ++member) {
    if (member != gone) cluster_.start(member);
  }
  counters_.mark();
  client_.run_for(3s);
  EXPECT_LE(counters_.least_since_mark(), 1);

  cluster_.kill_all();
  cluster_.replace(gone);
}

TEST_P(MemberFaultsTest, AMajorityRestartWhileTheRestKeepRunning) {
  for (size_t member = 0; member <= cluster_.size() / 2; ++member) cluster_.kill(member);
}

TEST_P(MemberFaultsTest, KillsLandInTheMiddleOfRebuilds) {
  std::mt19937 random{1};
  for (int round = 0; round < 25; ++round) {
    const size_t victim = random() % (cluster_.size() + 1);
    victim == cluster_.size() ? cluster_.kill_all() : cluster_.kill(victim);
    cluster_.start_all();
    client_.run_for(from_ms(random() % 1000));
  }
}

// Removes a stopped member's identity, as that member does just before it adds a new one.
bool remove_identity(const Cluster& cluster, size_t member) {
  etcdserverpb::Cluster::Stub etcd{cluster.connect(0)};
  grpc::ClientContext listing;
  etcdserverpb::MemberListResponse list;
  etcd.MemberList(&listing, {}, &list);
  const auto found = std::ranges::find(list.members(), cluster.address(member).name, &etcdserverpb::Member::name);
  if (found == list.members().end()) return list.members_size() > 0;
  etcdserverpb::MemberRemoveRequest remove;
  remove.set_id(found->id());
  grpc::ClientContext removing;
  etcdserverpb::MemberRemoveResponse removed;
  return etcd.MemberRemove(&removing, remove, &removed).ok();
}

TEST(FiveMembers, KeepAQuorumOfThreeIfTwoDieAsTheyJoin) {
  Cluster cluster{5};
  Client client{cluster.options()};
  ASSERT_TRUE(client.run_until([&] { return cluster.all_serve(); }, 100ms));
  for (const size_t member : {3, 4}) {
    cluster.kill(member);
    ASSERT_TRUE(client.run_until([&] { return remove_identity(cluster, member); }, 100ms));
  }
  EXPECT_TRUE(client.run_until([&] { return cluster.count_listed(0) >= 4; }, 100ms));
}

TEST(FiveMembers, ServeAfterAPowerCutThoughTwoStayOut) {
  Cluster cluster{5};
  Client client{cluster.options()};
  ASSERT_TRUE(client.run_until([&] { return cluster.all_serve(); }, 100ms));
  client.await_store();
  cluster.kill_all();
  for (const size_t member : {3, 4}) std::ofstream{cluster.disk(member) / "cluster-id"} << "another\n";
  cluster.start_all();
  EXPECT_EQ(client.commit({.puts = {{"a", "1"}}}).kind, Outcome::Kind::kCommitted);
}

TEST(Listing, IsWholeIfTheMemberThatIsAskedForItsLaterPagesFreezes) {
  constexpr size_t kKeys = 11'000;
  Cluster cluster{3};
  Client client{cluster.options()};
  client.fill(kKeys);
  std::optional<size_t> leader;
  ASSERT_TRUE(client.run_until([&] { return cluster.all_serve() && (leader = cluster.leader()); }, 100ms));
  const size_t first_follower = leader == 0 ? 1 : 0;
  cluster.signal(first_follower, SIGSTOP);
  Replica replica;
  client.store.follow("", replica);
  EXPECT_TRUE(client.run_until([&] { return replica.caught_up > 0; }));
  cluster.signal(first_follower, SIGCONT);
  EXPECT_EQ(replica.values.size(), kKeys);
}

TEST(Founder, ConfirmsNoWriteThatOnlyItsOwnDiskWouldHold) {
  Cluster cluster{3};
  Client client{cluster.options()};
  ASSERT_TRUE(client.run_until([&] { return std::filesystem::exists(cluster.disk(0) / "live"); }, 1ms));
  cluster.kill(1);
  cluster.kill(2);
  client.run_for(2s);
  EXPECT_EQ(client.commit_all({{.puts = {{"a", "1"}}}})[0].kind, Outcome::Kind::kUnknown);
  cluster.start_all();
  EXPECT_EQ(client.commit({.puts = {{"a", "1"}}}).kind, Outcome::Kind::kCommitted);
}

}  // namespace
}  // namespace baton::store
