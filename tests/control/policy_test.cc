// A VM's own policy: its budget, its group, its priority, its notice and its window.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class PolicyTest : public Rig {
 protected:
  void SetUp() override { start_controllers(2); }

  // Host i is "hi", in rack i modulo `racks`.
  void add_hosts(int count, int racks = 1) {
    for (int i = 0; i < count; ++i) add_host(fmt::format("h{}", i), {.rack = fmt::format("r{}", i % racks)});
  }
  static std::string creation(const std::string& vm, const std::string& policy, const std::string& host = "") {
    return fmt::format("name: '{}' host: '{}' spec {{ memory_bytes: 1 }} policy {{ {} }}", vm, host, policy);
  }
  absl::Status create(const std::string& vm, const std::string& policy, const std::string& host = "") {
    absl::Status status = call(&Api::create_vm, creation(vm, policy, host)).status();
    wait(100ms);
    return status;
  }
  absl::StatusOr<v1::Vm> set(const std::string& vm, const std::string& fields, const std::string& policy) {
    auto changed = call(&Api::set_vm_policy,
                        fmt::format("{} fields: [{}] policy {{ {} }} {}", named(vm), fields, policy, etag_of_vm(vm)));
    wait(100ms);
    return changed;
  }
  v1::Vm shown(const std::string& vm) { return call(&Api::get_vm, named(vm)).value(); }
  std::string last_audit_line() { return call(&Api::list_audit, "")->entries(0).subject(); }
  bool is_moving(const std::string& vm) const { return record(vm).has_attempt(); }

  // A window that opens so many minutes from now. kWallAtStart is a Thursday at 20:26:40 UTC.
  std::string window(int after_minutes, int minutes) const {
    const auto start = (3 * 24h + 20h + 26min + 40s + queue.now().time_since_epoch()) / 1min + after_minutes;
    return fmt::format("window {{ start_minute: {} minutes: {} }}", start, minutes);
  }
  void step_wall_clocks(Duration step) {
    for (Node& node : nodes) node.wall_error += step;
    wait(2s);
  }
};

TEST_F(PolicyTest, TheStricterOfEachLimitHolds) {
  add_hosts(2);
  ASSERT_TRUE(create("strict", "pause_budget_ms: 50 max_guest_loss_ms: 200", "h0").ok());
  ASSERT_TRUE(create("lax", "pause_budget_ms: 900 max_guest_loss_ms: 9000", "h0").ok());
  start_drain("selector { hosts: 'h0' } settings { pause_budget_ms: 100 }");
  EXPECT_EQ(record("strict").attempt().settings().pause_budget_ms(), 50);
  EXPECT_EQ(record("strict").attempt().settings().max_guest_loss_ms(), 200);
  EXPECT_EQ(record("lax").attempt().settings().pause_budget_ms(), 100);
  EXPECT_FALSE(record("lax").attempt().settings().has_max_guest_loss_ms());

  set("lax", "'pause_budget_ms'", "pause_budget_ms: 70").value();
  EXPECT_EQ(record("lax").attempt().settings().pause_budget_ms(), 70);
  EXPECT_EQ(shown("lax").policy().max_guest_loss_ms(), 9000);
  const std::string name = record("strict").migration();
  fail("strict", v1::REASON_PAUSE_BUDGET, /*retry=*/false);
  EXPECT_THAT(migration(name).failure().advice(), HasSubstr("the VM's own"));
}

TEST_F(PolicyTest, OnlyAnOverrideLoosensABudgetAndItIsAudited) {
  add_hosts(2);
  for (const char* vm : {"a", "b"}) ASSERT_TRUE(create(vm, "pause_budget_ms: 50", "h0").ok());
  const std::string retune = named(migrate("a")) + "settings { pause_budget_ms: 500 }";
  EXPECT_THAT(call(&Api::update_migration, retune), Fails(StatusCode::kFailedPrecondition));
  call(&Api::update_migration, retune + " overrides { budget: true }").value();
  EXPECT_THAT(last_audit_line(), HasSubstr("overrides VMs' own budgets"));
  wait(1s);
  EXPECT_EQ(record("a").attempt().settings().pause_budget_ms(), 500);

  start_drain("selector { hosts: 'h0' } overrides { budget: true }");
  EXPECT_THAT(last_audit_line(), HasSubstr("overrides VMs' own budgets"));
  EXPECT_EQ(record("b").attempt().settings().pause_budget_ms(), 300);
}

TEST_F(PolicyTest, AMigrationGetsItsOwnLimitsBackOnceItsVmsAreClearedOrOverridden) {
  add_hosts(2);
  for (const char* vm : {"a", "b"}) {
    ASSERT_TRUE(create(vm, "pause_budget_ms: 50 max_guest_loss_ms: 60", "h0").ok());
    const std::string name = migrate(vm, "settings { pause_budget_ms: 200 }");
    call(&Api::update_migration, named(name) + "settings { deadline_ms: 600000 }").value();
  }
  set("a", "'pause_budget_ms', 'max_guest_loss_ms'", "").value();
  call(&Api::update_migration, named(record("b").migration()) + "overrides { budget: true }").value();
  for (const char* vm : {"a", "b"}) {
    EXPECT_EQ(record(vm).attempt().settings().pause_budget_ms(), 200) << vm;
    EXPECT_FALSE(record(vm).attempt().settings().has_max_guest_loss_ms()) << vm;
  }
}

TEST_F(PolicyTest, ADryRunGoesByTheVmsOwnBudget) {
  add_hosts(2);
  v1::VmSpec slow = vm_spec();
  slow.mutable_devices(0)->set_stop_ms(100);
  add_vm("slow", "h0", slow);
  const std::string dry_run = "selector { hosts: 'h0' } dry_run: true ";
  set("slow", "'pause_budget_ms'", "pause_budget_ms: 50").value();
  EXPECT_EQ(call(&Api::start_drain, dry_run)->vms_blocked(), 1);
  EXPECT_EQ(call(&Api::start_drain, dry_run + "overrides { budget: true }")->vms_blocked(), 0);
}

TEST_F(PolicyTest, AnImpossiblePolicyChangesNothing) {
  add_hosts(1);
  add_vm("vm", "h0");
  const std::string all = "'pause_budget_ms', 'group', 'spread', 'priority', 'notice_ms', 'window'";
  for (const char* policy : {"pause_budget_ms: 600001", "group: 'a b'", "spread: RACKS", "priority: 1001",
                             "notice_ms: 2592000001", "window {}", "window { start_minute: 10080 minutes: 1 }"}) {
    EXPECT_THAT(set("vm", all, policy), Fails(StatusCode::kInvalidArgument)) << policy;
    EXPECT_EQ(create("new", policy).code(), StatusCode::kInvalidArgument) << policy;
  }
  EXPECT_THAT(set("vm", "'colour'", ""), Fails(StatusCode::kInvalidArgument));
  EXPECT_THAT(set("vm", "", "priority: 1"), Fails(StatusCode::kInvalidArgument));
  EXPECT_FALSE(shown("vm").has_policy());
}

TEST_F(PolicyTest, ALateChangeDoesNotUndoALaterOne) {
  add_hosts(1);
  add_vm("vm", "h0");
  const std::string before = etag_of_vm("vm");
  set("vm", "'pause_budget_ms'", "pause_budget_ms: 50").value();
  EXPECT_THAT(call(&Api::set_vm_policy, named("vm") + "fields: 'pause_budget_ms'" + before),
              Fails(StatusCode::kFailedPrecondition));
  EXPECT_FALSE(set("vm", "'pause_budget_ms'", "")->has_policy());
}

TEST_F(PolicyTest, AGroupGetsDifferentHostsOrRacksUntilThereAreNoMore) {
  add_hosts(4, 2);
  std::set<std::string> used;
  for (int i = 0; i < 4; ++i) {
    ASSERT_TRUE(create(fmt::format("web{}", i), "group: 'web'").ok());
    EXPECT_TRUE(used.insert(record(fmt::format("web{}", i)).owner()).second);
  }
  EXPECT_THAT(std::string(create("web4", "group: 'web'").message()), HasSubstr("only room is beside its own group"));

  ASSERT_TRUE(create("db0", "group: 'db' spread: RACKS", "h0").ok());
  EXPECT_THAT(std::string(create("db1", "group: 'db'", "h2").message()), HasSubstr("db0 of group db is in rack r0"));
  ASSERT_TRUE(create("db1", "group: 'db'").ok());
  EXPECT_FALSE(call(&Api::start_migration, "vm: 'db1' destination: 'h2'").ok());
  migrate("db0");
  EXPECT_EQ(record("db0").attempt().destination(), "h2");
}

TEST_F(PolicyTest, AVmCannotJoinAGroupThatIsOnItsHostOrOnItsWayThere) {
  add_hosts(3);
  ASSERT_TRUE(create("first", "group: 'db'", "h0").ok());
  add_vm("beside", "h0");
  add_vm("ahead", "h1");
  add_vm("apart", "h2");
  migrate("first", "destination: 'h1'");
  for (const char* vm : {"beside", "ahead"})
    EXPECT_THAT(set(vm, "'group'", "group: 'db'"), Fails(StatusCode::kFailedPrecondition));
  EXPECT_TRUE(set("apart", "'group'", "group: 'db'").ok());
  EXPECT_THAT(set("apart", "'spread'", "spread: RACKS"), Fails(StatusCode::kFailedPrecondition));
}

TEST_F(PolicyTest, OfTwoControllersThatPlaceAGroupInOneRackAtOnceOneFails) {
  add_hosts(2);
  const std::string etag = etag_of_cluster();
  int created = 0;
  for (int i = 0; Node & node : nodes) {
    const std::string text = creation(node.name, "group: 'db' spread: RACKS", fmt::format("h{}", i++)) + etag;
    node.controller.api().create_vm(kCaller, parse<v1::CreateVmRequest>(text),
                                    [&](const absl::StatusOr<v1::Vm>& vm) { created += vm.ok(); });
  }
  wait(10s);
  EXPECT_EQ(created, 1);
}

TEST_F(PolicyTest, ADrainLeavesAVmWhoseOnlyRoomIsBesideItsGroupAsItsDryRunForesaw) {
  add_hosts(3);
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(create(fmt::format("db{}", i), "group: 'db'", fmt::format("h{}", i)).ok());
  const std::string both = "selector { hosts: 'h0' hosts: 'h1' } ";
  EXPECT_EQ(call(&Api::start_drain, both + "dry_run: true")->vms_blocked(), 1);
  const std::string name = start_drain(both);
  complete_all();
  wait(2s);
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  ASSERT_THAT(drain(name).blockers(), SizeIs(1));
  EXPECT_THAT(drain(name).blockers(0).failure().detail(), HasSubstr("of group db is on host h2"));
}

TEST_F(PolicyTest, AMigrationWaitsForAVmOfItsGroupThatIsLeavingTheOnlyRoom) {
  add_hosts(2);
  add_host("small", {.slots = 1});
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(create(fmt::format("db{}", i), "group: 'db'", fmt::format("h{}", i)).ok());
  migrate("db1", "destination: 'small'");
  const std::string name = migrate("db0");
  wait(1s);
  EXPECT_EQ(migration(name).state(), v1::Migration::QUEUED);
  complete_all();
  EXPECT_EQ(record("db0").owner(), "h1");
}

TEST_F(PolicyTest, AFencedHostsVmsKeepApartAndTheHighestPriorityGetsTheRoom) {
  add_host("lost");
  add_host("beside", {.slots = 2});
  add_host("full", {.slots = 0});
  ASSERT_TRUE(create("rival", "group: 'db'", "beside").ok());
  ASSERT_TRUE(create("a", "group: 'db' priority: 9", "lost").ok());
  ASSERT_TRUE(create("b", "", "lost").ok());
  ASSERT_TRUE(create("c", "priority: 1", "lost").ok());
  fence("lost");
  wait(3s);
  EXPECT_EQ(record("c").owner(), "beside");
  EXPECT_EQ(record("a").owner(), "lost");
}

TEST_F(PolicyTest, ADrainMovesTheHighestPriorityFirstWhicheverHostItIsOn) {
  add_hosts(3);
  add_vms(3, "h0", vm_spec(1_GiB));
  ASSERT_TRUE(create("last", "priority: -1", "h0").ok());
  ASSERT_TRUE(create("first", "priority: 1", "h1").ok());
  start_drain("selector { hosts: 'h0' hosts: 'h1' } limits { parallel: 1 }");
  std::vector<std::string> order;
  for (; !open_attempts().empty(); wait(300ms)) complete(order.emplace_back(open_attempts()[0].name()));
  ASSERT_THAT(order, SizeIs(5));
  EXPECT_EQ(order.front(), "first");
  EXPECT_EQ(order.back(), "last");
}

TEST_F(Rig, AnUrgentMoveTakesTheNextPlaceUnderTheFleetsLimit) {
  start_controller({.fleet_limit = 1});
  for (const char* name : {"drained", "other", "to"}) add_host(name);
  add_vms(4, "drained");
  add_vms(2, "other");
  start_drain("selector { hosts: 'drained' }");
  migrate("other-vm0");
  migrate("other-vm1", "priority: 1");
  complete(open_attempts().at(0).name());
  wait(1s);
  ASSERT_THAT(open_attempts(), SizeIs(1));
  EXPECT_EQ(open_attempts()[0].name(), "other-vm1");
}

TEST_F(PolicyTest, AnUrgentMoveIsNotQueuedBehindItsHostsOthers) {
  add_hosts(2);
  add_vms(3, "h0", vm_spec(1_GiB));
  migrate("h0-vm0");
  migrate("h0-vm1");
  migrate("h0-vm2", "priority: 1");
  EXPECT_FALSE(is_moving("h0-vm1"));
  EXPECT_EQ(record("h0-vm2").attempt().priority(), 1);
}

TEST_F(PolicyTest, APlannedMoveIsShownAndWaitsForItsNotice) {
  add_hosts(2);
  for (const char* vm : {"drained", "single"})
    ASSERT_TRUE(create(vm, "notice_ms: 20000", vm[0] == 'd' ? "h0" : "h1").ok());
  add_host("spare");
  wait(30s);
  EXPECT_FALSE(shown("drained").has_planned_move());
  const std::string name = start_drain("selector { hosts: 'h0' }");
  const std::string single = migrate("single");
  EXPECT_EQ(shown("drained").planned_move().cause(), "drain " + name);
  EXPECT_NEAR(shown("drained").planned_move().not_before() - drain(name).created_at(), 20'000, 10);
  EXPECT_EQ(shown("single").planned_move().cause(), "migration " + single);
  wait(19s);
  EXPECT_THAT(open_attempts(), IsEmpty());
  EXPECT_THAT(drain(name).waiting_for(), HasSubstr("notice or window of VM drained"));
  EXPECT_THAT(migration(single).waiting_for(), HasSubstr("notice or window of VM single"));
  wait(2s);
  EXPECT_THAT(open_attempts(), SizeIs(2));
}

TEST_F(PolicyTest, NoticeCountsFromWhenAHostJoinsADrainOrARollout) {
  add_hosts(5);
  const auto label = [&](const std::string& host, const std::string& key) {
    call(&Api::set_host_labels, fmt::format("selector {{ hosts: '{}' }} set {{ key: '{}' }}", host, key)).value();
  };
  label("h0", "drain");
  label("h1", "patch");
  ASSERT_TRUE(create("drained", "notice_ms: 20000", "h2").ok());
  ASSERT_TRUE(create("patched", "notice_ms: 20000", "h3").ok());
  ASSERT_TRUE(create("keeps-it-open", "notice_ms: 3600000", "h0").ok());
  start_drain("selector { labels { key: 'drain' } }");
  call(&Api::start_rollout, "name: 'r' selector { labels { key: 'patch' } } limits { max_hosts: 2 }").value();
  wait(30s);
  label("h2", "drain");
  label("h3", "patch");
  for (const char* vm : {"drained", "patched"}) EXPECT_NE(shown(vm).planned_move().not_before(), 0) << vm;
  wait(19s);
  EXPECT_THAT(open_attempts(), IsEmpty());
  for (const char* host : {"h2", "h3"}) label(host, "unrelated");
  wait(5s);
  EXPECT_THAT(open_attempts(), SizeIs(2));
}

TEST_F(PolicyTest, NoticeCountsFromWhenAHostComesIntoARolloutsRack) {
  add_hosts(4, 2);
  ASSERT_TRUE(create("vm", "notice_ms: 20000", "h1").ok());
  call(&Api::start_rollout, "name: 'r' selector { racks: 'r0' } limits { max_hosts: 3 }").value();
  wait(30s);
  host("h1").spec.set_rack("r0");
  host("h1").restart();
  wait(19s);
  EXPECT_FALSE(is_moving("vm"));
  wait(5s);
  EXPECT_TRUE(is_moving("vm"));
}

TEST_F(PolicyTest, ADryRunSeesWhatWouldNotLeaveWithinTheTimeLimit) {
  add_hosts(3);
  ASSERT_TRUE(create("noticed", "notice_ms: 60000", "h0").ok());
  ASSERT_TRUE(create("windowed", window(60, 30), "h0").ok());
  add_vms(3, "h1", vm_spec(10_MiB));
  const auto blocked = [&](const std::string& host, const std::string& more) {
    return call(&Api::start_drain, "dry_run: true selector { hosts: '" + host + "' } " + more)->vms_blocked();
  };
  EXPECT_EQ(blocked("h0", ""), 0);
  EXPECT_EQ(blocked("h0", "limits { time_limit_ms: 30000 }"), 2);
  EXPECT_EQ(blocked("h0", "limits { time_limit_ms: 90000 }"), 1);
  EXPECT_EQ(blocked("h0", "limits { time_limit_ms: 30000 } overrides { emergency: true }"), 0);
  EXPECT_EQ(blocked("h1", "limits { time_limit_ms: 27000 cap_bytes_per_s: 1048576 }"), 1);
}

TEST_F(PolicyTest, AStoppedGuestWaitsNeitherForItsNoticeNorForItsHost) {
  add_hosts(3);
  ASSERT_TRUE(create("stopped", "notice_ms: 3600000", "h0").ok());
  host("h0").go_silent();
  cluster::VmRecord off = record("stopped");
  off.set_power(cluster::VmRecord::OFF);
  off.clear_epoch_run();
  off.clear_running_run();
  store.write({.puts = {{keys::kVm + "stopped", off.SerializeAsString()}}});
  wait(15s);
  EXPECT_EQ(call(&Api::start_drain, "selector { hosts: 'h0' } dry_run: true")->vms_blocked(), 0);
  const std::string name = start_drain("selector { hosts: 'h0' }");
  wait(2s);
  EXPECT_NE(record("stopped").owner(), "h0");
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
}

TEST_F(PolicyTest, AWaitForNoticeIsNoStandstill) {
  add_hosts(2);
  ASSERT_TRUE(create("vm", "notice_ms: 60000", "h0").ok());
  start_drain("selector { hosts: 'h0' }");
  wait(50s);
  EXPECT_EQ(planner().controller.stats().longest_drain_standstill, 0s);
  wait(20s);
  EXPECT_NEAR(to_seconds(planner().controller.stats().longest_drain_standstill), 10, 2);
}

TEST_F(PolicyTest, ANewPriorityOrAnEmergencyDrainReachesAnOpenAttempt) {
  add_hosts(2);
  add_vms(2, "h0");
  migrate("h0-vm0");
  arm("h0-vm0");
  set("h0-vm0", "'priority'", "priority: 7").value();
  EXPECT_EQ(record("h0-vm0").attempt().priority(), 7);
  const std::string name = start_drain("selector { hosts: 'h0' } overrides { emergency: true }");
  ASSERT_TRUE(is_moving("h0-vm1"));
  EXPECT_EQ(record("h0-vm0").attempt().priority(), record("h0-vm1").attempt().priority() + 7);
  call(&Api::cancel_drain, named(name)).value();
  wait(1s);
  EXPECT_EQ(record("h0-vm0").attempt().priority(), 7);
}

TEST_F(PolicyTest, AMoveBeginsOnlyWithinItsWindow) {
  add_hosts(2);
  ASSERT_TRUE(create("soon", window(60, 30), "h0").ok());
  ASSERT_TRUE(create("missed", window(-60, 30), "h0").ok());
  start_drain("selector { hosts: 'h0' }");
  step_wall_clocks(58min);
  EXPECT_THAT(open_attempts(), IsEmpty());
  step_wall_clocks(2min);
  EXPECT_TRUE(is_moving("soon"));
  EXPECT_FALSE(is_moving("missed"));
  step_wall_clocks(7 * 24h - 110min);
  EXPECT_TRUE(is_moving("missed"));
}

TEST_F(PolicyTest, AnEmergencyDrainWaitsForNeitherAndIsAudited) {
  add_hosts(2);
  for (const char* vm : {"idle", "queued"}) ASSERT_TRUE(create(vm, "notice_ms: 3600000 " + window(600, 30), "h0").ok());
  migrate("queued");
  start_drain("selector { hosts: 'h0' } overrides { emergency: true }");
  EXPECT_THAT(last_audit_line(), HasSubstr("an emergency"));
  wait(2s);
  EXPECT_THAT(open_attempts(), SizeIs(2));
}

TEST_F(PolicyTest, ARolloutPassesOverAHostUntilAllItsVmsMayMove) {
  add_hosts(2);
  ASSERT_TRUE(create("early", window(0, 120), "h0").ok());
  ASSERT_TRUE(create("late", window(60, 120), "h0").ok());
  call(&Api::start_rollout, "name: 'r' all_hosts: true limits { max_hosts: 1 }").value();
  wait(2s);
  EXPECT_EQ(shown("late").planned_move().cause(), "rollout r");
  call(&Api::report_rollout_host, "rollout: 'r' host: 'h1' state: DONE").value();
  wait(2s);
  EXPECT_THAT(open_attempts(), IsEmpty());
  EXPECT_TRUE(call(&Api::get_rollout, named("r"))->awaits_tenants());
  step_wall_clocks(1h);
  EXPECT_THAT(open_attempts(), SizeIs(2));
}

TEST_F(PolicyTest, ARolloutBeginsAHostWhoseVmsWindowsNeverCoincideOnceOneOpens) {
  add_hosts(2);
  ASSERT_TRUE(create("early", window(60, 30), "h0").ok());
  ASSERT_TRUE(create("late", window(120, 30), "h0").ok());
  call(&Api::start_rollout, "name: 'r' selector { hosts: 'h0' } limits { max_hosts: 1 }").value();
  wait(2s);
  EXPECT_FALSE(call(&Api::get_host, named("h0"))->cordoned());
  step_wall_clocks(1h);
  EXPECT_TRUE(is_moving("early"));
  EXPECT_FALSE(is_moving("late"));
}

}  // namespace
}  // namespace baton::control
