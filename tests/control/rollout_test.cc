// A rollout's limits, what blocks its hosts, its workers' leases, and what it survives.
#include "control/state/timelines.h"
#include "tests/control/rollout_rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(RolloutTest, ItMaintainsEveryHostWithinItsWindowAndLeavesNothingBehind) {
  add_fleet(12, 2, 3);
  start("max_hosts: 2");
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
  EXPECT_THAT(maintained, SizeIs(12));
  EXPECT_EQ(most_out, 2);
  EXPECT_EQ(stored_under(keys::kCordon) + stored_under(keys::kDrain), 0);
  // Only the VMs of the first two hosts have no maintained host to go to.
  int all_moves = 0;
  for (const auto& [vm, count] : moves) all_moves += count;
  EXPECT_EQ(all_moves, 36 + 6);
}

TEST_F(RolloutTest, ItKeepsToItsLimitForARack) {
  add_fleet(9, 3, 1);
  start("max_hosts: 5 max_per_rack: 1");
  work();
  EXPECT_THAT(maintained, SizeIs(9));
  EXPECT_EQ(most_out, 3);
  EXPECT_EQ(most_out_of_a_rack, 1);
}

TEST_F(RolloutTest, ItKeepsItsReserve) {
  add_fleet(10, 1, 2);
  start("max_hosts: 10 reserve_percent: 25");
  EXPECT_EQ(shown().spare_percent(), 30);
  work();
  EXPECT_THAT(maintained, SizeIs(10));
  EXPECT_EQ(most_out, 2);
}

TEST_F(RolloutTest, ItBeginsOnlyHostsWhoseVmsAllHaveAPlace) {
  add_fleet(8, 2, 3);
  start("max_hosts: 8");
  work();
  EXPECT_THAT(maintained, SizeIs(8));
  EXPECT_EQ(most_out, 2);
  EXPECT_THAT(call(&Api::list_migrations, "filter { states: FAILED }")->migrations(), IsEmpty());
}

TEST_F(RolloutTest, ANewVmGoesToAHostThatIsDone) {
  add_fleet(4, 1, 0);
  start("max_hosts: 1");
  const Taken taken = take();
  report(taken).value();
  for (const char* vm : {"x", "y", "z"}) {
    add_vm(vm, "");
    EXPECT_EQ(record(vm).owner(), taken.host());
  }
}

TEST_F(RolloutTest, ItHaltsAtItsNumberOfFailuresUntilItIsResumed) {
  add_fleet(8, 1, 0);
  start("max_hosts: 3 max_failures: 2");
  const Taken broken = take();
  report(broken, "FAILED").value();
  EXPECT_EQ(shown().state(), v1::Rollout::RUNNING);
  report(take(), "FAILED").value();
  EXPECT_EQ(shown().state(), v1::Rollout::HALTED);
  const uint32_t pending = shown().counts().pending();
  wait(3s);
  EXPECT_EQ(take().host(), "");
  EXPECT_EQ(shown().counts().pending(), pending);

  call(&Api::resume_rollout, named("r")).value();
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::INCOMPLETE);
  EXPECT_TRUE(call(&Api::get_host, named(broken.host()))->cordoned());
  call(&Api::report_rollout_host, "rollout: 'r' state: DONE host: '" + broken.host() + "'").value();
  EXPECT_FALSE(call(&Api::get_host, named(broken.host()))->cordoned());
}

TEST_F(RolloutTest, AQuickCommandThatBreaksAgentsTakesDownNoMoreThanTheWindow) {
  add_fleet(9, 1, 0);
  start("max_hosts: 2");
  std::vector<std::string> broken;
  for (int round = 0; round < 200; ++round, wait(50ms)) {
    const Taken taken = take();
    if (taken.host().empty()) continue;
    host(broken.emplace_back(taken.host())).go_silent();
    report(taken).value();
  }
  ASSERT_THAT(broken, SizeIs(2));
  EXPECT_EQ(shown().hosts_not_back(), 2);
  for (const std::string& name : broken) host(name).restart();
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RolloutTest, AVmGoesToAHostThatIsBackRatherThanToOneThatIsOnlyReportedDone) {
  add_fleet(2, 1, 0);
  start("max_hosts: 2");
  const Taken broken = take();
  const Taken back = take();
  host(broken.host()).go_silent();
  for (const Taken& taken : {broken, back}) report(taken).value();
  wait(100ms);
  for (const char* vm : {"x", "y"}) {
    add_vm(vm, "");
    EXPECT_EQ(record(vm).owner(), back.host());
  }
}

TEST_F(RolloutTest, ItSaysWhetherAReadyHostAwaitsAWorkerALeaseOrItsOwnReturn) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1");
  EXPECT_THAT(shown().waiting_for(), HasSubstr("workers to take"));
  host(take("lease_ms: 20000").host()).go_silent();
  wait(15s);
  EXPECT_THAT(shown().waiting_for(), HasSubstr("leases to end"));
  wait(10s);
  EXPECT_THAT(shown().waiting_for(), HasSubstr("h0 to return"));
  EXPECT_EQ(hosts_in("READY").at(0).worker(), "");
}

TEST_F(RolloutTest, ItsTimeLeftOverlooksNoNoticeHoweverManyHostsComeFirst) {
  add_fleet(300, 1, 0);
  add_host("last");
  add_vm("db", "last");
  start("max_hosts: 2");
  for (int wave = 0; wave < 3; ++wave) {
    wait(2s);
    for (const Taken& taken : {take(), take()}) report(taken).value();
  }
  wait(1s);
  ASSERT_TRUE(shown().has_seconds_left());
  ASSERT_EQ(record("db").owner(), "last");
  call(&Api::set_vm_policy, named("db") + etag_of_vm("db") + "policy { notice_ms: 3600000 } fields: 'notice_ms'")
      .value();
  EXPECT_FALSE(shown().has_seconds_left());
}

TEST_F(RolloutTest, ItSaysHowLongItHasLeftOnlyWhileItKeepsItsPace) {
  add_fleet(20, 1, 0);
  start("max_hosts: 2");
  EXPECT_FALSE(shown().has_seconds_left());
  for (int wave = 0; wave < 6; ++wave) {
    wait(10s);
    for (const Taken& taken : {take(), take()}) report(taken).value();
  }
  wait(1s);
  EXPECT_NEAR(shown().seconds_left(), 39, 1);
  wait(1min);
  EXPECT_FALSE(shown().has_seconds_left());
  EXPECT_NEAR(shown().seconds_since_progress(), 61, 1);
}

TEST_F(RolloutTest, AWaitForNoticeIsNoStandstillEvenBeforeTheHostIsBegun) {
  add_fleet(2, 1, 1);
  for (const char* vm : {"h0-vm0", "h1-vm0"})
    call(&Api::set_vm_policy, named(vm) + "fields: 'notice_ms' policy { notice_ms: 20000 }" + etag_of_vm(vm)).value();
  start("max_hosts: 1");
  wait(17s);
  ASSERT_TRUE(shown().awaits_tenants());
  for (int look = 0; look < 3000 && shown().counts().emptying() == 0; ++look) {
    wait(1ms);
    const v1::Rollout rollout = shown();
    ASSERT_TRUE(rollout.awaits_tenants() || rollout.seconds_since_progress() < 3) << rollout.DebugString();
  }
  EXPECT_EQ(shown().counts().emptying(), 1);
}

TEST_F(RolloutTest, ImpossibleLimitsChangeNothing) {
  add_fleet(4, 1, 2);
  for (const char* limits : {"", "max_hosts: 1 max_per_rack: 2", "max_hosts: 1 reserve_percent: 100"}) {
    EXPECT_THAT(call(&Api::start_rollout, kAll + "limits {" + limits + "}"), Fails(StatusCode::kInvalidArgument));
  }
  const auto refused = call(&Api::start_rollout, kAll + "limits { max_hosts: 1 reserve_percent: 26 }");
  EXPECT_THAT(std::string(refused.status().message()), HasSubstr("25% of the fleet is free at most"));
  wait(1s);
  EXPECT_EQ(stored_under(keys::kRollout) + stored_under(keys::kCordon), 0);
}

TEST_F(RolloutTest, StartingItAgainCarriesOnAndAnotherMustWait) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1");
  report(take()).value();
  EXPECT_EQ(call(&Api::start_rollout, kAll + "limits { max_hosts: 1 }")->counts().done(), 1);
  EXPECT_THAT(call(&Api::start_rollout, kAll + "limits { max_hosts: 2 }"), Fails(StatusCode::kAlreadyExists));
  EXPECT_THAT(call(&Api::start_rollout, "name: 'other' all_hosts: true limits { max_hosts: 1 }"),
              Fails(StatusCode::kFailedPrecondition));
}

TEST_F(RolloutTest, AVmThatFitsNowhereBlocksItsHostUntilThereIsAPlace) {
  add_host("a", {.models = {"a1", "b2"}});
  add_fleet(2, 1, 0);
  add_vm("rare", "a", vm_spec(1_MiB, "b2"));
  const v1::Rollout rehearsed = call(&Api::start_rollout, kAll + "limits { max_hosts: 1 } dry_run: true").value();
  ASSERT_THAT(rehearsed.hosts(), SizeIs(1));
  EXPECT_EQ(stored_under(keys::kRollout), 0);

  start("max_hosts: 1");
  work(30);
  EXPECT_EQ(maintained, (Names{"h0", "h1"}));
  ASSERT_THAT(hosts_in("BLOCKED"), SizeIs(1));
  EXPECT_THAT(hosts_in("BLOCKED")[0].reason(), HasSubstr("VM rare cannot move"));
  add_host("b", {.models = {"a1", "b2"}});
  work();
  EXPECT_THAT(maintained, SizeIs(4));
}

TEST_F(RolloutTest, ItsDryRunFindsWhatADrainsDoes) {
  add_fleet(3, 1, 0);
  add_vm("large", "h0", vm_spec(64_MiB));
  // Only the source's own link would be fast enough.
  call(&Api::set_host_bandwidth, "selector { hosts: 'h0' } bandwidth { capacity_bytes_per_s: 1000000000 }").value();
  call(&Api::set_host_bandwidth, "selector { hosts: ['h1', 'h2'] } bandwidth { capacity_bytes_per_s: 2000000 }")
      .value();
  for (const auto& [deadline_ms, blocked] : {std::pair{10'000, 1}, {100'000, 0}}) {
    const auto request =
        fmt::format("selector {{ hosts: 'h0' }} settings {{ deadline_ms: {} }} dry_run: true ", deadline_ms);
    EXPECT_EQ(call(&Api::start_drain, request).value().vms_blocked(), blocked);
    const v1::Rollout rehearsed = call(&Api::start_rollout, request + "name: 'r' limits { max_hosts: 1 }").value();
    ASSERT_THAT(rehearsed.hosts(), SizeIs(blocked));
    for (const RolloutHost& each : rehearsed.hosts()) EXPECT_THAT(each.reason(), HasSubstr("fastest destination"));
  }
}

TEST_F(RolloutTest, ARemovedHostIsRefusedByNameAndLeftOutOfItsRack) {
  add_fleet(6, 1, 0);
  host("h5").go_silent();
  wait(10s);
  call(&Api::remove_host, named("h5")).value();
  const std::string rollout = "name: 'r' limits { max_hosts: 1 } ";
  const std::string by_name = rollout + "selector { hosts: ['h0', 'h5'] } ";
  for (const char* more : {"dry_run: true", ""}) {
    const absl::Status status = call(&Api::start_rollout, by_name + more).status();
    EXPECT_TRUE(absl::IsNotFound(status)) << status;
    EXPECT_THAT(status.message(), HasSubstr("h5 has been removed"));
  }
  EXPECT_EQ(stored_under(keys::kRollout), 0);
  EXPECT_EQ(call(&Api::start_rollout, rollout + "selector { racks: 'r0' } dry_run: true")->counts().pending(), 5);
}

TEST_F(RolloutTest, AHostWhoseVmFailsToMoveGivesUpItsPlaceUntilItIsResumed) {
  add_fleet(3, 1, 0);
  add_vm("stuck", "h0");
  // So that h0 is the emptiest, and goes first.
  for (const char* other : {"h1", "h2"}) add_vms(1, other, vm_spec(2_MiB));
  start("max_hosts: 1");
  fail("stuck", v1::REASON_STALLED, /*retry=*/false);
  work(40);
  EXPECT_EQ(maintained, (Names{"h1", "h2"}));
  ASSERT_THAT(hosts_in("BLOCKED"), SizeIs(1));
  EXPECT_THAT(hosts_in("BLOCKED")[0].reason(), HasSubstr("VM stuck cannot move"));
  EXPECT_EQ(stored_under(keys::kCordon), 0);
  call(&Api::resume_rollout, named("r")).value();
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RolloutTest, ItHaltsOnceMigrationsKeepFailingHoweverManyHostsWereDoneBefore) {
  add_fleet(24, 1, 1);
  start("max_hosts: 2");
  while (maintained.size() < 10) work(1);
  for (int round = 0; round < 60; ++round, wait(300ms)) {
    for (const cluster::VmRecord& vm : open_attempts()) fail(vm.name(), v1::REASON_STALLED, /*retry=*/false);
    if (const Taken taken = take(); !taken.host().empty()) report(taken).value();
  }
  EXPECT_EQ(shown().state(), v1::Rollout::HALTED);
  EXPECT_THAT(shown().waiting_for(), HasSubstr("failed to move"));
  // Three, and one that may have been under way.
  EXPECT_THAT(shown().counts().blocked(), testing::AnyOf(3, 4));

  call(&Api::resume_rollout, named("r")).value();
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RolloutTest, StubbornVmsHereAndThereDoNotHaltIt) {
  add_fleet(12, 1, 0);
  // Their sizes set the order of the hosts.
  for (uint64_t i = 0; i < 12; ++i)
    add_vm(fmt::format("{}{}", i % 3 == 0 ? "stubborn" : "vm", i), fmt::format("h{}", i), vm_spec(1_MiB * (i + 1)));
  start("max_hosts: 1");
  for (int round = 0; round < 80; ++round, wait(300ms)) {
    for (const cluster::VmRecord& vm : open_attempts())
      vm.name().starts_with("vm") ? complete(vm.name()) : fail(vm.name(), v1::REASON_STALLED, /*retry=*/false);
    if (const Taken taken = take(); !taken.host().empty()) report(taken).value();
  }
  EXPECT_EQ(shown().state(), v1::Rollout::RUNNING);
  EXPECT_EQ(shown().counts().blocked(), 4);
  EXPECT_EQ(shown().counts().done(), 8);
}

TEST_F(RolloutTest, ItBeginsWithTheEmptiestHost) {
  add_fleet(3, 1, 0);
  for (const auto& [name, vms] : {std::pair{"h0", 3}, {"h1", 1}, {"h2", 2}}) add_vms(vms, name);
  start("max_hosts: 1");
  EXPECT_EQ(hosts_in("EMPTYING").at(0).name(), "h1");
}

TEST_F(RolloutTest, AHostWhoseRoomWasTakenIsTriedAgainOnceAnotherIsDone) {
  for (const char* name : {"a", "b"}) add_host(name, {.slots = 1});
  add_host("spare", {.slots = 1});
  add_vm("vm", "b");
  call(&Api::start_rollout, "name: 'r' selector { hosts: ['a', 'b'] } limits { max_hosts: 2 }").value();
  wait(2s);
  call(&Api::cordon_hosts, "selector { hosts: 'spare' } force: true reason: 'test'").value();
  fail("vm", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(10s);
  EXPECT_THAT(hosts_in("BLOCKED").at(0).reason(), HasSubstr("VM vm cannot move"));
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RolloutTest, AHostThatHasReturnedIsNoLongerBlockedThoughTheWindowIsFull) {
  add_fleet(5, 1, 0);
  host("h0").go_silent();
  wait(15s);
  start("max_hosts: 1");
  ASSERT_THAT(hosts_in("BLOCKED"), SizeIs(1));
  host("h0").restart();
  wait(2s);
  EXPECT_EQ(shown().counts().ready(), 1);
  EXPECT_EQ(shown().counts().pending(), 4);
}

TEST_F(RolloutTest, AHostIsNotReadyWhileItsAgentHoldsAVm) {
  add_fleet(2, 1, 0);
  start("max_hosts: 1");
  ASSERT_EQ(shown().counts().ready(), 1);
  host("h0").stray_vms = 1;
  wait(2s);
  EXPECT_EQ(shown().counts().ready(), 0);
  EXPECT_EQ(take().host(), "");
}

TEST_F(RolloutTest, ADeadWorkersHostGoesToAnotherOnceItsLeaseEndsAndItIsSafe) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1");
  const std::string request = "lease_ms: 5000 idempotency_key: 'k'";
  const Taken first = take(request);
  EXPECT_EQ(take(request).lease(), first.lease());
  wait(4s);
  call(&Api::renew_rollout_lease, lease_of(first)).value();
  wait(4s);
  EXPECT_EQ(take().host(), "");
  EXPECT_THAT(call(&Api::report_rollout_host, "rollout: 'r' host: 'h0' state: DONE"),
              Fails(StatusCode::kFailedPrecondition));
  host("h0").stray_vms = 1;
  wait(2s);
  EXPECT_EQ(take().host(), "");
  host("h0").stray_vms = 0;
  wait(2s);
  const Taken second = take();
  EXPECT_EQ(second.host(), "h0");
  EXPECT_EQ(take(request).host(), "");
  EXPECT_THAT(call(&Api::renew_rollout_lease, lease_of(first)), Fails(StatusCode::kFailedPrecondition));
  EXPECT_THAT(report(first), Fails(StatusCode::kFailedPrecondition));
  EXPECT_TRUE(report(second).ok());
}

TEST_F(RolloutTest, ALeaseLastsItsTimeThoughItsControllerHadALateEstimateOfTheClusterTime) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1");
  wait(20s);
  const std::string key = keys::kRolloutStep + "r/" + take("lease_ms: 10000").host();
  cluster::RolloutStepRecord step;
  step.ParseFromString(store.entries().at(key).value);
  step.set_renewed_at(step.renewed_at() - 15'000);
  store.write({.puts = {{key, step.SerializeAsString()}}});
  wait(9s);
  EXPECT_EQ(take().host(), "");
  wait(2s);
  EXPECT_EQ(take().host(), "h0");
}

TEST_F(RolloutTest, WorkThatMayOutlastItsLeaseHoldsItsHostUntilItHasEnded) {
  add_fleet(2, 1, 0);
  start("max_hosts: 1");
  const Taken first = take("lease_ms: 5000");
  call(&Api::renew_rollout_lease, lease_of(first) + "work: WORK_MAY_OUTLAST_LEASE").value();
  wait(10s);
  EXPECT_EQ(take().host(), "");
  for (const std::string state : {"DONE", "FAILED", "READY"}) {
    EXPECT_THAT(call(&Api::report_rollout_host, "rollout: 'r' host: 'h0' state: " + state),
                Fails(StatusCode::kFailedPrecondition));
  }
  EXPECT_EQ(shown().hosts_stuck(), 1);
  EXPECT_THAT(shown().waiting_for(), HasSubstr("baton rollout release r h0 --force"));

  // The second is a renewal that was held up on its way.
  for (const char* work : {"work: WORK_HAS_ENDED", "work: WORK_MAY_OUTLAST_LEASE"})
    call(&Api::renew_rollout_lease, lease_of(first) + work).value();
  wait(10s);
  const Taken second = take("lease_ms: 5000");
  ASSERT_EQ(second.host(), "h0");
  call(&Api::renew_rollout_lease, lease_of(second) + "work: WORK_MAY_OUTLAST_LEASE").value();
  wait(10s);
  EXPECT_EQ(take().host(), "");
}

TEST_F(RolloutTest, AnOperatorEndsALostLeaseAndItsHostStaysOutOfService) {
  add_fleet(2, 1, 0);
  start("max_hosts: 1");
  const Taken lost = take();
  const std::string release = "rollout: 'r' host: 'h0' state: READY force: true";
  const std::string late = release + etag_of_cluster();
  call(&Api::report_rollout_host, release).value();
  EXPECT_THAT(report(lost), Fails(StatusCode::kFailedPrecondition));
  EXPECT_EQ(take().host(), "h0");
  EXPECT_THAT(call(&Api::report_rollout_host, late), Fails(StatusCode::kFailedPrecondition));

  call(&Api::report_rollout_host, release).value();
  call(&Api::cancel_rollout, named("r")).value();
  wait(2s);
  EXPECT_TRUE(call(&Api::get_host, named("h0"))->cordoned());
}

TEST_F(RolloutTest, ItSaysThatAHostWhichWentAwayWhileEmptyingIsStuck) {
  add_fleet(3, 1, 1);
  start("max_hosts: 1");
  EXPECT_EQ(shown().hosts_stuck(), 0);
  host("h0").go_silent();
  wait(15s);
  EXPECT_EQ(shown().hosts_stuck(), 1);
  EXPECT_THAT(shown().waiting_for(), HasSubstr("h0 to return"));
}

TEST_F(RolloutTest, AHostThatFailsWhileEmptyingEndsItsDrainAndKeepsItsCordon) {
  add_fleet(3, 1, 1);
  start("max_hosts: 1");
  const std::string its_drain = call(&Api::report_rollout_host, "rollout: 'r' host: 'h0' state: FAILED")->drain();
  EXPECT_EQ(drain(its_drain).state(), v1::Drain::CANCELLED);
  wait(1s);
  EXPECT_TRUE(record("h0-vm0").attempt().cancel());
  EXPECT_TRUE(call(&Api::get_host, named("h0"))->cordoned());
}

TEST_F(RolloutTest, AHostThatStopsMatchingLeavesUnlessAWorkerHasHadIt) {
  add_fleet(6, 1, 0);
  const std::string five = "selector { hosts: ['h0', 'h1', 'h2', 'h3', 'h4'] } ";
  call(&Api::set_host_labels, five + "set { key: 'wave' value: '1' }").value();
  for (const char* name : {"h3", "h4"}) add_vms(1, name);
  host("h0").go_silent();
  wait(15s);
  call(&Api::start_rollout, "name: 'r' selector { labels { key: 'wave' value: '1' } } limits { max_hosts: 3 }").value();
  wait(3s);
  const Taken taken = take();
  ASSERT_EQ(shown().counts().ShortDebugString(), "pending: 1 emptying: 1 ready: 2 blocked: 1");

  call(&Api::set_host_labels, five + "remove: 'wave'").value();
  EXPECT_EQ(take().host(), "");
  host("h0").restart();
  wait(3s);
  EXPECT_EQ(shown().counts().ShortDebugString(), "ready: 1");
  EXPECT_EQ(stored_under(keys::kCordon), 1);
  report(taken).value();
  wait(2s);
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RolloutTest, ACancelledOneListsTheHostsThatItNeverGotTo) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1");
  call(&Api::cancel_rollout, named("r")).value();
  wait(2s);
  add_host("later");
  EXPECT_THAT(hosts_in("PENDING"), SizeIs(3));
  EXPECT_EQ(shown().counts().pending(), 3);
  asked = &start_controller();
  wait(3s);
  EXPECT_THAT(hosts_in("PENDING"), SizeIs(3));
}

TEST_F(RolloutTest, ItFollowsTheReserveForRestartsAndItsCommandStillCarriesOn) {
  add_fleet(4, 1, 0);
  start("max_hosts: 1");
  call(&Api::set_fencing, "policy { reserve_percent: 80 }").value();
  start("max_hosts: 1");
  EXPECT_THAT(call(&Api::start_rollout, kAll + "limits { max_hosts: 1 reserve_percent: 5 }"),
              Fails(StatusCode::kAlreadyExists));
  work(20);
  EXPECT_THAT(maintained, SizeIs(1));
  EXPECT_THAT(shown().waiting_for(), HasSubstr("80% must stay free"));
  call(&Api::set_fencing, "policy { reserve_percent: 0 }").value();
  work();
  EXPECT_THAT(maintained, SizeIs(4));
}

TEST_F(RolloutTest, APauseHoldsAndALateResumeDoesNotUndoIt) {
  add_fleet(4, 1, 0);
  start("max_hosts: 2");
  const Taken taken = take();
  const std::string before = etag_of_cluster();
  call(&Api::pause_rollout, named("r")).value();
  report(taken).value();
  EXPECT_THAT(call(&Api::resume_rollout, named("r") + before), Fails(StatusCode::kFailedPrecondition));
  wait(2s);
  EXPECT_EQ(take().host(), "");
  EXPECT_EQ(shown().counts().pending(), 2);
}

TEST_F(RolloutTest, CancellingReturnsEveryHostButThoseThatAWorkerHasHad) {
  add_fleet(5, 1, 0);
  add_vm("vm", "h2");
  start("max_hosts: 3");
  const Taken taken = take();
  call(&Api::cancel_rollout, named("r")).value();
  wait(2s);
  EXPECT_EQ(stored_under(keys::kCordon), 1);
  EXPECT_EQ(shown().counts().pending(), 4);
  EXPECT_THAT(call(&Api::list_drains, "states: RUNNING")->drains(), IsEmpty());
  report(taken).value();
  EXPECT_EQ(stored_under(keys::kCordon), 0);
}

TEST_F(RolloutTest, ItSurvivesItsPlanners) {
  add_fleet(12, 3, 2);
  start("max_hosts: 3 max_per_rack: 1");
  for (int death = 0; death < 2; ++death) {
    work(5);
    ASSERT_EQ(shown().state(), v1::Rollout::RUNNING);
    planner().kill();
    asked = &start_controller();
    wait(15s);
  }
  work();
  EXPECT_THAT(maintained, SizeIs(12));
  EXPECT_EQ(most_out, 3);
  EXPECT_EQ(most_out_of_a_rack, 1);
}

TEST_F(RolloutTest, WritesOfUnknownOutcomeDoNotWidenTheWindow) {
  add_fleet(24, 4, 0);
  start("max_hosts: 2");
  for (int round = 0; round < 10; ++round) {
    report(take()).value();
    store.weather = {.lost_replies = 0.5, .lagging = 0.5};
    wait(3s);
    store.weather = {};
    wait(10s);
    note_hosts_out();
  }
  EXPECT_EQ(most_out, 2);
}

TEST_F(RolloutTest, AfterARestoreItWaitsToBeResumed) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1");
  const store::Entry entry = store.entries().at(keys::kCluster);
  store.write(begin_timeline(without_generation(parse_cluster_record(entry)), entry.revision, entry.revision));
  for (Node& node : nodes) node.kill();
  asked = &start_controller();
  wait(8s);
  // It stops once it has begun a generation.
  asked->kill();
  asked = &start_controller();
  wait(20s);
  EXPECT_EQ(shown().state(), v1::Rollout::PAUSED);
  EXPECT_EQ(take().host(), "");
  call(&Api::resume_rollout, named("r")).value();
  work();
  EXPECT_THAT(maintained, SizeIs(3));
}

TEST_F(Rig, ACellKeepsAnOldRolloutUntilThatIsOverInTheWholeZone) {
  start_controller({.keep_receipts = 20s});
  add_host("a");
  call(&Api::start_rollout, "name: 'r' all_hosts: true zone { id: 'z' stage: STARTED }").value();
  EXPECT_THAT(call(&Api::get_rollout, named("r"))->waiting_for(), testing::HasSubstr("share of the zone's limit"));
  call(&Api::cancel_rollout, named("r")).value();
  wait(60s);
  ASSERT_TRUE(call(&Api::update_rollout, "name: 'r' zone { id: 'z' stage: OVER version: 1 }").ok());
  wait(10s);
  EXPECT_THAT(call(&Api::list_rollouts, "")->rollouts(), IsEmpty());
}

TEST_F(Rig, AnOldRolloutIsForgottenWithItsSteps) {
  start_controller({.keep_receipts = 20s});
  for (const char* name : {"a", "b"}) add_host(name);
  call(&Api::start_rollout, "name: 'r' selector { hosts: 'a' } limits { max_hosts: 2 }").value();
  wait(3s);
  call(&Api::report_rollout_host, "rollout: 'r' host: 'a' state: DONE").value();
  wait(10s);
  EXPECT_EQ(call(&Api::get_rollout, named("r"))->state(), v1::Rollout::FINISHED);
  wait(15s);
  EXPECT_THAT(call(&Api::list_rollouts, "")->rollouts(), IsEmpty());
  EXPECT_FALSE(store.entries().contains(keys::kRolloutStep + "r/a"));
}

}  // namespace
}  // namespace baton::control
