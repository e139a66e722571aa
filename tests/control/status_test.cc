// That what a controller reports is true: which VMs are down, what a dry run foretells, and which hosts are away.
#include "control/state/keys.h"
#include "migration/ending.h"
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class StatusTest : public DrainTest {
 protected:
  void report_running(const std::string& vm) {
    host(record(vm).owner())
        .send(parse<cluster::HostMessage>(
            fmt::format("change {{ vm: '{}' change {{ kind: STARTED epoch: {} }} }}", vm, record(vm).epoch())));
    wait(50ms);
  }
  // A cause for each VM that is down. The metrics, the cluster and the list must agree.
  std::vector<std::string> down() {
    std::vector<std::string> causes;
    for (const auto& [cause, count] : asked->controller.stats().down_vms) causes.insert(causes.end(), count, cause);
    EXPECT_EQ(call(&Api::get_cluster, "")->vms_down(), causes.size());
    EXPECT_EQ(call(&Api::list_vms, "only_down: true")->vms_size(), causes.size());
    return causes;
  }
  // Empty if every VM would move.
  std::string obstacle(const std::string& more = "") {
    const v1::Drain foretold = call(&Api::start_drain, kOld + "dry_run: true " + more).value();
    EXPECT_LE(foretold.vms_blocked(), foretold.vms_total());
    return foretold.blockers().empty() ? "" : foretold.blockers(0).failure().detail();
  }
};

TEST_F(StatusTest, AVmCountsAsDownFromItsHostsSilenceUntilAnotherRunsIt) {
  add_destinations(1, 1);
  add_vm("vm", "a", vm_spec(1_MiB, "b2"));
  report_running("vm");
  wait(20s);
  EXPECT_THAT(down(), IsEmpty());
  host("a").go_silent();
  wait(10s);
  EXPECT_THAT(down(), ElementsAre("host_unreachable"));
  fence("a");
  asked = &start_controller();
  wait(3s);
  EXPECT_THAT(down(), ElementsAre("host_fenced"));
  add_host("c", {.models = {"b2"}});
  wait(2s);
  EXPECT_THAT(down(), ElementsAre("not_started"));
  report_running("vm");
  EXPECT_THAT(down(), IsEmpty());
}

TEST_F(StatusTest, AVmThatIsStartingCountsAsDownOnlyIfItTakesLongAndIsStillWanted) {
  host("a").sends_reports = false;
  add_vm("vm", "a");
  add_vm("short-lived", "a");
  call(&Api::delete_vm, named("short-lived")).value();
  wait(5s);
  EXPECT_THAT(down(), IsEmpty());
  wait(6s);
  EXPECT_THAT(down(), ElementsAre("not_started"));
  call(&Api::delete_vm, named("vm")).value();
  EXPECT_THAT(down(), IsEmpty());
}

TEST_F(StatusTest, AVmCountsAsDownWhileItsHostCannotClaimIt) {
  add_vm("vm", "a");
  report_running("vm");
  migrate("vm");
  const auto report = parse<cluster::HostHeartbeat::VmReport>("vm: 'vm' claim_obstacle { why: 'no mount' }");
  host("b").reports.push_back(report);
  wait(15s);
  EXPECT_THAT(down(), IsEmpty());
  host("a").reports.push_back(report);
  wait(5s);
  EXPECT_THAT(down(), IsEmpty());
  host("b").reports.push_back(report);
  wait(7s);
  EXPECT_THAT(down(), ElementsAre("unclaimed"));
  host("a").reports.emplace_back().set_vm("vm");
  wait(1s);
  EXPECT_THAT(down(), IsEmpty());
}

TEST_F(StatusTest, ADryRunFailsForAVmThatIsKnownToBeStuck) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  const auto obstacle_after = [&](const std::string& report) {
    host("a").reports.push_back(parse<cluster::HostHeartbeat::VmReport>("vm: 'vm' " + report));
    wait(1s);
    return obstacle();
  };
  EXPECT_THAT(obstacle_after("warning: 'device 0 hung, so the VM cannot migrate'"), HasSubstr("device 0 hung"));
  EXPECT_THAT(obstacle_after("claim_obstacle { why: 'no mount' }"), HasSubstr("no mount"));
  EXPECT_EQ(obstacle_after("warning: 'it has crashed 2 times in the last hour'"), "");

  migrate("vm", "destination: 'n0'");
  arm("vm");
  host("n0").go_silent();
  host("a").change("vm", cluster::Change::ASK);
  wait(1s);
  EXPECT_THAT(obstacle(), HasSubstr("host n0 has yet to say"));
}

TEST_F(StatusTest, ADryRunNamesACordonedHostThatHasRoom) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  call(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'x'").value();
  EXPECT_THAT(obstacle(), testing::Not(HasSubstr("would do")));
  call(&Api::cordon_hosts, "selector { hosts: 'n0' } reason: 'x'").value();
  EXPECT_THAT(obstacle(), HasSubstr("host n0 would do, but is cordoned"));
}

TEST_F(StatusTest, ARetrySaysHowFarItIsUntilItHasCaughtUp) {
  add_vm("vm", "a");
  wait(1s);
  const std::string name = migrate("vm");
  report_progress("vm", "total_bytes: 100 left_bytes: 25");
  wait(1s);
  fail("vm", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(3s);
  report_progress("vm", "total_bytes: 100 left_bytes: 75 waiting_for: 'copying'");
  wait(1s);
  EXPECT_EQ(migration(name).percent_done(), 75);
  EXPECT_EQ(migration(name).waiting_for(), "it began again, and attempt 2 is 25% done: copying");
  report_progress("vm", "total_bytes: 100 left_bytes: 10 waiting_for: 'copying'");
  wait(1s);
  EXPECT_EQ(migration(name).waiting_for(), "copying");
}

TEST_F(StatusTest, AWarningLastsOnlyWhileItsOwnerRepeatsIt) {
  add_vm("vm", "a");
  const auto report = parse<cluster::HostHeartbeat::VmReport>("vm: 'vm' warning: 'device 0 hung'");
  host("b").reports.push_back(report);
  wait(1s);
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->waiting_for(), "");
  host("a").reports.push_back(report);
  wait(1s);
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->waiting_for(), "device 0 hung");
  wait(20s);
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->waiting_for(), "");
}

TEST_F(StatusTest, ADryRunNamesTheSlowestLimitThatAVmIsTooBigFor) {
  add_destinations(1, 2);
  add_vm("vm", "a", vm_spec(1024_MiB));
  const std::string in_two_minutes = "settings { deadline_ms: 120000 } ";
  const auto set_links = [&](const std::string& hosts, const std::string& bandwidth) {
    call(&Api::set_host_bandwidth, fmt::format("selector {{ hosts: {} }} bandwidth {{ {} }}", hosts, bandwidth))
        .value();
  };
  EXPECT_EQ(obstacle(in_two_minutes), "");
  EXPECT_EQ(obstacle(in_two_minutes + "limits { cap_bytes_per_s: 10000000 }"), "");
  EXPECT_THAT(obstacle(in_two_minutes + "limits { cap_bytes_per_s: 9000000 }"), HasSubstr("the drain's cap"));
  EXPECT_NEAR(call(&Api::start_drain, kOld + "dry_run: true limits { cap_bytes_per_s: 9000000 }")->seconds_to_copy(),
              124, 1);
  report_backlog("a", "bytes_per_s: 1000000");
  wait(1s);
  EXPECT_THAT(obstacle(in_two_minutes), HasSubstr("as last measured"));
  set_links("'a'", "capacity_bytes_per_s: 100000000");
  set_links("'n0'", "capacity_bytes_per_s: 8000000");
  EXPECT_EQ(obstacle(in_two_minutes), "");
  set_links("'n1'", "capacity_bytes_per_s: 8000000");
  EXPECT_THAT(obstacle(in_two_minutes), HasSubstr("the fastest destination's link"));
  call(&Api::set_rack_bandwidth, "racks: 'old' bandwidth { capacity_bytes_per_s: 7000000 }").value();
  EXPECT_THAT(obstacle(in_two_minutes), HasSubstr("its rack's uplink"));
  set_links("'a'", "cap_bytes_per_s: 6000000");
  EXPECT_THAT(obstacle(in_two_minutes), HasSubstr("its host's cap"));
  EXPECT_EQ(obstacle("settings { deadline_ms: 600000 }"), "");
  EXPECT_EQ(obstacle(), "");
  EXPECT_THAT(obstacle("limits { cap_bytes_per_s: 200000 }"), HasSubstr("the drain's cap"));
}

TEST_F(StatusTest, ADryRunKnowsThatSlowDevicesDoNotFitThePauseBudget) {
  add_destinations(1, 1);
  v1::VmSpec spec = vm_spec();
  spec.mutable_devices(0)->set_stop_ms(280);
  add_vm("vm", "a", spec);
  EXPECT_THAT(obstacle(), HasSubstr("to stop and resume"));
  EXPECT_EQ(obstacle("settings { pause_budget_ms: 1000 }"), "");
}

TEST_F(StatusTest, ADryRunKnowsThatNoVmMovesWhileMostVotersAreAway) {
  add_destinations(1, 3);
  add_vm("vm", "a");
  wait(1s);
  for (const char* name : {"b", "n0", "n1"}) host(name).go_silent();
  wait(15s);
  EXPECT_THAT(obstacle(), HasSubstr("n1 is away"));
  host("n1").restart();
  wait(2s);
  EXPECT_EQ(obstacle(), "");
}

TEST_F(StatusTest, ADialThatTheDeadlineCutsShortDoesNotHideWhyTheLastFailed) {
  add_vm("vm", "a");
  wait(1s);
  const std::string name = migrate("vm");
  fail("vm", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(3s);
  ASSERT_TRUE(record("vm").has_attempt());
  auto ending = migration::failed_ending(v1::REASON_DEADLINE, migration::Retry::kUseless, "time ran out");
  ending.set_never_connected(true);
  host("a").change("vm", cluster::Change::CLOSE, ending);
  wait(1s);
  EXPECT_EQ(migration(name).state(), v1::Migration::FAILED);
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_PEER_LOST);
}

TEST_F(StatusTest, AFailureOfAnEarlierDestinationIsNotPassedOffAsTheLastOnes) {
  add_destinations(2, 1);
  add_vm("vm", "a");
  wait(1s);
  const std::string name = migrate("vm");
  const std::string first = migration(name).destination();
  fail("vm", v1::REASON_NO_CAPACITY, /*retry=*/true);
  wait(1s);
  const std::string last = migration(name).destination();
  ASSERT_NE(last, first);
  fail("vm", v1::REASON_DEADLINE, /*retry=*/false);
  wait(1s);
  EXPECT_THAT(migration(name).failure().detail(), HasSubstr("an earlier attempt, and time ran out as one to " + last));
}

TEST_F(StatusTest, AnOfferThatTheDeadlineCutShortDoesNotHideThatPausesWereTooLong) {
  add_vm("vm", "a");
  wait(1s);
  const std::string name = migrate("vm");
  fail("vm", v1::REASON_PAUSE_BUDGET, /*retry=*/true);
  wait(1s);
  fail("vm", v1::REASON_DEADLINE, /*retry=*/false);
  wait(1s);
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_PAUSE_BUDGET);
}

TEST_F(StatusTest, OnlyAnOfferThatHadTimeForAnAnswerHidesWhyTheLastWasRefused) {
  for (const auto& [waited, reason] : {std::pair{1s, v1::REASON_NO_CAPACITY}, {10s, v1::REASON_DEADLINE}}) {
    const std::string vm = fmt::format("vm{}", waited.count());
    add_vm(vm, "a");
    wait(1s);
    const std::string name = migrate(vm);
    fail(vm, v1::REASON_NO_CAPACITY, /*retry=*/true);
    wait(waited);
    ASSERT_TRUE(record(vm).has_attempt());
    host("a").change(vm, cluster::Change::CLOSE,
                     migration::failed_ending(v1::REASON_DEADLINE, migration::Retry::kUseless, "time ran out"));
    wait(1s);
    EXPECT_EQ(migration(name).state(), v1::Migration::FAILED);
    EXPECT_EQ(migration(name).failure().reason(), reason);
  }
}

TEST_F(Rig, TwoControllersThatAdvertiseOneAddressSaySoAndAccuseOnlyADeadHost) {
  Node& first = start_controller();
  for (int i = 0; i < 8; ++i) add_host(fmt::format("h{}", i), {.rack = fmt::format("r{}", i)});
  wait(2s);
  const auto revisions = [&] {
    std::vector<store::Revision> all;
    for (const auto& [name, each] : hosts) all.push_back(store.entries().at(keys::kHost + name).revision);
    return all;
  };
  const auto before = revisions();
  const size_t streams = sessions.size();
  start_controller({.address = first.name});
  wait(60s);
  EXPECT_EQ(revisions(), before);
  EXPECT_EQ(sessions.size(), streams);
  EXPECT_EQ(first.controller.stats().unreached_controllers, 1);
  EXPECT_THAT(call(&Api::get_cluster, "")->advice(), HasSubstr("controllers c0 and c1 both advertise c0"));

  for (auto& [name, each] : hosts) each.go_silent();
  wait(20s);
  EXPECT_EQ(first.controller.stats().unreachable_hosts, 8);
}

}  // namespace
}  // namespace baton::control
