// Placement goes on while a sound host has room, and what one VM has learned of a host serves the others.
#include "migration/ownership/record.h"
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

class HostFailuresTest : public DrainTest {
 protected:
  void add_neighbours(int count) {
    for (int i = 0; i < count; ++i) add_host(fmt::format("o{}", i), {.rack = "old"});
  }
  // Fails the VM's attempts until one goes to `sound`, and returns where the others went.
  std::vector<std::string> fail_until_offered_to(const std::string& sound, const std::string& vm, v1::Reason reason) {
    std::vector<std::string> tried;
    for (const Time limit = queue.now() + 200s; queue.now() < limit; wait(20ms)) {
      if (destination_of(vm) == sound) return tried;
      const bool is_seen = host("a").views[vm].record().last_attempt() == record(vm).last_attempt();
      if (destination_of(vm).empty() || !is_seen) continue;
      tried.push_back(destination_of(vm));
      fail(vm, reason, /*retry=*/true);
    }
    ADD_FAILURE() << vm << " was never offered to " << sound;
    return tried;
  }
  void fail_on_b(const std::string& vm, v1::Reason reason) {
    migrate(vm, "destination: 'b'");
    fail(vm, reason, /*retry=*/false);
    wait(200ms);
  }
  std::string destination_of(const std::string& vm) const { return record(vm).attempt().destination(); }
  std::string first_choice_for(const std::string& vm) {
    migrate(vm);
    return destination_of(vm);
  }
  v1::Host b() { return call(&Api::get_host, named("b")).value(); }
};

TEST_F(HostFailuresTest, AVmIsOfferedToEachHostOnceHoweverManyRefuseIt) {
  add_neighbours(150);
  add_host("sound", {.rack = "old"});
  add_vms(1, "sound");
  add_vm("db", "a");
  // So short that it takes more migrations than a drain allows a VM that is itself at fault.
  start_drain("selector { hosts: 'a' } settings { deadline_ms: 1000 }");
  const std::vector<std::string> tried = fail_until_offered_to("sound", "db", v1::REASON_NO_CAPACITY);
  EXPECT_EQ(std::set(tried.begin(), tried.end()).size(), tried.size());
}

TEST_F(HostFailuresTest, ADrainTriesEveryHostBeforeItBlocksAVmForLostPeers) {
  add_neighbours(100);
  add_host("sound", {.rack = "old"});
  add_vms(1, "sound");
  add_vm("db", "a");
  start_drain("selector { hosts: 'a' } settings { deadline_ms: 300 }");
  EXPECT_GT(fail_until_offered_to("sound", "db", v1::REASON_PEER_LOST).size(), 100);
}

TEST_F(HostFailuresTest, ARegrowthAtOneLegacyHostPutsThemAllBehindAHostThatFailedEarlier) {
  for (const char* name : {"l0", "l1", "l2"}) add_host(name, {.rack = name, .protocol = v1::PROTOCOL_LEGACY});
  add_vm("db", "a", vm_spec(1_MiB, "a1", /*can_regrow=*/true));
  ASSERT_EQ(first_choice_for("db"), "b");
  for (int round = 0; round < 2; ++round) {
    fail("db", v1::REASON_PEER_LOST, /*retry=*/true);
    wait(500ms);
    ASSERT_THAT(destination_of("db"), testing::StartsWith("l"));
    fail("db", v1::REASON_LEGACY_REGROWTH, /*retry=*/true);
    wait(500ms);
    ASSERT_EQ(destination_of("db"), "b");
  }
}

TEST_F(HostFailuresTest, AVmLeavesARackInWhichTwoHostsCouldNotBeReached) {
  add_neighbours(30);
  add_destinations(1, 1);
  add_vm("db", "a");
  migrate("db");
  EXPECT_EQ(fail_until_offered_to("n0", "db", v1::REASON_PEER_LOST).size(), 2);
}

TEST_F(HostFailuresTest, AHostThatRefusedOneVmIsAvoidedForOthersAsLarge) {
  add_destinations(1, 1);
  add_vms(2, "a", vm_spec(8_MiB));
  add_vm("small", "a");
  fail_on_b("a-vm0", v1::REASON_NO_CAPACITY);
  for (int i = 0; i < 4; ++i) add_vm(fmt::format("new{}", i), "", vm_spec(8_MiB));
  EXPECT_EQ(b().vms(), 0);
  EXPECT_EQ(first_choice_for("a-vm1"), "n0");
  EXPECT_EQ(first_choice_for("small"), "b");
}

TEST_F(HostFailuresTest, EveryControllerShowsTheFailureAndItWearsOff) {
  add_vm("db", "a");
  fail_on_b("db", v1::REASON_NO_CAPACITY);
  for (Node& node : nodes) {
    asked = &node;
    EXPECT_TRUE(b().avoided());
    EXPECT_EQ(node.controller.stats().avoided_hosts, 1);
  }
  wait(30s);
  EXPECT_FALSE(b().avoided());
  EXPECT_THAT(b().last_failure(), HasSubstr("did not get VM db from a: as told"));
}

TEST_F(HostFailuresTest, AnAvoidedHostIsUsedIfNoOtherHasRoomAndASuccessClearsIt) {
  add_vm("db", "a");
  fail_on_b("db", v1::REASON_NO_CAPACITY);
  EXPECT_EQ(first_choice_for("db"), "b");
  complete("db");
  EXPECT_FALSE(b().avoided());
}

TEST_F(HostFailuresTest, ALostLinkCountsForOtherSourcesOnlyOnceTwoHaveLostIt) {
  add_host("far", {.rack = "new"});
  for (const std::string source : {"s1", "s2", "s3"}) {
    add_host(source, {.rack = "old", .slots = 2});
    add_vms(2, source);
  }
  call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'test'").value();
  fail_on_b("s1-vm0", v1::REASON_PEER_LOST);
  EXPECT_EQ(first_choice_for("s3-vm0"), "b");
  EXPECT_EQ(first_choice_for("s1-vm1"), "far");
  fail_on_b("s2-vm0", v1::REASON_PEER_LOST);
  EXPECT_EQ(first_choice_for("s3-vm1"), "far");
}

class FailedStartsTest : public HostFailuresTest {
 protected:
  void SetUp() override {
    HostFailuresTest::SetUp();
    add_neighbours(58);
    for (auto& [name, each] : hosts) each.boots = false;
  }
  // Each host that is given one of the VMs fails to start it. Returns how often that happened.
  int fail_starts_for(Duration time, const std::vector<std::string>& vms) {
    int failures = 0;
    for (const Time limit = queue.now() + time; queue.now() < limit; wait(10ms)) {
      for (const std::string& vm : vms) {
        if (migration::owners_start_failure(record(vm))) continue;
        const bool has_epoch = record(vm).epoch_run() != 0;
        host(record(vm).owner()).change(vm, has_epoch ? cluster::Change::START_FAILED : cluster::Change::RECOVER);
        failures += has_epoch && failed_.emplace(vm, record(vm).epoch()).second;
      }
    }
    return failures;
  }

  std::set<std::pair<std::string, uint64_t>> failed_;
};

TEST_F(FailedStartsTest, AVmThatStartsNowhereComesToEveryHostAtOneASecond) {
  add_vm("db", "a");
  const int at_first = fail_starts_for(20s, {"db"});
  const int later = fail_starts_for(10s, {"db"});
  EXPECT_LE(later, 10);
  fail_starts_for(40s, {"db"});
  EXPECT_GT(at_first, 20);
  for (const auto& [name, each] : hosts) {
    EXPECT_THAT(call(&Api::get_host, named(name))->last_failure(), HasSubstr("could not start VM db")) << name;
  }
}

TEST_F(FailedStartsTest, TheirHostsAreAvoidedForOthersOnlyOnceOneOfTheVmsHasRunElsewhere) {
  add_vms(2, "a");
  fail_starts_for(5s, {"a-vm0", "a-vm1"});
  EXPECT_EQ(planner().controller.stats().avoided_hosts, 0);
  for (const auto kind : {cluster::Change::RECOVER, cluster::Change::STARTED}) {
    wait(2s);
    host(record("a-vm0").owner()).change("a-vm0", kind);
  }
  wait(1s);
  EXPECT_GT(planner().controller.stats().avoided_hosts, 5);
}

class DeathOnACordonedHostTest : public DrainTest {
 protected:
  void let_it_die() {
    add_vm("db", "a");
    host("a").change("db", cluster::Change::STARTED);
    call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'test'").value();
    wait(100ms);
    host("a").change("db", cluster::Change::RECOVER);
    host("a").boots = false;
    wait(1s);
  }
};

TEST_F(DeathOnACordonedHostTest, TheVmStartsOnAnotherHost) {
  let_it_die();
  EXPECT_EQ(record("db").owner(), "b");
}

TEST_F(DeathOnACordonedHostTest, WithNoRoomElsewhereItStartsThereAtOnce) {
  call(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'test'").value();
  let_it_die();
  EXPECT_EQ(record("db").owner(), "a");
  EXPECT_EQ(record("db").epoch_run(), host("a").run);
}

}  // namespace
}  // namespace baton::control
