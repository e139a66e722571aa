// When a drain turns to a long pause or a restart, and each step of a real guest's restart.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using cluster::Change;
using cluster::VmRecord;
using testing::HasSubstr;

constexpr char kPause[] = "when_stuck: PAUSE longest_pause_ms: 20000";
constexpr char kRestart[] = "when_stuck: RESTART";
constexpr char kDrain[] = "selector { hosts: 'a' } settings { deadline_ms: 30000 } ";

class LastResortTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "b", "c"}) add_host(name, {.slots = 1, .backends = {"simulated", "qemu"}});
  }

  void add_guest(const std::string& policy) {
    for (auto& [name, each] : hosts) {
      for (const char* feature : {"machine:pc-q35-10.0", "cpu:qemu64", "hardware:1", "hardware:2"})
        each.spec.add_features(feature);
      each.restart();
    }
    wait(1s);
    add_vm("vm", "a", parse<v1::VmSpec>("memory_bytes: 268435456 backend: 'qemu' qemu { kernel: 'k' }"));
    host("a").change("vm", Change::STARTED);
    set(policy).value();
  }
  void add_simulated(const std::string& policy, const v1::VmSpec& spec = vm_spec()) {
    add_vm("vm", "a", spec);
    host("a").change("vm", Change::STARTED);
    set(policy).value();
  }
  absl::StatusOr<v1::Vm> set(const std::string& policy,
                             const std::string& fields = "'when_stuck', 'longest_pause_ms', 'restart_notice_ms'") {
    wait(100ms);
    return call(&Api::set_vm_policy,
                fmt::format("name: 'vm' fields: [{}] policy {{ {} }} {}", fields, policy, etag_of_vm("vm")));
  }
  std::string drain_until_stuck(v1::Reason reason = v1::REASON_STALLED, const std::string& more = "") {
    std::string name = start_drain(kDrain + more);
    fail("vm", reason, /*retry=*/false);
    wait(1s);
    return name;
  }
  void report(const std::string& from, Change::Kind kind) {
    host(from).change("vm", kind);
    wait(500ms);
  }
  v1::Vm shown() { return call(&Api::get_vm, named("vm")).value(); }
  int events(const std::string& kind) {
    return call(&Api::list_events, "filter { kinds: " + kind + " }")->events_size();
  }
};

TEST_F(LastResortTest, APolicyNeedsItsLimitAndNoOthers) {
  add_simulated("");
  for (const char* policy : {"when_stuck: PAUSE", "when_stuck: PAUSE longest_pause_ms: 600001", "longest_pause_ms: 5",
                             "restart_notice_ms: 5", "when_stuck: RESTART longest_pause_ms: 5", "when_stuck: 7"})
    EXPECT_THAT(set(policy), Fails(StatusCode::kInvalidArgument)) << policy;
  set(kPause).value();
  EXPECT_FALSE(set("", "'when_stuck'")->has_policy());
}

TEST_F(LastResortTest, IsRefusedWhileAnOlderControllerRuns) {
  add_simulated("");
  cluster::MemberRecord old;
  old.set_keeps_policies(true);
  old.set_relays_storage_probes(true);
  for (int beat = 0; beat < 5; ++beat, wait(100ms)) {
    old.set_started(beat + 1);
    store.write({.puts = {{keys::kMember + "old", old.SerializeAsString()}}});
  }
  EXPECT_THAT(set(kRestart).status().message(), HasSubstr("upgrade it first"));
}

TEST_F(LastResortTest, ALongPauseHasTheOwnersLimitWhateverIsOverriddenOrRetuned) {
  add_simulated(kPause);
  set("pause_budget_ms: 50", "'pause_budget_ms'").value();
  drain_until_stuck(v1::REASON_STALLED, "overrides { budget: true }");
  EXPECT_EQ(record("vm").attempt().settings().pause_budget_ms(), 20'000);
  EXPECT_EQ(events("VM_LONG_PAUSE"), 1);
  const std::string retune =
      named(record("vm").migration()) + "settings { pause_budget_ms: 30000 } overrides { budget: true }";
  EXPECT_THAT(call(&Api::update_migration, retune), Fails(StatusCode::kFailedPrecondition));
  set("when_stuck: PAUSE longest_pause_ms: 5000").value();
  EXPECT_EQ(record("vm").attempt().settings().pause_budget_ms(), 5000);
  set(kRestart).value();
  EXPECT_TRUE(record("vm").attempt().cancel());
}

TEST_F(LastResortTest, NeitherFollowsAnOperatorsOwnMigration) {
  add_simulated(kRestart);
  migrate("vm");
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(5s);
  EXPECT_EQ(call(&Api::list_migrations, "")->migrations_size(), 1);
}

TEST_F(LastResortTest, AGuestIsShutDownOnceItsRoomIsKeptAndHasMovedOnlyOnceItRuns) {
  add_guest(kRestart);
  const std::string name = drain_until_stuck();
  const VmRecord ordered = record("vm");
  const std::string& to = ordered.restart_host();
  EXPECT_EQ(ordered.power(), VmRecord::SHUT_DOWN);
  EXPECT_FALSE(migration::is_to_restart(ordered));
  EXPECT_EQ(call(&Api::get_host, named(to))->reserved_slots(), 1);
  EXPECT_THAT(shown().waiting_for(), HasSubstr("start on " + to));

  report("a", Change::POWERED_OFF);
  EXPECT_EQ(record("vm").owner(), to);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
  EXPECT_EQ(drain(name).state(), v1::Drain::RUNNING);
  report(to, Change::STARTED);
  EXPECT_EQ(migration(ordered.migration()).state(), v1::Migration::RELOCATED);
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(events("VM_SHUTDOWN"), 1);
  EXPECT_EQ(events("VM_CRASHED"), 0);
}

TEST_F(LastResortTest, AGuestThatIgnoresItsShutdownIsLeftRunningAndIsStartedAgainIfItObeysLate) {
  add_guest(kRestart);
  const std::string name = drain_until_stuck();
  const std::string to = record("vm").restart_host();
  wait(31s);
  EXPECT_EQ(drain(name).blockers(0).failure().reason(), v1::REASON_NO_SHUTDOWN);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
  EXPECT_FALSE(migration::is_to_restart(record("vm")));
  EXPECT_EQ(call(&Api::get_host, named(to))->reserved_slots(), 0);

  report("a", Change::POWERED_OFF);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
  EXPECT_EQ(events("VM_CRASHED"), 0);
  // That was the one shutdown that the drain had asked for.
  report("a", Change::POWERED_OFF);
  EXPECT_EQ(shown().state(), v1::Vm::STOPPED);
}

TEST_F(LastResortTest, AGuestThatIgnoredItsShutdownStaysOffIfItSwitchesItselfOffMuchLater) {
  add_guest(kRestart);
  drain_until_stuck();
  wait(32min);
  report("a", Change::POWERED_OFF);
  EXPECT_EQ(shown().state(), v1::Vm::STOPPED);
}

TEST_F(LastResortTest, AGuestThatObeyedInTimeIsStartedAgainHoweverLateThatIsReported) {
  add_guest(kRestart);
  drain_until_stuck();
  wait(32min);
  host("a").send(parse<cluster::HostMessage>(fmt::format(
      "change {{ vm: 'vm' change {{ kind: POWERED_OFF epoch: {} obeyed_button: true }} }}", record("vm").epoch())));
  wait(1s);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
}

class LastResortWithShortMemoryTest : public LastResortTest {
  void SetUp() override {
    start_controller({.keep_finished = 10s});
    for (const char* name : {"a", "b", "c"}) add_host(name, {.slots = 1, .backends = {"simulated", "qemu"}});
  }
};

TEST_F(LastResortWithShortMemoryTest, AGuestThatObeysLateIsStartedAgain) {
  add_guest(kRestart);
  const std::string name = drain_until_stuck();
  call(&Api::cancel_drain, named(name)).value();
  wait(1min);
  report("a", Change::POWERED_OFF);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
}

TEST_F(LastResortTest, AGuestThatTakesAlmostHalfAnHourToObeyIsStartedAgainThoughItsStorageIsLongAway) {
  add_guest(kRestart);
  drain_until_stuck();
  wait(29min);
  host("a").send(parse<cluster::HostMessage>(fmt::format(
      "change {{ vm: 'vm' change {{ kind: STOPPED epoch: {} guest_powered_off: true }} }}", record("vm").epoch())));
  wait(3min);
  ASSERT_EQ(record("vm").power(), VmRecord::SHUT_DOWN);
  report("a", Change::POWERED_OFF);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
}

TEST_F(LastResortTest, WithdrawingItCallsOffTheShutdownInTheSameWrite) {
  add_guest(kRestart);
  const std::string name = drain_until_stuck();
  set("").value();
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
  wait(2s);
  EXPECT_EQ(drain(name).blockers(0).failure().reason(), v1::REASON_STALLED);
}

TEST_F(LastResortTest, AGuestThatObeysOnlyAfterALiveMoveIsStartedAgain) {
  add_guest(kRestart);
  drain_until_stuck();
  set(kPause).value();
  wait(5s);
  complete("vm");
  const std::string owner = record("vm").owner();
  ASSERT_NE(owner, "a");

  report(owner, Change::POWERED_OFF);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
  EXPECT_EQ(record("vm").owner(), owner);
  EXPECT_EQ(events("VM_CRASHED"), 0);
  report(owner, Change::POWERED_OFF);
  EXPECT_EQ(shown().state(), v1::Vm::STOPPED);
}

TEST_F(LastResortTest, AGuestThatAnOperatorStopsMeanwhileMovesAndStaysStopped) {
  add_guest(kRestart);
  const std::string name = drain_until_stuck();
  call(&Api::stop_vm, named("vm") + etag_of_vm("vm")).value();
  wait(1s);
  report("a", Change::POWERED_OFF);
  wait(1s);
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(shown().state(), v1::Vm::STOPPED);
}

TEST_F(LastResortTest, AGuestWhoseHostIsFencedMeanwhileStartsEvenIfItHadPoweredOff) {
  add_guest(kRestart);
  for (const char* name : {"b", "c"}) host(name).boots = false;
  drain_until_stuck();
  fence("a");
  wait(2s);
  ASSERT_NE(record("vm").owner(), "a");
  report(record("vm").owner(), Change::POWERED_OFF);
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
}

TEST_F(LastResortTest, ADestinationThatIsCordonedMeanwhileIsReplacedOrElseTheShutdownCalledOff) {
  add_guest(kRestart);
  drain_until_stuck();
  const auto cordon_destination = [this] {
    std::string to = record("vm").restart_host();
    call(&Api::cordon_hosts, fmt::format("selector {{ hosts: '{}' }} reason: 'repairs' force: true", to)).value();
    wait(2s);
    return to;
  };
  const std::string first = cordon_destination();
  EXPECT_EQ(record("vm").restart_host(), first == "b" ? "c" : "b");
  cordon_destination();
  EXPECT_EQ(record("vm").power(), VmRecord::ON);
  EXPECT_EQ(events("VM_SHUTDOWN"), 1);
}

TEST_F(LastResortTest, AShutdownThatEndsAsAControllerStartsStillHandsTheGuestOver) {
  add_guest(kRestart);
  drain_until_stuck();
  const std::string to = record("vm").restart_host();
  const uint64_t epoch = record("vm").epoch();
  for (const char* name : {"b", "c"}) {
    host(name).go_silent();
    host(name).on_lost();
  }
  start_controller();
  report("a", Change::POWERED_OFF);
  for (const char* name : {"b", "c"}) host(name).speak_again();
  wait(3s);
  EXPECT_EQ(record("vm").epoch(), epoch);
  // A host repeats what has not been answered.
  report("a", Change::POWERED_OFF);
  EXPECT_EQ(record("vm").owner(), to);
  EXPECT_EQ(events("VM_SHUTDOWN"), 1);
}

TEST_F(LastResortTest, AGuestThatWasGivenToADeadHostStartsOnAnotherOrElseOnItsOldOne) {
  add_guest(kRestart);
  for (const char* name : {"d", "e"}) add_host(name);
  for (const char* name : {"b", "c"}) host(name).boots = false;
  drain_until_stuck();
  const std::string name = record("vm").migration();
  const std::string first = record("vm").restart_host();
  const std::string second = first == "b" ? "c" : "b";
  host(first).go_silent();
  report("a", Change::POWERED_OFF);
  ASSERT_EQ(record("vm").owner(), first);
  wait(15s);
  ASSERT_EQ(record("vm").owner(), second);
  EXPECT_EQ(migration(name).destination(), second);

  host(second).go_silent();
  wait(15s);
  EXPECT_EQ(record("vm").owner(), "a");
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_PEER_LOST);
}

TEST_F(LastResortTest, AGuestThatASilentHostMayHaveStartedAwaitsItsFence) {
  add_guest(kRestart);
  drain_until_stuck();
  const std::string to = record("vm").restart_host();
  report("a", Change::POWERED_OFF);
  ASSERT_NE(record("vm").epoch_run(), 0);
  host(to).go_silent();
  wait(1min);
  EXPECT_EQ(record("vm").owner(), to);
}

TEST_F(LastResortTest, SoDoesOneWhoseStartTheStoreCouldHaveLost) {
  add_guest(kRestart);
  drain_until_stuck();
  const std::string to = record("vm").restart_host();
  host(to).go_silent();
  report("a", Change::POWERED_OFF);
  start_controller();
  wait(1min);
  EXPECT_EQ(record("vm").owner(), to);
}

TEST_F(LastResortTest, AGuestThatCouldNotStartAgainIsNotShutDown) {
  add_guest(kRestart);
  host("a").lost_images = {"vm"};
  const std::string name = drain_until_stuck(v1::REASON_VM_BLOCKED);
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  host("a").lost_images = {};
  for (const char* other : {"b", "c"}) host(other).storage_error = "the mount is gone";
  drain_until_stuck();
  const std::string waiting = record("vm").migration();
  wait(10s);
  EXPECT_EQ(events("VM_SHUTDOWN"), 0);
  EXPECT_THAT(migration(waiting).failure().detail(), HasSubstr("the mount is gone"));
  host("c").storage_error = "";
  wait(1s);
  EXPECT_EQ(migration(waiting).destination(), "c");
}

TEST_F(LastResortTest, ARestartIsShownForItsNoticeCountedFromWhenItWasBothAllowedAndNeeded) {
  add_simulated("when_stuck: RESTART restart_notice_ms: 60000");
  wait(2min);
  const std::string name = drain_until_stuck();
  EXPECT_EQ(shown().planned_move().method(), v1::METHOD_RESTART);
  EXPECT_NE(shown().planned_move().not_before(), 0);
  EXPECT_THAT(drain(name).waiting_for(), HasSubstr("notice"));
  wait(55s);
  EXPECT_EQ(events("VM_SHUTDOWN"), 0);
  wait(6s);
  EXPECT_TRUE(migration::is_to_restart(record("vm")));
}

TEST_F(LastResortTest, ARestartIsShownBeforeAMoveThatMayBeginSooner) {
  add_simulated("when_stuck: RESTART restart_notice_ms: 60000");
  call(&Api::start_rollout, "name: 'r' all_hosts: true limits { max_hosts: 1 }").value();
  wait(2s);
  ASSERT_EQ(shown().planned_move().cause(), "rollout r");
  const std::string name = drain_until_stuck();
  EXPECT_EQ(shown().planned_move().cause(), "drain " + name);
  EXPECT_EQ(shown().planned_move().method(), v1::METHOD_RESTART);
  EXPECT_EQ(shown().planned_move().sooner().cause(), "rollout r");
}

TEST_F(LastResortTest, ARestartsNoticeDoesNotRunOutUnseenInAnothersMigration) {
  add_simulated("when_stuck: RESTART restart_notice_ms: 20000");
  drain_until_stuck();
  migrate("vm");
  wait(25s);
  EXPECT_EQ(shown().planned_move().method(), v1::METHOD_RESTART);
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(18s);
  EXPECT_EQ(events("VM_SHUTDOWN"), 0);
  wait(4s);
  EXPECT_EQ(events("VM_SHUTDOWN"), 1);
}

TEST_F(LastResortTest, ADrainThatBeginsDuringAnothersMigrationIsShownAtOnce) {
  add_simulated("");
  migrate("vm");
  set("notice_ms: 20000", "'notice_ms'").value();
  const std::string name = start_drain(kDrain);
  EXPECT_EQ(shown().planned_move().cause(), "drain " + name);
}

TEST_F(LastResortTest, AVmThatIsRestartedElsewhereHasItsWholeNoticeOfWhatWasPlannedThere) {
  add_simulated("");
  set("notice_ms: 20000", "'notice_ms'").value();
  add_host("d");
  wait(1min);
  const uint64_t before = record("vm").notice_from();
  call(&Api::restart_vm, "name: 'vm' elsewhere: true" + etag_of_vm("vm")).value();
  wait(100ms);
  report("a", Change::RECOVER);
  ASSERT_NE(record("vm").owner(), "a");
  EXPECT_GE(record("vm").notice_from(), before + 60'000);
}

TEST_F(LastResortTest, ADrainStillCountsTheRestartsOfAHostThatIsUndrained) {
  add_guest(kRestart);
  add_host("d");
  add_vm("late", "d");
  add_host("e");
  const std::string name = start_drain("selector { hosts: ['a', 'd'] } settings { deadline_ms: 30000 }");
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(1s);
  report("a", Change::POWERED_OFF);
  report(record("vm").owner(), Change::STARTED);
  ASSERT_EQ(drain(name).vms_restarted(), 1);
  call(&Api::undrain_hosts, "selector { hosts: 'a' }").value();
  EXPECT_EQ(drain(name).vms_restarted(), 1);
  complete("late");
  wait(1s);
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(drain(name).vms_restarted(), 1);
}

TEST_F(LastResortTest, ADrainCountsARestartThatEndsAfterItsCancel) {
  add_guest(kRestart);
  const std::string name = drain_until_stuck();
  report("a", Change::POWERED_OFF);
  call(&Api::cancel_drain, named(name)).value();
  report(record("vm").owner(), Change::STARTED);
  EXPECT_EQ(drain(name).vms_moved(), 1);
  EXPECT_EQ(drain(name).vms_restarted(), 1);
}

TEST_F(LastResortTest, ADryRunSaysWhichVmsWouldNeedOne) {
  v1::VmSpec slow = vm_spec();
  slow.mutable_devices(0)->set_stop_ms(2000);
  add_simulated("when_stuck: PAUSE longest_pause_ms: 1000", slow);
  const auto dry_run = [this](const std::string& more = "") {
    return call(&Api::start_drain, "selector { hosts: 'a' } dry_run: true " + more).value();
  };
  EXPECT_EQ(dry_run().vms_blocked(), 1);
  EXPECT_EQ(dry_run().hosts_emptied(), 0);
  set(kPause).value();
  EXPECT_EQ(dry_run().last_resorts(0).method(), v1::METHOD_LONG_PAUSE);
  EXPECT_EQ(dry_run().hosts_emptied(), 1);
  EXPECT_EQ(dry_run("settings { pause_budget_ms: 5000 }").vms_allowing_last_resort(), 1);
  set("when_stuck: RESTART restart_notice_ms: 60000").value();
  EXPECT_EQ(dry_run().vms_restarted(), 1);
  EXPECT_EQ(dry_run("limits { time_limit_ms: 50000 }").vms_blocked(), 1);
  EXPECT_EQ(
      call(&Api::start_rollout, "name: 'r' all_hosts: true limits { max_hosts: 1 } dry_run: true")->last_resorts_size(),
      1);
}

TEST_F(LastResortTest, ADryRunOffersNoLongPauseWhoseCopyWouldTakeTooLong) {
  v1::VmSpec slow = vm_spec(10_MiB);
  slow.mutable_devices(0)->set_stop_ms(400);
  add_simulated("when_stuck: PAUSE longest_pause_ms: 5000", slow);
  const auto is_blocked = [this](int deadline_ms, int time_limit_ms) {
    const std::string request = fmt::format(
        "selector {{ hosts: 'a' }} dry_run: true settings {{ deadline_ms: {} }} "
        "limits {{ cap_bytes_per_s: 1048576 time_limit_ms: {} }}",
        deadline_ms, time_limit_ms);
    return call(&Api::start_drain, request)->vms_blocked() == 1;
  };
  EXPECT_TRUE(is_blocked(3000, 0));
  EXPECT_FALSE(is_blocked(9000, 0));
  EXPECT_TRUE(is_blocked(30'000, 8000));
  EXPECT_FALSE(is_blocked(30'000, 60'000));
}

TEST_F(LastResortTest, ADryRunRemembersThatAVmDidNotConverge) {
  add_simulated(kPause);
  migrate("vm");
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(1s);
  EXPECT_EQ(call(&Api::start_drain, "selector { hosts: 'a' } dry_run: true")->vms_paused_long(), 1);
}

TEST_F(LastResortTest, ARolloutRestartsAVmThatNoOtherHostCouldTakeOver) {
  for (auto& [name, each] : hosts) {
    each.spec.set_protocol(v1::PROTOCOL_LEGACY);
    each.restart();
  }
  wait(1s);
  add_simulated(kRestart, vm_spec(1_MiB, "a1", /*can_regrow=*/true));
  EXPECT_EQ(call(&Api::start_drain, "selector { hosts: 'a' } dry_run: true")->vms_restarted(), 1);
  call(&Api::start_rollout, "name: 'r' selector { hosts: 'a' } limits { max_hosts: 1 }").value();
  wait(3s);
  EXPECT_EQ(events("VM_SHUTDOWN"), 1);
}

TEST(Generations, ARestoreDoesNotBringBackALastResortThatTheHostSawWithdrawn) {
  const auto adopted = [](const std::string& in_backup, const std::string& copy) {
    auto record = parse<VmRecord>("policy { priority: 1 " + in_backup + " }");
    migration::adopt(record, "a", /*run=*/2, parse<cluster::Copy>("epoch: 5 " + copy));
    return record.policy().ShortDebugString();
  };
  EXPECT_EQ(adopted(kRestart, "policy {}"), "priority: 1");
  EXPECT_EQ(adopted("", "policy { when_stuck: RESTART }"), "priority: 1");
  EXPECT_EQ(adopted(kRestart, ""), "priority: 1");
  EXPECT_EQ(adopted(kRestart, "policy { when_stuck: RESTART }"), "priority: 1 when_stuck: RESTART");
  EXPECT_EQ(adopted(kPause, "policy { when_stuck: PAUSE longest_pause_ms: 5 }"),
            "priority: 1 when_stuck: PAUSE longest_pause_ms: 5");
}

TEST(Generations, AShutdownThatARestoreBringsBackIsCalledOffButItsGuestIsStillStartedAgain) {
  auto record = parse<VmRecord>("spec { backend: 'qemu' } owner: 'a' epoch: 5 epoch_run: 1");
  migration::order_shutdown(record, HostName{"b"});
  migration::make_current(record, parse<cluster::StorePosition>("generation: 2"), /*lineage=*/2);
  migration::adopt(record, "a", /*run=*/2, parse<cluster::Copy>("epoch: 5"));
  EXPECT_EQ(record.power(), VmRecord::ON);
  EXPECT_EQ(migration::restart_destination(record), "");
  ASSERT_TRUE(
      migration::apply_change(record, HostName{"a"}, RunNumber{2}, parse<Change>("kind: POWERED_OFF epoch: 5")));
  EXPECT_EQ(record.power(), VmRecord::ON);
}

}  // namespace
}  // namespace baton::control
