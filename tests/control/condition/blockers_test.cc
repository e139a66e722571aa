// The planner, dry runs and views agree on whether a VM runs, on what keeps it from moving, and on whose fault that is.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using testing::IsEmpty;

class BlockersTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "b", "c"}) {
      PuppetHost& added = add_host(name, {.backends = {"simulated", "qemu"}});
      for (const char* feature : {"accelerator:emulation", "machine:pc-q35-10.0", "cpu:qemu64"})
        added.spec.add_features(feature);
      added.spec.set_version("0.3.0");
      added.restart();
    }
    wait(3s);
  }

  void add_guest(int vcpus = 1, int disks = 1) {
    auto spec = parse<v1::VmSpec>("backend: 'qemu' memory_bytes: 67108864");
    spec.mutable_qemu()->set_vcpus(vcpus);
    for (int disk = 0; disk < disks; ++disk) spec.mutable_qemu()->add_disks()->set_image(fmt::format("{}.raw", disk));
    add_vm("db", "a", spec);
  }
  v1::Vm db() { return call(&Api::get_vm, named("db")).value(); }
  v1::Drain dry_run(const std::string& more = "") {
    return call(&Api::start_drain, kHostA + "dry_run: true " + more).value();
  }
  // Fails each attempt at the VM for that long. Returns how many there were.
  int fail_attempts_for(Duration time, v1::Reason reason) {
    int count = 0;
    for (const Time end = queue.now() + time; queue.now() < end; wait(20ms)) {
      const cluster::VmRecord now = record("db");
      if (!now.has_attempt() || host("a").views["db"].record().last_attempt() != now.last_attempt()) continue;
      fail("db", reason, /*retry=*/true);
      ++count;
    }
    return count;
  }
  std::vector<std::string> blamed_hosts() {
    std::vector<std::string> names;
    for (const auto& [name, puppet] : hosts) {
      const v1::Host shown = call(&Api::get_host, named(name)).value();
      if (shown.avoided() || !shown.last_failure().empty()) names.push_back(name);
    }
    return names;
  }

  const std::string kHostA = "selector { hosts: 'a' } ";
};

TEST_F(BlockersTest, AHungVmIsDownInEveryViewEvenWhileItHasAMigration) {
  add_vm("db", "a");
  migrate("db");
  host("a").reports.push_back(
      parse<cluster::HostHeartbeat::VmReport>("vm: 'db' unresponsive: true warning: 'so the VM cannot migrate'"));
  wait(1s);
  EXPECT_EQ(db().state(), v1::Vm::UNKNOWN);
  EXPECT_EQ(db().down(), "hung");
  EXPECT_EQ(call(&Api::get_cluster, "")->vms_down(), 1);
  ASSERT_EQ(db().blockers_size(), 1);
  EXPECT_EQ(dry_run().blockers(0).failure().detail(), db().blockers(0).detail());
}

TEST_F(BlockersTest, AGuestThatIsPausedForFullStorageIsDownAndMovesOnlyOnceItHasResumed) {
  add_guest();
  report_progress("db", "", "warning: 'no room' halt { cause: STORAGE_FULL detail: 'no room' }");
  wait(1s);
  EXPECT_EQ(db().state(), v1::Vm::PAUSED);
  EXPECT_EQ(call(&Api::get_cluster, "")->vms_down(), 1);
  EXPECT_EQ(dry_run().vms_blocked(), 1);
  const std::string name = start_drain(kHostA);
  wait(3s);
  EXPECT_FALSE(record("db").has_attempt());
  EXPECT_EQ(drain(name).waiting_for(), "VM db: no room");
  report_progress("db", "", "halt {}");
  wait(1s);
  complete_all();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
}

TEST_F(BlockersTest, AGuestThatHasPanickedIsDownAndCanMoveOrBeRestarted) {
  add_guest();
  report_progress("db", "", "warning: 'it panicked' halt { cause: PANICKED }");
  wait(1s);
  EXPECT_EQ(db().state(), v1::Vm::HALTED);
  EXPECT_EQ(db().halt().cause(), v1::Halt::PANICKED);
  EXPECT_EQ(call(&Api::get_cluster, "")->vms_down(), 1);
  EXPECT_EQ(dry_run().vms_blocked(), 0);
  EXPECT_TRUE(call(&Api::restart_vm, named("db") + etag_of_vm("db")).ok());
}

TEST_F(BlockersTest, AVmThatCannotMigrateIsNotMovedToMakeRoom) {
  add_host("x", {.slots = 1, .models = {"a1", "rare"}});
  add_host("y", {.slots = 1, .models = {"a1", "rare"}});
  add_vm("db", "x", vm_spec(1_MiB, "rare"));
  add_vm("other", "y");
  const std::string request = "selector { hosts: 'x' } dry_run: true";
  EXPECT_EQ(call(&Api::start_drain, request)->vms_blocked(), 0);
  host("y").reports.push_back(parse<cluster::HostHeartbeat::VmReport>("vm: 'other' warning: 'the VM cannot migrate'"));
  wait(1s);
  EXPECT_EQ(call(&Api::start_drain, request)->vms_blocked(), 1);
}

TEST_F(BlockersTest, DryRunsKnowWhatQemuAddsToAPause) {
  add_guest(/*vcpus=*/16, /*disks=*/16);
  ASSERT_EQ(dry_run().blockers_size(), 1);
  EXPECT_EQ(dry_run().blockers(0).failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_EQ(
      call(&Api::start_rollout, kHostA + "name: 'r' limits { max_hosts: 1 } dry_run: true").value().counts().blocked(),
      1);
  EXPECT_THAT(dry_run("settings { pause_budget_ms: 1000 }").blockers(), IsEmpty());
}

TEST_F(BlockersTest, DryRunsOnEveryControllerKnowAtOnceThatAnImageIsGoneOrBack) {
  add_guest();
  for (Node& node : nodes) {
    asked = &node;
    host("a").lost_images = {"db"};
    ASSERT_EQ(dry_run().blockers_size(), 1);
    EXPECT_EQ(dry_run().blockers(0).failure().reason(), v1::REASON_VM_BLOCKED);
    EXPECT_EQ(call(&Api::start_rollout, kHostA + "name: 'r' limits { max_hosts: 1 } dry_run: true")
                  .value()
                  .counts()
                  .blocked(),
              1);
    host("a").lost_images.clear();
    EXPECT_THAT(dry_run().blockers(), IsEmpty());
  }
}

TEST_F(BlockersTest, ADryRunAnswersThoughTheStorageHangs) {
  add_guest();
  host("a").storage_error.reset();
  const v1::Drain drain = dry_run();
  EXPECT_EQ(drain.vms_total(), 1);
  ASSERT_EQ(drain.blockers_size(), 1);
  EXPECT_THAT(drain.blockers(0).failure().detail(), testing::HasSubstr("has not answered"));
}

TEST_F(BlockersTest, ADryRunFailsForSimulatedVmsUntilTheStorageIsBack) {
  add_vm("db", "a");
  add_vm("web", "a");
  for (auto& [name, puppet] : hosts) host(name).storage_error = "it is gone";
  const v1::Drain drain = dry_run();
  EXPECT_EQ(drain.vms_blocked(), 2);
  ASSERT_GT(drain.blockers_size(), 0);
  EXPECT_EQ(drain.blockers(0).failure().detail(), "host a has trouble with the shared storage: it is gone");
  for (auto& [name, puppet] : hosts) host(name).storage_error = "";
  EXPECT_THAT(dry_run().blockers(), IsEmpty());
}

TEST_F(BlockersTest, ADryRunCountsOnlyDestinationsThatCanUseTheStorage) {
  add_vm("db", "a");
  host("b").storage_error = "it is gone";
  EXPECT_THAT(dry_run().blockers(), IsEmpty());
  host("c").storage_error.reset();
  const v1::Drain drain = dry_run();
  ASSERT_EQ(drain.blockers_size(), 1);
  EXPECT_THAT(drain.blockers(0).failure().detail(), testing::HasSubstr("host b has trouble with the shared storage"));
}

// Of many hosts, only the last two by name may take the VM.
class LargeFleetsStorage : public BlockersTest {
 protected:
  void SetUp() override {
    BlockersTest::SetUp();
    for (int i = 0; i < 140; ++i) add_host(fmt::format("other-{}", i));
    for (const char* name : {"y", "z"}) add_host(name);
    for (const char* name : {"a", "y", "z"}) {
      (*host(name).spec.mutable_labels())["pool"] = "rare";
      host(name).restart();
    }
    wait(3s);
    add_vm("db", "a");
  }
};

TEST_F(LargeFleetsStorage, ADryRunFailsIfTheOnlyRoomIsOnHostsThatHaveLostIt) {
  host("y").storage_error = "it is gone";
  host("z").storage_error.reset();
  const v1::Drain drain = dry_run();
  ASSERT_EQ(drain.blockers_size(), 1);
  EXPECT_THAT(drain.blockers(0).failure().detail(), testing::HasSubstr("has trouble with the shared storage"));
  const auto rollout = call(&Api::start_rollout, kHostA + "name: 'r' limits { max_hosts: 1 } dry_run: true");
  EXPECT_EQ(rollout.value().counts().blocked(), 1);
}

TEST_F(LargeFleetsStorage, ADryRunPassesIfEitherOfThoseHasIt) {
  for (const char* name : {"y", "z"}) {
    for (const auto& error : {std::optional<std::string>{"it is gone"}, {}}) {
      host(name).storage_error = error;
      EXPECT_THAT(dry_run().blockers(), IsEmpty()) << name;
      host(name).storage_error = "";
      wait(10s);
    }
  }
}

TEST_F(BlockersTest, AnImageThatIsGoneEndsADrainAndIsHeldAgainstNoHost) {
  add_guest();
  host("a").lost_images = {"db"};
  const std::string name = start_drain(kHostA + "limits { wait_for_room: true }");
  EXPECT_LE(fail_attempts_for(3s, v1::REASON_START_FAILED), 2);
  ASSERT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).blockers(0).failure().reason(), v1::REASON_VM_BLOCKED);
  EXPECT_THAT(blamed_hosts(), IsEmpty());

  host("a").lost_images.clear();
  const std::string again = migrate("db");
  complete_all();
  EXPECT_EQ(migration(again).state(), v1::Migration::COMPLETED);
  EXPECT_THAT(blamed_hosts(), IsEmpty());
}

TEST_F(BlockersTest, AFailureToStartIsTheHostsOnceAnotherHasTakenTheVm) {
  add_guest();
  migrate("db");
  const std::string first = record("db").attempt().destination();
  fail("db", v1::REASON_START_FAILED, /*retry=*/true);
  wait(500ms);
  EXPECT_THAT(blamed_hosts(), IsEmpty());
  complete_all();
  EXPECT_NE(record("db").owner(), first);
  EXPECT_THAT(blamed_hosts(), testing::ElementsAre(first));
  EXPECT_TRUE(call(&Api::get_host, named(first))->avoided());
}

TEST_F(BlockersTest, ASourceThatRestartsIsNotHeldAgainstItsDestination) {
  add_vm("db", "a");
  migrate("db");
  host("a").restart();
  wait(1s);
  ASSERT_THAT(record("db").ending().failure().detail() + migration(record("db").migration()).failure().detail(),
              testing::HasSubstr("host a restarted"));
  EXPECT_THAT(blamed_hosts(), IsEmpty());
}

TEST_F(BlockersTest, ADrainDoesNotWaitForRoomForAVmThatNoHostCanStart) {
  add_vm("db", "a");
  const std::string name = start_drain(kHostA + "limits { wait_for_room: true } settings { deadline_ms: 2000 }");
  fail_attempts_for(30s, v1::REASON_START_FAILED);
  ASSERT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).blockers(0).failure().reason(), v1::REASON_START_FAILED);
  EXPECT_THAT(blamed_hosts(), IsEmpty());
}

TEST_F(BlockersTest, ADrainThatWaitsForRoomGoesOnOnceItsDestinationsHaveMemoryAgain) {
  add_vm("db", "a");
  const std::string name = start_drain(kHostA + "limits { wait_for_room: true } settings { deadline_ms: 2000 }");
  fail_attempts_for(60s, v1::REASON_NO_CAPACITY);
  ASSERT_EQ(drain(name).state(), v1::Drain::RUNNING);
  for (int second = 0; second < 10; ++second) {
    wait(1s);
    complete_all();
  }
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
}

}  // namespace
}  // namespace baton::control
