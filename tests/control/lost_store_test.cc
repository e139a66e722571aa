// A controller whose store is swapped at once, is out of its reach, or has other tenants.
#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using Disk = simulator::MemoryStore::Disk;

class LostStoreTest : public Rig {
 protected:
  void SetUp() override {
    start_controller();
    add_host("a");
    add_host("b");
    add_vm("vm", "a");
    wait(1s);
  }

  // In no time at all.
  Disk swap(Disk disk) {
    store.set_down(true);
    Disk before = store.swap_disk(std::move(disk));
    store.set_down(false);
    return before;
  }

  // The present disk, gone another way on which host a was fenced.
  Disk disk_with_a_fence() {
    const Disk present = store.copy_disk();
    simulator::MemoryStore other(queue, 2);
    other.set_down(true);
    other.swap_disk(present);
    cluster::HostRecord fenced;
    fenced.ParseFromString(present.entries.at(keys::kHost + "a").value);
    fenced.set_fenced(true);
    for (int i = 0; i < 100; ++i) other.write({.puts = {{keys::kHost + "a", fenced.SerializeAsString()}}});
    return other.copy_disk();
  }

  // The controller goes on in a timeline that no earlier disk has.
  void begin_timeline() {
    asked->kill();
    asked = &start_controller();
    wait(5s);
  }

  void break_often(int breaks, Duration apart = 100ms) {
    for (int i = 0; i < breaks; ++i) {
      store.set_down(true);
      store.set_down(false);
      wait(apart);
    }
  }

  cluster::ClusterRecord cluster_record() const { return parse_cluster_record(store.entries().at(keys::kCluster)); }
  std::string timeline() const { return store.entries().at(keys::kTimeline).value; }
};

TEST_F(LostStoreTest, TheShortestBreakBeginsATimelineAndASilenceDoesNot) {
  const std::string first = timeline();
  asked->store->set_cut_off(true);
  wait(10s);
  asked->store->set_cut_off(false);
  wait(5s);
  EXPECT_EQ(timeline(), first);
  swap(store.copy_disk());
  wait(100ms);
  EXPECT_NE(timeline(), first);
  EXPECT_TRUE(call(&Api::get_vm, named("vm")).ok());
}

TEST_F(LostStoreTest, AnotherDisksPastIsNotTakenForNewsHoweverQuickTheSwap) {
  const Disk other = disk_with_a_fence();
  begin_timeline();
  swap(other);
  wait(1s);
  EXPECT_TRUE(asked->dead());
  EXPECT_FALSE(host("a").superseded);
}

TEST_F(LostStoreTest, NewsFromADiskThatWasGoneBeforeItWasCheckedIsThrownAway) {
  Disk own = swap(disk_with_a_fence());
  store.weather.lost_requests = 1;
  wait(100ms);
  store.weather = {};
  swap(std::move(own));
  wait(5s);
  ASSERT_FALSE(asked->dead());
  EXPECT_FALSE(host("a").superseded);
  EXPECT_EQ(call(&Api::get_host, named("a"))->state(), v1::Host::UP);
}

TEST_F(LostStoreTest, AnotherTenantsRevisionsDoNotHideARollback) {
  const Disk old = store.copy_disk();
  wait(5s);
  asked->kill();
  swap(old);
  store.skip_revisions(10'000);
  asked = &start_controller();
  wait(8s);
  EXPECT_NE(parse_cluster_record(store.entries().at(keys::kCluster)).restored_at(), 0);
}

TEST_F(LostStoreTest, ARollbackRefusesACommandThatWaitedThroughItButNotOneThatWasGivenAfterwards) {
  const Disk old = store.copy_disk();
  wait(5s);
  asked->kill();
  swap(old);
  asked = &start_controller();
  wait(8s);
  ASSERT_TRUE(asked->dead());
  // The cluster's clock stands still until a controller runs again.
  wait(60s);
  asked = &start_controller();
  wait(5s);
  const auto cordon_after = [&](const std::string& waited) {
    const std::string etag = call(&Api::get_cluster, "waited_ms: " + waited)->etag();
    return call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'repairs' etag: '" + etag + "'");
  };
  EXPECT_THAT(cordon_after("80000"), Fails(absl::StatusCode::kFailedPrecondition));
  EXPECT_TRUE(cordon_after("60000").ok());
}

TEST_F(LostStoreTest, NoNumberOfBreaksHidesARollbackFromHostsThatWereAway) {
  for (const int breaks : {300, 1100}) {
    const uint64_t generation = cluster_record().generation();
    const Disk old = store.copy_disk();
    wait(5s);
    for (const char* name : {"a", "b"}) host(name).go_silent();
    asked->kill();
    swap(old);
    asked = &start_controller();
    wait(1s);
    break_often(breaks);
    for (const char* name : {"a", "b"}) host(name).speak_again();
    wait(10s);
    EXPECT_NE(cluster_record().generation(), generation) << breaks;
    asked = &start_controller();
    wait(10s);
  }
}

TEST_F(LostStoreTest, AHostThatMissedManyBreaksWhileTheOthersStayedShowsNoRollback) {
  add_host("c");
  wait(1s);
  const uint64_t generation = cluster_record().generation();
  host("c").go_silent();
  break_often(1100, 1s);
  EXPECT_LT(cluster_record().timelines_size(), 300);
  host("c").speak_again();
  wait(10s);
  EXPECT_EQ(cluster_record().generation(), generation);
  EXPECT_EQ(call(&Api::get_host, named("c"))->state(), v1::Host::UP);
}

TEST_F(LostStoreTest, BesideAnotherTenantAControllerThatStartsAmongBusyOnesFindsNoRollback) {
  store.weather.latency = 200ms;
  for (int i = 0; i < 5; ++i) {
    store.skip_revisions(100);
    start_controller();
    wait(3s);
    host("a").on_lost();
    wait(3s);
  }
  for (const Node& node : nodes) EXPECT_TRUE(node.controller.ready() && !node.dead());
}

TEST_F(LostStoreTest, ALoneControllerWithoutItsStoreAnswersNoReadAndKeepsNoWatchAndNoHost) {
  absl::Status watched;
  asked->controller.api().watch_migrations(WatchId{1}, {}, [&](const auto& each) { watched = each.status(); });
  wait(1s);
  asked->store->set_cut_off(true);
  EXPECT_THAT(call(&Api::get_vm, named("vm")), Fails(absl::StatusCode::kUnavailable));
  wait(2s);
  EXPECT_EQ(watched.code(), absl::StatusCode::kUnavailable);
  EXPECT_TRUE(asked->controller.stats().out_of_touch);
  EXPECT_EQ(asked->controller.stats().sessions, 0);

  asked->store->set_cut_off(false);
  wait(8s);
  EXPECT_FALSE(asked->controller.stats().out_of_touch);
  EXPECT_EQ(asked->controller.stats().sessions, 2);
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 0);
}

TEST_F(LostStoreTest, AStoreIsCalledEmptyOnlyWhileItAnswers) {
  asked->kill();
  swap({});
  asked = &start_controller();
  wait(1s);
  EXPECT_EQ(call(&Api::get_cluster, "")->state(), v1::Cluster::NOT_CREATED);
  asked->store->set_cut_off(true);
  wait(4s);
  EXPECT_THAT(call(&Api::get_cluster, ""), Fails(absl::StatusCode::kUnavailable));
}

}  // namespace
}  // namespace baton::control
