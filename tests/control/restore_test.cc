// What controllers do about a store that may have been replaced, in the cases that need exact timing.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

cluster::StorePosition position(uint64_t timeline, uint64_t revision) {
  return parse<cluster::StorePosition>(fmt::format("timeline: {} revision: {}", timeline, revision));
}

TEST(Timelines, APositionStaysCheckableHoweverFarTheStoreAdvances) {
  const auto record = parse<cluster::ClusterRecord>("timelines { id: 1 began: 2 } timelines { id: 2 began: 100 }");
  EXPECT_EQ(continuity(position(1, 99), record, 5000), Continuity::kKept);
  EXPECT_EQ(continuity(position(1, 100), record, 5000), Continuity::kLost);
  EXPECT_EQ(continuity(position(2, 5000), record, 5000), Continuity::kKept);
  EXPECT_EQ(continuity(position(2, 5001), record, 5000), Continuity::kLost);
  EXPECT_EQ(continuity(position(3, 50), record, 5000), Continuity::kLost);
}

TEST(Timelines, APositionOfAnotherGenerationProvesARollbackOnlyOnce) {
  const auto record =
      parse<cluster::ClusterRecord>("timelines { id: 3 began: 2 } generation: 3 earlier_generations: 1");
  EXPECT_EQ(continuity(parse<cluster::StorePosition>("generation: 1 timeline: 9"), record, 50), Continuity::kOutdated);
  EXPECT_EQ(continuity(parse<cluster::StorePosition>("generation: 2 timeline: 9"), record, 50), Continuity::kLost);
}

TEST_F(Rig, AControllerWritesNothingToAStoreThatWasEmptiedUnderIt) {
  start_controller();
  add_host("a");
  add_vm("vm", "a");
  store.set_down(true);
  store.swap_disk({});
  store.set_down(false);
  wait(10s);
  EXPECT_THAT(store.entries(), testing::IsEmpty());
}

TEST_F(Rig, ARetryDoesNotWaitForAClusterTimeThatHasGoneBack) {
  start_controller();
  for (const char* name : {"a", "b"}) add_host(name);
  add_vm("vm", "a");
  const std::string name = migrate("vm");
  host("a").releases = false;
  fail("vm", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(1s);
  cluster::MigrationRecord stored;
  ASSERT_TRUE(stored.ParseFromString(store.entries().at(keys::kMigration + name).value));
  stored.set_retry_at(stored.retry_at() + 3'600'000);
  store.write({.puts = {{keys::kMigration + name, stored.SerializeAsString()}}});
  wait(1s);
  host("a").release_leftovers();
  wait(1s);
  EXPECT_EQ(migration(name).attempts(), 2);
}

class VotersWithNoPositionTest : public Rig {
 protected:
  // In a fleet that is too large to wait for every host, once a new timeline has begun.
  uint32_t hosts_awaited(bool agents_restarted) {
    Node& first = start_controller();
    std::vector<std::string> names;
    while (names.size() < 40) add_host(names.emplace_back(fmt::format("h{}", names.size())));
    wait(2s);
    first.kill();
    for (const std::string& name : names) {
      host(name).position.Clear();
      if (agents_restarted) host(name).restart();
    }
    asked = &start_controller();
    wait(20s);
    return call(&Api::get_cluster, "").value().hosts_awaited();
  }
};

TEST_F(VotersWithNoPositionTest, CountIfTheirFirstAgentsStillRun) {
  EXPECT_EQ(hosts_awaited(/*agents_restarted=*/false), 0);
}

TEST_F(VotersWithNoPositionTest, DoNotCountIfAnEarlierAgentMayHaveHadOne) {
  EXPECT_GT(hosts_awaited(/*agents_restarted=*/true), 0);
}

class RestoreTest : public Rig {
 protected:
  void SetUp() override {
    start_controller();
    for (const char* name : {"a", "b", "c"}) add_host(name);
    add_vm("vm", "a");
    wait(1s);
    before = record("vm");
  }

  // Begins a timeline.
  void restart_controller() {
    asked->kill();
    asked = &start_controller();
    wait(8s);
    // It stops once it has begun a generation.
    if (asked->dead()) restart_controller();
  }

  void restore() {
    const store::Entry entry = store.entries().at(keys::kCluster);
    store.write(begin_timeline(without_generation(parse_cluster_record(entry)), entry.revision, entry.revision));
    restart_controller();
  }

  void list_copy(const std::string& name, const std::string& more = "") {
    host(name).copies = parse<cluster::CopyList>(
        fmt::format("copies {{ vm: 'vm' vm_id: {} lineage: {} epoch: {} cluster_id: '{}' spec {{ memory_bytes: 4096 }} "
                    "snapshot {{ to: 7 content: 'of {}' compacts: true }} {} }}",
                    before.id(), before.lineage(), before.epoch(), simulator::MemoryStore::kCluster.value, name, more));
    host(name).list_copies();
    wait(1s);
  }

  // Whether its owner may start it again.
  bool recovers() {
    const cluster::VmRecord old = record("vm");
    host(old.owner()).change("vm", cluster::Change::RECOVER);
    wait(1s);
    return record("vm").epoch() > old.epoch();
  }

  void append(const std::string& content) {
    host("a").send(parse<cluster::HostMessage>(fmt::format(
        "append {{ vm: 'vm' append {{ epoch: {} entry {{ to: 1 content: '{}' }} }} }}", before.epoch(), content)));
    wait(1s);
  }

  // Its VM is then held by no run that the store knows of.
  void reboot_owner() {
    host("a").restart();
    wait(1s);
  }

  absl::Status remove(const std::string& name) { return call(&Api::remove_host, named(name)).status(); }
  absl::Status create() { return call(&Api::create_vm, "name: 'new' spec { memory_bytes: 4096 }").status(); }
  absl::Status recover() { return call(&Api::recover_vms, "names: 'vm'").status(); }
  absl::Status adopt(const std::string& on) { return call(&Api::adopt_vm, copy_on(on)).status(); }

  cluster::QuorumRecord quorum() {
    cluster::QuorumRecord record;
    EXPECT_TRUE(record.ParseFromString(store.entries().at(keys::kQuorum).value));
    return record;
  }

  v1::Vm vm() { return call(&Api::get_vm, named("vm")).value(); }
  // Each of these quotes the present etag.
  std::string recovery() { return "names: 'vm' etags: '" + vm().etag() + "'"; }
  std::string copy_on(const std::string& host) {
    const auto listed = call(&Api::list_vms, "states: UNRECORDED host: '" + host + "'");
    return fmt::format("name: 'vm' host: '{}' etag: '{}'", host, listed->vms().at(0).etag());
  }
  v1::Cluster cluster() { return call(&Api::get_cluster, "").value(); }

  cluster::VmRecord before;
};

TEST_F(RestoreTest, AStartWaitsForAMajorityOfTheHostsAndSaysSo) {
  reboot_owner();
  host("b").go_silent();
  host("c").go_silent();
  restart_controller();
  EXPECT_FALSE(recovers());
  host("a").change("vm", cluster::Change::STOPPED);
  wait(1s);
  EXPECT_THAT(vm().waiting_for(), HasSubstr("`baton vm recover vm`"));
  EXPECT_EQ(cluster().hosts_awaited(), 1);

  host("b").speak_again();
  wait(5s);
  EXPECT_EQ(cluster().hosts_awaited(), 0);
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, ANameIsGivenOutInANewTimelineOnlyOnceAMajorityHaveAttachedOrOnAnOperatorsWord) {
  host("b").go_silent();
  host("c").go_silent();
  restart_controller();
  EXPECT_THAT(create().message(), HasSubstr("--name-is-new"));
  ASSERT_TRUE(call(&Api::create_vm, "name: 'fresh' host: 'a' spec { memory_bytes: 4096 } name_is_new: true").ok());
  wait(1s);
  EXPECT_NE(record("fresh").epoch_run(), 0);

  host("b").speak_again();
  EXPECT_TRUE(create().ok());
}

TEST_F(RestoreTest, ANewVmStartsWhileMostVotersAreAway) {
  for (const char* name : {"b", "c"}) host(name).go_silent();
  ASSERT_TRUE(call(&Api::create_vm, "name: 'new' host: 'a' spec { memory_bytes: 4096 }").ok());
  wait(1s);
  EXPECT_NE(record("new").epoch_run(), 0);
}

// Or the first VM would be seen only by hosts that an old disk does not ask.
TEST_F(RestoreTest, VotersAreReplacedOnlyByTheirOwnMajorityEvenWhileThereIsNoVm) {
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  for (const char* name : {"d", "e"}) add_host(name);
  wait(1s);
  for (const char* name : {"a", "b", "c"}) host(name).go_silent();
  wait(20s);
  EXPECT_EQ(quorum().voters_size(), 5);
}

TEST_F(RestoreTest, HostsThatJoinSinceTheLastMajorityHaveNoVote) {
  reboot_owner();
  host("b").go_silent();
  host("c").go_silent();
  restart_controller();
  for (const char* name : {"d", "e", "f"}) add_host(name);
  wait(2s);
  EXPECT_FALSE(recovers());
  restart_controller();
  EXPECT_FALSE(recovers());
}

TEST_F(RestoreTest, NoMajorityIsAwaitedOnceEveryOtherHostIsFenced) {
  reboot_owner();
  host("b").go_silent();
  host("c").go_silent();
  restart_controller();
  fence("b");
  EXPECT_FALSE(recovers());
  EXPECT_THAT(remove("c").message(), HasSubstr("baton host fence c"));
  wait(1s);
  EXPECT_FALSE(recovers());
  fence("c");
  wait(1s);
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, ARunThatHasHeldItsVmNeedsNoMajorityToStartItAgain) {
  host("b").go_silent();
  host("c").go_silent();
  restart_controller();
  ASSERT_EQ(cluster().hosts_awaited(), 1);
  EXPECT_TRUE(recovers());
}

// The store is on a copy from while the attempt was armed, and the source has heard nothing since.
class ArmedAttemptTest : public RestoreTest {
 protected:
  void SetUp() override {
    RestoreTest::SetUp();
    for (const char* name : {"d", "e"}) add_host(name);
    wait(1s);
  }

  void arm_toward_b() {
    migrate("vm", "destination: 'b'");
    arm("vm");
  }

  void lose_majority() {
    for (const char* name : {"c", "d", "e"}) host(name).go_silent();
    restart_controller();
  }
};

TEST_F(ArmedAttemptTest, ItsSourceWaitsForAMajorityIfTheDestinationIsFencedInANewTimeline) {
  arm_toward_b();
  lose_majority();
  fence("b");
  wait(1s);
  ASSERT_FALSE(record("vm").has_attempt());
  EXPECT_TRUE(host("a").views["vm"].start_held());
  restart_controller();
  EXPECT_FALSE(recovers());

  for (const char* name : {"c", "d"}) host(name).speak_again();
  wait(5s);
  EXPECT_TRUE(recovers());
}

TEST_F(ArmedAttemptTest, ItsSourceWaitsForAMajorityIfTheDestinationRefusesItInANewTimeline) {
  arm_toward_b();
  lose_majority();
  host("b").change("vm", cluster::Change::REFUSE);
  wait(1s);
  EXPECT_TRUE(host("a").views["vm"].start_held());
}

TEST_F(ArmedAttemptTest, AVmThatRanOnThroughItsRefusalDoesNotKeepHostsWithNoPositionAwaited) {
  host("a").change("vm", cluster::Change::STARTED);
  arm_toward_b();
  lose_majority();
  host("b").change("vm", cluster::Change::REFUSE);
  wait(1s);
  asked->kill();
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    host(name).position.Clear();
    host(name).speak_again();
  }
  restart_controller();
  ASSERT_TRUE(record("vm").has_doubted_after());
  ASSERT_EQ(vm().state(), v1::Vm::RUNNING);
  EXPECT_EQ(cluster().hosts_awaited(), 0);
}

TEST_F(ArmedAttemptTest, OneThatWasOpenedInThisTimelineNeedsNoMajority) {
  lose_majority();
  arm_toward_b();
  fence("b");
  wait(1s);
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, VotersThatAreRetiredInANewTimelineAreMadeUpForOnlyByEveryOtherHost) {
  add_host("d");
  reboot_owner();
  for (const char* name : {"b", "c", "d"}) host(name).go_silent();
  restart_controller();
  for (const char* name : {"b", "c"}) {
    fence(name);
    ASSERT_TRUE(remove(name).ok());
  }
  wait(1s);
  EXPECT_FALSE(recovers());
  EXPECT_THAT(remove("d").message(), HasSubstr("baton host fence d"));
  EXPECT_FALSE(recovers());
  fence("d");
  wait(1s);
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, AFenceFromBeforeARestoreIsRefusedThoughItsRunIsTheLatestAgain) {
  host("a").go_silent();
  const v1::Host shown = call(&Api::get_host, named("a")).value();
  const std::string word = fmt::format("name: 'a' run: {} ", shown.run());
  restore();
  EXPECT_THAT(call(&Api::fence_host, word), Fails(absl::StatusCode::kFailedPrecondition));
  EXPECT_THAT(call(&Api::fence_host, word + "etag: '" + shown.etag() + "'"),
              Fails(absl::StatusCode::kFailedPrecondition));
  fence("a");
}

TEST_F(RestoreTest, AHostThatHasLostItsPositionHasNoVoteUntilTheOthersHaveVoted) {
  reboot_owner();
  host("b").go_silent();
  host("c").go_silent();
  restart_controller();
  host("b").position.Clear();
  host("b").restart();
  wait(2s);
  ASSERT_TRUE(host("b").attached);
  EXPECT_FALSE(recovers());
  restart_controller();
  EXPECT_FALSE(recovers());

  host("c").speak_again();
  wait(5s);
  host("c").go_silent();
  restart_controller();
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, AFencedHostsVmStartsOnTheOnlyVoterThatIsLeft) {
  for (const char* name : {"a", "b"}) host(name).go_silent();
  for (const char* name : {"b", "a"}) fence(name);
  wait(1s);
  EXPECT_EQ(record("vm").owner(), "c");
  EXPECT_NE(record("vm").epoch_run(), 0);
  EXPECT_EQ(cluster().hosts_awaited(), 0);
}

TEST_F(RestoreTest, FencesTakeNoVoteAwayUntilAFencedHostIsRemoved) {
  for (const char* name : {"a", "b"}) host(name).go_silent();
  for (const char* name : {"b", "a"}) fence(name);
  wait(5s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "b", "c"));
  for (const char* name : {"a", "b"}) ASSERT_TRUE(remove(name).ok());
  wait(1s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("c"));
}

TEST_F(RestoreTest, AnOddNumberOfHostsVoteAndACordonedOneIsTheFirstToBeLeftOut) {
  add_host("d");
  wait(1s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "b", "c"));
  start_drain("selector { hosts: 'b' }");
  wait(1s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "c", "d"));
}

TEST_F(RestoreTest, VotersHandOverOnlyOnceMostOfThemHaveSynced) {
  for (const char* name : {"a", "b"}) {
    host(name).syncs = false;
    host(name).on_lost();
  }
  for (const char* name : {"d", "e"}) add_host(name);
  wait(2s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "b", "c"));
  host("a").syncs = true;
  host("a").on_lost();
  wait(2s);
  EXPECT_THAT(quorum().voters(), testing::Contains("d"));
}

TEST_F(RestoreTest, AVoterWhoseDiskHasFailedIsReplacedBeforeItsVoteIsNeededAndVotesAgainOnceRepaired) {
  add_host("d");
  wait(1s);
  host("b").syncs = false;
  wait(20s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "c", "d"));

  host("b").syncs = true;
  host("b").on_lost();
  wait(3s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "b", "c"));
}

TEST_F(RestoreTest, AVmThatWaitsForVotersSaysWhichAndWhy) {
  host("b").sends_reports = false;
  for (const char* name : {"a", "c"}) host(name).go_silent();
  restart_controller();
  wait(10s);
  fence("a");
  wait(5s);
  for (const std::string& text : {vm().waiting_for(), cluster().advice()}) {
    EXPECT_THAT(text, HasSubstr("a, b, c (a is fenced, c is away)"));
  }
}

TEST_F(RestoreTest, FencedVotersAreRemovedWithTheVmsThatHaveNoRoomAndThoseLeaveLater) {
  start_drain("selector { hosts: 'c' }");
  for (const char* name : {"a", "b"}) host(name).go_silent();
  for (const char* name : {"b", "a"}) fence(name);
  const std::string of_a = start_drain("selector { hosts: 'a' }");
  for (const char* name : {"a", "b"}) ASSERT_TRUE(remove(name).ok());
  restart_controller();
  EXPECT_EQ(call(&Api::get_host, named("a"))->state(), v1::Host::FENCED);
  EXPECT_THAT(drain(of_a).waiting_for(), HasSubstr("waiting for room"));

  add_host("d");
  wait(5s);
  EXPECT_EQ(record("vm").owner(), "d");
  EXPECT_NE(record("vm").epoch_run(), 0);
  EXPECT_EQ(call(&Api::get_host, named("a"))->state(), v1::Host::REMOVED);
  EXPECT_EQ(asked->controller.stats().fenced_hosts, 0);
}

class RetirementTest : public RestoreTest {
 protected:
  void switch_off(std::initializer_list<const char*> names) {
    for (const char* name : names) host(name).go_silent();
    wait(10s);
  }

  void retire(std::initializer_list<const char*> names) {
    for (const char* name : names) start_drain(fmt::format("selector {{ hosts: '{}' }}", name));
    wait(1s);
    switch_off(names);
    for (const char* name : names) ASSERT_TRUE(remove(name).ok());
    wait(1s);
  }
};

TEST_F(RetirementTest, TheLastHostTakesOverFromThoseThatWereRetired) {
  retire({"b"});
  retire({"c"});
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a"));
  reboot_owner();
  restart_controller();
  EXPECT_TRUE(recovers());
}

TEST_F(RetirementTest, MostVotersThatAreOffTogetherAreRemovedOnlyWithAFence) {
  switch_off({"b", "c"});
  for (const char* name : {"b", "c"}) {
    EXPECT_THAT(remove(name).message(), HasSubstr("baton host fence"));
    fence(name);
    ASSERT_TRUE(remove(name).ok());
  }
  wait(1s);
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a"));
  reboot_owner();
  restart_controller();
  EXPECT_TRUE(recovers());
}

TEST_F(RetirementTest, ARemovedHostIsListedWhileAnAgentIsRefusedItsName) {
  retire({"c"});
  asked->controller.on_gossip(
      parse<cluster::Gossip>(fmt::format("refused_agents {{ host: 'c' run: {} why: 'no' }}", host("c").run)));
  EXPECT_EQ(call(&Api::list_hosts, "")->hosts_size(), 3);
  wait(60s);
  EXPECT_EQ(call(&Api::list_hosts, "")->hosts_size(), 2);
}

TEST_F(RetirementTest, OneOfAPairIsRenamed) {
  retire({"c"});
  ASSERT_THAT(quorum().voters(), testing::ElementsAre("a", "b"));
  host("b").go_silent();
  add_host("renamed");
  retire({"b"});
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "renamed"));
}

TEST_F(RetirementTest, MostVotersHandOverWhileTheyAreDrained) {
  for (const char* name : {"d", "e"}) add_host(name);
  wait(1s);
  retire({"c", "d", "e"});
  EXPECT_THAT(quorum().voters(), testing::ElementsAre("a", "b"));
}

TEST_F(RetirementTest, TheLastHostDoesNotTakeOverWithoutAFenceWhileAVmAwaitsTheOthers) {
  switch_off({"b", "c"});
  ASSERT_TRUE(create().ok());
  EXPECT_THAT(remove("b").message(), HasSubstr("baton host fence b"));
}

TEST_F(RetirementTest, VotersThatWereLostTogetherNeedAFenceWhileTheVmCouldMoveWithoutThem) {
  add_host("d");
  wait(1s);
  switch_off({"b", "c"});
  EXPECT_THAT(remove("b").message(), HasSubstr("baton host fence b"));
}

TEST_F(RestoreTest, AnOperatorsWordStandsInForTheMajority) {
  reboot_owner();
  EXPECT_THAT(call(&Api::recover_vms, "names: 'vm'"), Fails(absl::StatusCode::kFailedPrecondition));
  host("b").go_silent();
  host("c").go_silent();
  restart_controller();
  ASSERT_TRUE(call(&Api::recover_vms, "names: 'vm'").ok());
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, HostsCountTowardTheMajorityWhicheverControllerTheyAreAttachedTo) {
  reboot_owner();
  for (int i = 0; i < 9; ++i) add_host(fmt::format("h{}", i), {.rack = fmt::format("rack-{}", i)});
  start_controllers(3);
  wait(10s);
  for (const Node& node : nodes) ASSERT_LE(node.controller.stats().sessions, 6);
  start_controller();
  wait(2s);
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, OnlyASignedPositionBeginsAGenerationAndOnlyOnce) {
  cluster::StorePosition lost = host("c").position;
  lost.set_revision(lost.revision() + 1'000'000);
  const auto show = [&](const std::string& signature) {
    lost.set_signature(signature);
    host("c").position = lost;
    host("c").on_lost();
    wait(2s);
    if (asked->dead()) restart_controller();
    return cluster().restore();
  };
  EXPECT_EQ(show("forged"), 0);
  const uint64_t generation = show(kSignature);
  EXPECT_NE(generation, 0);
  EXPECT_EQ(show(kSignature), generation);
}

TEST_F(RestoreTest, ThePastOfALostHistoryProvesNoFurtherRollback) {
  const auto show = [&](const std::string& position) {
    host("c").position = parse<cluster::StorePosition>(position + " timeline: 9 revision: 1 signature: 'signed'");
    host("c").on_lost();
    wait(2s);
    if (asked->dead()) restart_controller();
    return cluster().restore();
  };
  const uint64_t generation = show("generation: 72 earlier_generations: 71");
  EXPECT_NE(generation, 0);
  EXPECT_EQ(show("generation: 71"), generation);
}

TEST_F(RestoreTest, AListHoldsUpRecoveryAndCreationUntilItsHostIsShutOut) {
  restore();
  host("c").copies = parse<cluster::CopyList>("copies { vm: 'new' silent: true } copies { vm: 'vm' silent: true }");
  host("c").list_copies();
  wait(1s);
  const std::string creation = "name: 'new' spec { memory_bytes: 4096 }";
  EXPECT_THAT(call(&Api::create_vm, creation), Fails(absl::StatusCode::kAlreadyExists));
  EXPECT_THAT(call(&Api::recover_vms, "names: 'vm'").status().message(), HasSubstr("host c"));
  host("c").go_silent();
  wait(10s);
  EXPECT_THAT(call(&Api::create_vm, creation), Fails(absl::StatusCode::kAlreadyExists));
  store.write({.puts = {{keys::kRevocation + "host:c", ""}}});
  wait(1s);
  EXPECT_TRUE(call(&Api::create_vm, creation).ok());
  EXPECT_TRUE(call(&Api::recover_vms, "names: 'vm'").ok());
}

TEST_F(RestoreTest, OnlyTheBeginningOfAVeryLongListIsStored) {
  for (int i = 0; i < 20'000; ++i) {
    *host("c").copies.add_copies() = parse<cluster::Copy>(fmt::format("vm: 'v{:05}' silent: true", i));
  }
  host("c").list_copies();
  wait(1s);
  EXPECT_EQ(cluster().unrecorded_vms(), 1000);
}

TEST_F(RestoreTest, ALateWriteDoesNotReplaceANewerList) {
  store.weather = {.late_requests = 1, .earliness = 4s, .lateness = 4s};
  *host("c").copies.add_copies() = parse<cluster::Copy>("vm: 'gone' silent: true");
  host("c").list_copies();
  wait(5ms);
  store.weather = {};
  host("c").copies.clear_copies();
  host("c").list_copies();
  wait(10s);
  EXPECT_EQ(cluster().unrecorded_vms(), 0);
}

TEST_F(RestoreTest, AHostWhoseProofCannotBeCheckedKeepsItAndHasNoVote) {
  reboot_owner();
  for (const char* name : {"b", "c"}) {
    host(name).go_silent();
    host(name).position.set_revision(1'000'000);
    host(name).position.set_signature("of a revoked controller");
  }
  restart_controller();
  for (const char* name : {"b", "c"}) host(name).speak_again();
  wait(5s);
  EXPECT_FALSE(host("b").attached);
  EXPECT_EQ(host("b").position.revision(), 1'000'000);
  EXPECT_FALSE(recovers());
}

TEST_F(RestoreTest, AHostIsUpOnlyOnceItHasAttachedSinceARestoreAndItsLostRunsAreNotGivenOutAgain) {
  host("c").go_silent();
  const store::Entry entry = store.entries().at(keys::kCluster);
  store.write(begin_timeline(without_generation(parse_cluster_record(entry)), entry.revision, /*timeline=*/1));
  asked->kill();
  asked = &start_controller();
  wait(2s);
  EXPECT_EQ(call(&Api::get_host, named("b"))->state(), v1::Host::UP);
  EXPECT_EQ(call(&Api::get_host, named("c"))->state(), v1::Host::UNREACHABLE);

  const std::string lost_run = fmt::format("name: 'c' run: {}", host("c").run + 1);
  host("c").restart();
  wait(2s);
  host("c").go_silent();
  EXPECT_THAT(call(&Api::fence_host, lost_run), Fails(absl::StatusCode::kFailedPrecondition));
}

TEST_F(RestoreTest, EveryJournalThatWasSetAsideCanBeReturnedTo) {
  append("first");
  for (const char* name : {"b", "c"}) {
    restore();
    list_copy(name);
    host(name).copies.Clear();
  }
  for (const char* content : {"of b", "first", "of c"}) {
    ASSERT_TRUE(call(&Api::recover_vms, "names: 'vm' earlier_journal: true").ok());
    wait(1s);
    EXPECT_EQ(host("c").last_change.journal(0).content(), content);
  }
}

TEST_F(RestoreTest, AQueuedMigrationDoesNotKeepAMissingVmFromAnEarlierJournal) {
  append("first");
  restore();
  list_copy("a");
  host("a").copies.Clear();
  restore();
  ASSERT_EQ(call(&Api::get_vm, named("vm"))->state(), v1::Vm::MISSING);
  const std::string name = migrate("vm");
  ASSERT_EQ(migration(name).state(), v1::Migration::QUEUED);
  ASSERT_TRUE(call(&Api::recover_vms, "names: 'vm' earlier_journal: true").ok());
  wait(1s);
  EXPECT_EQ(host("a").last_change.journal(0).content(), "first");
}

TEST_F(RestoreTest, AVmThatMayStillRunIsNotReportedDeleted) {
  host("a").go_silent();
  restore();
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  wait(5s);
  EXPECT_EQ(vm().state(), v1::Vm::DELETING);
}

TEST_F(RestoreTest, ACopyIsNeitherEndedNorLockedOutByTheDeletionOfARecordThatNamesAnotherHost) {
  host("a").go_silent();
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  restore();
  list_copy("b");
  EXPECT_EQ(record("vm").owner(), "a");
  ASSERT_TRUE(call(&Api::adopt_vm, "name: 'vm' host: 'b'").ok());
  list_copy("b");
  EXPECT_EQ(vm().state(), v1::Vm::RUNNING);
}

TEST_F(RestoreTest, APausedCopyThatTheRecordHasPassedIsNotOfferedForAdoption) {
  ASSERT_TRUE(recovers());
  restore();
  list_copy("b", "given_up: true");
  EXPECT_THAT(vm().waiting_for(), AllOf(HasSubstr("older than the journal"), Not(HasSubstr("adopt"))));
}

TEST_F(RestoreTest, NobodyIsToldToEndAPausedCopyThatMayBeNewerThanTheJournal) {
  restore();
  before.set_lineage(before.lineage() + 1);
  list_copy("b", "given_up: true");
  EXPECT_THAT(vm().waiting_for(), AllOf(HasSubstr("vm adopt"), Not(HasSubstr("vm end"))));
}

TEST_F(RestoreTest, AnOperatorsWordIsRefusedIfItWasGivenBeforeTheStoreWasReadButAFreshOneIsTaken) {
  restore();
  ASSERT_EQ(vm().state(), v1::Vm::MISSING);
  const std::string word = recovery();
  asked->kill();
  store.set_down(true);
  asked = &start_controller();
  absl::Status status = absl::UnknownError("no answer");
  asked->controller.api().recover_vms(caller, parse<v1::RecoverVmsRequest>(word),
                                      [&](const auto& answer) { status = answer.status(); });
  store.set_down(false);
  wait(8s);
  EXPECT_EQ(status.code(), absl::StatusCode::kFailedPrecondition);
  EXPECT_THAT(status.message(), HasSubstr("may have changed"));
  EXPECT_TRUE(call(&Api::recover_vms, recovery()).ok());
}

TEST_F(RestoreTest, AnOperatorsWordIsRefusedIfTheStoreMayHaveBeenReplacedSince) {
  restore();
  const std::string word = recovery();
  restart_controller();
  EXPECT_THAT(call(&Api::recover_vms, word).status().message(), HasSubstr("may have changed"));
  list_copy("b", "given_up: true");
  const std::string copy = copy_on("b");
  const std::string deletion = named("vm") + "etag: '" + vm().etag() + "'";
  restore();
  EXPECT_THAT(call(&Api::adopt_vm, copy).status().message(), HasSubstr("may have changed"));
  EXPECT_THAT(call(&Api::end_unrecorded_vm, copy).status().message(), HasSubstr("may have changed"));
  EXPECT_THAT(call(&Api::delete_vm, deletion).status().message(), HasSubstr("may have changed"));
}

TEST_F(RestoreTest, AnOperatorsWordIsRefusedIfTheVmOrTheCopyHasChangedSince) {
  restore();
  list_copy("b");
  const std::string word = recovery() + " earlier_journal: true";
  migrate("vm");
  complete("vm");
  EXPECT_THAT(call(&Api::recover_vms, word).status().message(), HasSubstr("may have changed"));
  list_copy("b", "given_up: true");
  const std::string copy = copy_on("b");
  list_copy("b");
  EXPECT_THAT(call(&Api::end_unrecorded_vm, copy).status().message(), HasSubstr("may have changed"));
}

TEST_F(RestoreTest, AnOperatorsWordTakesEffectOnceForEachKeyWhateverEtagItIsRepeatedWith) {
  restore();
  list_copy("b");
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(call(&Api::recover_vms, recovery() + " earlier_journal: true idempotency_key: 'once'").ok());
    wait(1s);
    EXPECT_EQ(record("vm").journal(), 0);
  }
}

TEST_F(RestoreTest, AnAdoptionYieldsToADeletionMadeWhileItWaitedForItsListButNotToAnEarlierOne) {
  host("a").go_silent();
  restore();
  list_copy("b");
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  wait(2s);
  const auto adopt_after = [&](const std::string& waited) {
    const std::string etag = call(&Api::list_vms, "states: UNRECORDED waited_ms: " + waited)->vms().at(0).etag();
    return call(&Api::adopt_vm, "name: 'vm' host: 'b' etag: '" + etag + "'");
  };
  EXPECT_THAT(adopt_after("5000"), Fails(absl::StatusCode::kFailedPrecondition));
  EXPECT_TRUE(adopt_after("1000").ok());
}

TEST_F(RestoreTest, AListThatWaitedThroughARestoreRecoversNothing) {
  restore();
  const auto recover_after = [&](const std::string& waited) {
    const std::string etag = call(&Api::list_vms, "states: MISSING waited_ms: " + waited)->vms().at(0).etag();
    return call(&Api::recover_vms, "names: 'vm' etags: '" + etag + "'");
  };
  EXPECT_THAT(recover_after("600000"), Fails(absl::StatusCode::kFailedPrecondition));
  EXPECT_TRUE(recover_after("1000").ok());
}

TEST_F(RestoreTest, AnOrderToEndACopyOutlastsAListThatLeavesItOut) {
  list_copy("b");
  ASSERT_TRUE(call(&Api::end_unrecorded_vm, copy_on("b")).ok());
  host("b").copies.Clear();
  host("b").list_copies();
  wait(1s);
  list_copy("b");
  EXPECT_THAT(call(&Api::list_vms, "states: UNRECORDED")->vms().at(0).waiting_for(), HasSubstr("to end its copy"));
}

TEST_F(RestoreTest, AHostIsNotBelievedAboutAVmWhoseRecordIsCurrent) {
  list_copy("b");
  restart_controller();
  EXPECT_EQ(record("vm").owner(), "a");
  EXPECT_TRUE(recovers());
}

TEST_F(RestoreTest, ARecordFromBeforeARestoreTakesNoChangeUntilAnOperatorRecoversIt) {
  restore();
  EXPECT_TRUE(host("a").views["vm"].predates_restore());
  EXPECT_FALSE(host("a").views["vm"].has_record());
  EXPECT_EQ(vm().state(), v1::Vm::MISSING);
  EXPECT_THAT(vm().waiting_for(), HasSubstr("`baton vm recover vm`"));
  host("a").views["vm"].mutable_record()->set_epoch(before.epoch());
  EXPECT_FALSE(recovers());
  append("late");
  EXPECT_FALSE(host("a").last_append.owner());

  ASSERT_TRUE(call(&Api::recover_vms, "names: 'vm'").ok());
  wait(1s);
  EXPECT_GT(record("vm").epoch(), before.epoch());
  EXPECT_NE(record("vm").lineage(), before.lineage());
}

TEST_F(RestoreTest, AVmWhoseOwnerIsAwayIsNotRecoveredUntilThatIsFenced) {
  host("a").go_silent();
  restore();
  EXPECT_EQ(vm().state(), v1::Vm::UNKNOWN);
  EXPECT_THAT(call(&Api::recover_vms, "names: 'vm'"), Fails(absl::StatusCode::kFailedPrecondition));
  EXPECT_FALSE(create().ok());

  fence("a");
  wait(1s);
  EXPECT_TRUE(create().ok());
  EXPECT_EQ(record("vm").owner(), "a");
  ASSERT_TRUE(call(&Api::recover_vms, "names: 'vm'").ok());
  wait(1s);
  EXPECT_NE(record("vm").owner(), "a");
}

TEST_F(RestoreTest, TheFirstRunningCopyIsAdoptedAndTheOldJournalCanBeReturnedTo) {
  append("old");
  restore();
  list_copy("b");
  list_copy("c");
  EXPECT_EQ(record("vm").owner(), "b");
  const auto listed = call(&Api::list_vms, "states: UNRECORDED");
  ASSERT_EQ(listed->vms_size(), 1);
  EXPECT_EQ(listed->vms(0).host(), "c");
  ASSERT_TRUE(recovers());
  EXPECT_EQ(host("b").last_change.journal(0).content(), "of b");

  host("c").copies.Clear();
  host("c").list_copies();
  wait(1s);
  ASSERT_TRUE(call(&Api::recover_vms, "names: 'vm' earlier_journal: true").ok());
  wait(1s);
  EXPECT_EQ(host("b").last_change.journal(0).content(), "old");
}

TEST_F(RestoreTest, ACopyThatWasGivenUpIsAdoptedOnlyOnAnOperatorsWordAndOnceItsHostHasConfirmedIt) {
  restore();
  list_copy("b", "given_up: true");
  EXPECT_EQ(vm().state(), v1::Vm::MISSING);
  EXPECT_THAT(call(&Api::recover_vms, "names: 'vm'"), Fails(absl::StatusCode::kFailedPrecondition));

  ASSERT_TRUE(call(&Api::adopt_vm, "name: 'vm' host: 'b'").ok());
  list_copy("c");
  EXPECT_EQ(vm().state(), v1::Vm::UNKNOWN);
  list_copy("b", "given_up: true");
  EXPECT_EQ(record("vm").adopted().host(), "b");
}

TEST_F(RestoreTest, APausedCopyThatTurnsUpOnTheHostOfARecoveredVmIsOfferedAndCanBeAdopted) {
  restore();
  ASSERT_TRUE(call(&Api::recover_vms, "names: 'vm'").ok());
  list_copy("a", "given_up: true");
  v1::ListVmsResponse listed = call(&Api::list_vms, "states: UNRECORDED").value();
  ASSERT_EQ(listed.vms_size(), 1);
  EXPECT_THAT(listed.vms(0).waiting_for(), HasSubstr("baton vm adopt vm --on a"));

  ASSERT_TRUE(call(&Api::adopt_vm, "name: 'vm' host: 'a'").ok());
  list_copy("a", "given_up: true");
  EXPECT_EQ(record("vm").adopted().host(), "a");
  EXPECT_EQ(call(&Api::list_vms, "states: UNRECORDED").value().vms_size(), 0);
}

TEST_F(RestoreTest, ACopyIsNotAdoptedAgainFromTheListThatItWasAdoptedFrom) {
  restore();
  list_copy("b", "given_up: true");
  ASSERT_TRUE(call(&Api::adopt_vm, "name: 'vm' host: 'b'").ok());
  const store::Entry list = store.entries().at(keys::kUnrecorded + std::string("b"));
  list_copy("b", "given_up: true");
  ASSERT_EQ(record("vm").adopted().host(), "b");

  // As it is for a moment after any adoption.
  store.write({.puts = {list}});
  wait(100ms);
  EXPECT_THAT(call(&Api::adopt_vm, "name: 'vm' host: 'b'"), Fails(absl::StatusCode::kFailedPrecondition));
}

TEST_F(RestoreTest, AnOperatorsChoiceOfAGivenUpCopyLapsesWithItsGeneration) {
  restore();
  list_copy("b", "given_up: true");
  ASSERT_TRUE(adopt("b").ok());
  ASSERT_FALSE(record("vm").has_adopted());
  restore();
  list_copy("b", "given_up: true");
  EXPECT_EQ(vm().state(), v1::Vm::MISSING);
}

TEST_F(RestoreTest, AnOperatorsChoiceOfAGivenUpCopyHoldsInANewTimelineOnlyOnceAMajorityHasConfirmedThat) {
  restore();
  list_copy("b", "given_up: true");
  ASSERT_TRUE(adopt("b").ok());
  host("a").go_silent();
  host("c").go_silent();
  restart_controller();
  list_copy("b", "given_up: true");
  EXPECT_EQ(vm().state(), v1::Vm::MISSING);
  EXPECT_THAT(call(&Api::end_unrecorded_vm, copy_on("b")).status().message(), HasSubstr("has been adopted"));

  host("c").speak_again();
  wait(8s);
  list_copy("b", "given_up: true");
  EXPECT_EQ(record("vm").adopted().host(), "b");
}

TEST_F(RestoreTest, AnOperatorsChoiceOfOneOfTwoGivenUpCopiesLapsesWithItsTimeline) {
  restore();
  for (const char* name : {"b", "c"}) list_copy(name, "given_up: true");
  ASSERT_TRUE(adopt("b").ok());
  restart_controller();
  list_copy("b", "given_up: true");
  EXPECT_EQ(vm().state(), v1::Vm::MISSING);
}

TEST_F(RestoreTest, AnotherGivenUpCopyIsNotChosenWhileTheHostOfTheFirstIsAway) {
  restore();
  for (const char* name : {"b", "c"}) list_copy(name, "given_up: true");
  ASSERT_TRUE(adopt("b").ok());
  host("b").go_silent();
  wait(10s);
  EXPECT_THAT(adopt("c").message(), HasSubstr("the copy on host b has been adopted"));
}

TEST_F(RestoreTest, AVmThatIsNotFoundCanBeDeletedAndItsMigrationEnds) {
  const std::string name = migrate("vm", "settings { deadline_ms: 20000 }");
  const std::string destination = record("vm").attempt().destination();
  restore();
  EXPECT_EQ(call(&Api::get_host, named(destination))->reserved_slots(), 0);
  EXPECT_EQ(migration(name).state(), v1::Migration::OUTCOME_LOST);
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  wait(1s);
  EXPECT_THAT(call(&Api::get_vm, named("vm")), Fails(absl::StatusCode::kNotFound));
}

// It may have failed, and another have brought the VM there.
TEST_F(RestoreTest, AMigrationIsNotCalledCompleteBecauseItsVmIsFoundOnItsDestination) {
  const std::string name = migrate("vm");
  const std::string destination = record("vm").attempt().destination();
  restore();
  list_copy(destination, fmt::format("newest_attempt: {}", record("vm").last_attempt() + 3));
  EXPECT_EQ(record("vm").owner(), destination);
  EXPECT_EQ(migration(name).state(), v1::Migration::OUTCOME_LOST);
}

TEST_F(RestoreTest, AMigrationThatMayHaveBeenCancelledMovesNothing) {
  const std::string name = migrate("vm");
  restore();
  list_copy("a");
  wait(5s);
  EXPECT_EQ(migration(name).state(), v1::Migration::OUTCOME_LOST);
  EXPECT_FALSE(record("vm").has_attempt());
}

TEST_F(RestoreTest, ADrainThatMayHaveBeenCancelledMovesNothingUntilItIsResumed) {
  const std::string name = start_drain("selector { hosts: 'a' }");
  restore();
  list_copy("a");
  wait(5s);
  EXPECT_EQ(drain(name).state(), v1::Drain::PAUSED);
  EXPECT_THAT(drain(name).waiting_for(), HasSubstr("the store lost records"));
  EXPECT_FALSE(record("vm").has_attempt());
  ASSERT_TRUE(call(&Api::resume_drain, named(name)).ok());
  wait(5s);
  EXPECT_TRUE(record("vm").has_attempt());
}

class UpgradeTest : public RestoreTest {
 protected:
  // A drain and its migration, as an earlier version wrote them.
  void SetUp() override {
    RestoreTest::SetUp();
    drain_name = start_drain("selector { hosts: 'a' }");
    wait(1s);
    migration_name = record("vm").migration();
    drop_generation<cluster::DrainRecord>(keys::kDrain + drain_name);
    drop_generation<cluster::MigrationRecord>(keys::kMigration + migration_name);
  }

  template <typename Record>
  void drop_generation(const std::string& key) {
    Record stored;
    ASSERT_TRUE(stored.ParseFromString(store.entries().at(key).value));
    stored.clear_generation();
    store.write({.puts = {{key, stored.SerializeAsString()}}});
  }

  std::string drain_name;
  std::string migration_name;
};

TEST_F(UpgradeTest, ADrainAndAMigrationOfAnEarlierVersionGoOn) {
  restart_controller();
  EXPECT_EQ(drain(drain_name).state(), v1::Drain::RUNNING);
  EXPECT_EQ(migration(migration_name).state(), v1::Migration::RUNNING);
}

TEST_F(UpgradeTest, TheyStopAfterARestoreAsAnyOthersDo) {
  restore();
  EXPECT_EQ(drain(drain_name).state(), v1::Drain::PAUSED);
  EXPECT_EQ(migration(migration_name).state(), v1::Migration::OUTCOME_LOST);
}

TEST_F(RestoreTest, ADrainWhoseOnlyRoomIsOnAHostThatIsAwayNamesThatHost) {
  host("b").go_silent();
  wait(20s);
  const std::string name = start_drain("selector { hosts: ['a', 'c'] }");
  wait(5s);
  EXPECT_THAT(drain(name).waiting_for(), HasSubstr("waiting for host b, which is unreachable"));
}

TEST_F(RestoreTest, ADrainGivesUpOnRoomThatHasBeenAwayForHalfAnHour) {
  host("b").go_silent();
  wait(20s);
  const std::string name = start_drain("selector { hosts: ['a', 'c'] }");
  wait(29min);
  ASSERT_EQ(drain(name).state(), v1::Drain::RUNNING);
  wait(2min);
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_THAT(drain(name).DebugString(), HasSubstr("the only room is on host b, which has been unreachable"));
}

TEST_F(RestoreTest, AMigrationWaitsForAHostThatIsAwayButNotForOneThatWasRemoved) {
  host("c").go_silent();
  wait(20s);
  ASSERT_TRUE(call(&Api::remove_host, named("c")).ok());
  wait(1s);
  host("b").go_silent();
  wait(20s);
  const std::string name = migrate("vm");
  wait(5s);
  EXPECT_EQ(migration(name).state(), v1::Migration::QUEUED);
  ASSERT_TRUE(call(&Api::remove_host, named("b")).ok());
  wait(5s);
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_NO_CAPACITY);
}

TEST_F(RestoreTest, ADrainDoesNotCountAPausedCopyOfAVmThatRunsElsewhere) {
  const auto drain_b = [&] {
    const std::string name = start_drain("selector { hosts: 'b' }");
    wait(1s);
    return drain(name);
  };
  restore();
  list_copy("b", "given_up: true");
  EXPECT_EQ(drain_b().state(), v1::Drain::INCOMPLETE);
  list_copy("c");
  const v1::Drain second = drain_b();
  EXPECT_EQ(second.state(), v1::Drain::FINISHED);
  EXPECT_EQ(second.vms_total(), 0);
}

TEST_F(RestoreTest, ADrainFinishesOnlyOnceItsHostHasReportedOrIsFenced) {
  for (const char* name : {"b", "c"}) host(name).lists = false;
  restore();
  const std::string of_b = start_drain("selector { hosts: 'b' }");
  const std::string of_c = start_drain("selector { hosts: 'c' }");
  wait(5s);
  EXPECT_EQ(drain(of_b).state(), v1::Drain::RUNNING);
  EXPECT_THAT(drain(of_b).waiting_for(), HasSubstr("host b"));
  host("b").lists = true;
  host("b").list_copies();
  host("c").go_silent();
  wait(5s);
  EXPECT_EQ(drain(of_b).state(), v1::Drain::FINISHED);
  EXPECT_EQ(drain(of_c).state(), v1::Drain::RUNNING);
  fence("c");
  wait(1s);
  EXPECT_EQ(drain(of_c).state(), v1::Drain::FINISHED);
}

TEST_F(RestoreTest, AHostThatIsAttachedButHasNotReportedIsNotUpAndHoldsUpNamesAndPausedCopies) {
  host("c").lists = false;
  restore();
  wait(5s);
  ASSERT_TRUE(host("c").attached);
  EXPECT_EQ(call(&Api::get_host, named("c"))->state(), v1::Host::UNREACHABLE);
  EXPECT_THAT(create().message(), HasSubstr("they run: c."));
  EXPECT_TRUE(call(&Api::create_vm, "name: 'fresh' spec { memory_bytes: 4096 } name_is_new: true").ok());
  EXPECT_THAT(remove("c").message(), HasSubstr("has not said"));
  list_copy("b", "given_up: true");
  EXPECT_THAT(adopt("b").message(), HasSubstr("they run: c."));

  host("c").lists = true;
  host("c").list_copies();
  wait(1s);
  EXPECT_EQ(call(&Api::get_host, named("c"))->state(), v1::Host::UP);
  EXPECT_TRUE(create().ok());
  EXPECT_TRUE(adopt("b").ok());
}

TEST_F(RestoreTest, AFenceFromTheBackupFreesVmNamesButAdmitsNoAgent) {
  host("c").go_silent();
  fence("c");
  restore();
  wait(5s);
  EXPECT_TRUE(create().ok());
  host("c").restart();
  wait(3s);
  EXPECT_EQ(call(&Api::get_host, named("c"))->state(), v1::Host::FENCED);

  host("c").go_silent();
  fence("c");
  EXPECT_TRUE(recover().ok());
  host("c").restart();
  wait(3s);
  EXPECT_EQ(call(&Api::get_host, named("c"))->state(), v1::Host::UP);
}

TEST_F(RestoreTest, ACopyOnAnotherHostIsFollowedOnlyOnceTheOwnerHasReported) {
  host("a").lists = false;
  restore();
  list_copy("b");
  const std::string name = start_drain("selector { hosts: 'b' }");
  wait(1s);
  EXPECT_EQ(record("vm").owner(), "a");
  EXPECT_THAT(drain(name).waiting_for(), HasSubstr("`baton vm adopt vm --on b`"));
  host("a").lists = true;
  host("a").list_copies();
  wait(1s);
  EXPECT_EQ(record("vm").owner(), "b");
}

TEST_F(RestoreTest, TheOwnersCopyIsFollowedAlthoughAnotherHostListedOneFirst) {
  host("a").lists = false;
  restore();
  list_copy("b");
  host("a").lists = true;
  list_copy("a");
  EXPECT_EQ(record("vm").adopted().host(), "a");
}

TEST_F(RestoreTest, AnAdoptedVmIsNotMigratedWhileAnotherHostRunsIt) {
  host("c").lists = false;
  restore();
  list_copy("a");
  host("c").lists = true;
  list_copy("c");
  const std::string name = start_drain("selector { hosts: 'a' }");
  wait(5s);
  EXPECT_FALSE(record("vm").has_attempt());
  EXPECT_THAT(drain(name).waiting_for(), HasSubstr("both a and c"));

  list_copy("c", "given_up: true");
  wait(5s);
  EXPECT_TRUE(record("vm").has_attempt());
}

TEST_F(RestoreTest, AnAdoptedVmLeavesItsFencedHostOnlyOnceAnyRivalIsShutOut) {
  host("c").lists = false;
  restore();
  list_copy("a");
  host("c").lists = true;
  list_copy("c");
  fence("a");
  wait(5s);
  EXPECT_EQ(record("vm").owner(), "a");
  EXPECT_THAT(vm().waiting_for(), HasSubstr("`baton vm adopt vm --on c`"));

  host("c").go_silent();
  store.write({.puts = {{keys::kRevocation + "host:c", ""}}});
  wait(10s);
  EXPECT_EQ(record("vm").owner(), "b");
}

TEST_F(RestoreTest, ALaterRunDoesNotStartAnAdoptedVmWhileAnotherHostRunsIt) {
  host("c").lists = false;
  restore();
  list_copy("a");
  host("c").lists = true;
  list_copy("c");
  EXPECT_TRUE(recovers()) << "the run that supplied the copy may";
  host("a").copies.Clear();
  reboot_owner();
  EXPECT_FALSE(recovers());
  EXPECT_TRUE(host("a").views["vm"].start_held());
  EXPECT_THAT(vm().waiting_for(), HasSubstr("`baton vm adopt vm --on c`"));
  EXPECT_FALSE(recover().ok());

  EXPECT_TRUE(adopt("c").ok());
  list_copy("c");
  EXPECT_EQ(record("vm").adopted().host(), "c");
}

TEST_F(RestoreTest, AHostThatHasNotReportedKeepsNoOthersVmFromBeingRecovered) {
  host("c").go_silent();
  restore();
  ASSERT_TRUE(recover().ok());
  wait(1s);
  EXPECT_GT(record("vm").epoch(), before.epoch());
}

TEST_F(RestoreTest, AHostThatHasNotReportedKeepsNoAdoptedVmFromStartingAfterAWipeOrAFence) {
  host("c").go_silent();
  restore();
  list_copy("a");
  host("a").copies.Clear();
  host("a").position.Clear();
  reboot_owner();
  EXPECT_TRUE(recovers());
  fence("a");
  wait(1s);
  EXPECT_EQ(record("vm").owner(), "b");
  EXPECT_NE(record("vm").epoch_run(), 0);
}

TEST_F(RestoreTest, ACopyThatAHostListsOnlyAfterItsFirstReportKeepsNoVmFromMoving) {
  restore();
  list_copy("a");
  list_copy("c");
  fence("a");
  wait(1s);
  EXPECT_EQ(record("vm").owner(), "b");
}

TEST_F(RestoreTest, APausedCopyOnAHostThatIsAwayHoldsUpRecoveryUntilAnOperatorEndsIt) {
  restore();
  list_copy("b", "given_up: true");
  host("b").go_silent();
  wait(10s);
  EXPECT_THAT(recover().message(), HasSubstr("host b"));
  ASSERT_TRUE(call(&Api::end_unrecorded_vm, copy_on("b")).ok());
  EXPECT_TRUE(recover().ok());
}

TEST_F(RestoreTest, OfTwoPausedCopiesOnlyTheOneThatDescendsFromTheOtherIsAdopted) {
  restore();
  list_copy("a", "given_up: true");
  const uint64_t lineage = before.lineage();
  before.set_lineage(lineage + 1);
  list_copy("b", fmt::format("given_up: true forebears {{ lineage: {} epoch: {} }}", lineage, before.epoch() + 1));
  EXPECT_THAT(adopt("a").message(), HasSubstr("host b may hold a newer one"));
  EXPECT_TRUE(adopt("b").ok());
}

TEST_F(RestoreTest, AnOperatorChoosesBetweenUnrelatedPausedCopiesWithoutEndingEither) {
  restore();
  list_copy("a", "given_up: true");
  before.set_lineage(before.lineage() + 1);
  list_copy("b", "given_up: true");
  EXPECT_THAT(vm().waiting_for(), AllOf(HasSubstr("nothing shows"), Not(HasSubstr("vm end"))));
  EXPECT_TRUE(adopt("b").ok());
}

TEST_F(RestoreTest, OnlyAnEmptyHostThatIsNotUpIsRemovedAndItCanJoinAgain) {
  EXPECT_THAT(call(&Api::remove_host, named("c")), Fails(absl::StatusCode::kFailedPrecondition));
  host("a").go_silent();
  host("c").go_silent();
  wait(10s);
  EXPECT_THAT(call(&Api::remove_host, named("a")), Fails(absl::StatusCode::kFailedPrecondition));
  host("a").speak_again();
  wait(5s);
  const uint64_t removed_run = host("c").run;
  EXPECT_EQ(call(&Api::remove_host, named("c"))->state(), v1::Host::REMOVED);
  EXPECT_EQ(call(&Api::list_hosts, "")->hosts_size(), 2);
  host("a").go_silent();
  wait(10s);
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 1);

  host("c").speak_again();
  wait(5s);
  EXPECT_EQ(call(&Api::get_host, named("c"))->state(), v1::Host::UP);
  EXPECT_GT(host("c").run, removed_run);
}

}  // namespace
}  // namespace baton::control
