// A drain from start to finish: what it shows, what blocks it, and what operators can do to it.
#include "control/state/keys.h"
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using v1::Drain;

TEST_F(DrainTest, AVmThatLandsBeforeItsStartIsAnsweredStillCountsTowardTheLimit) {
  add_destinations(1, 1);
  add_vms(60, "a");
  store.weather = {.lost_replies = 0.5, .lagging = 0.5};
  call(&Api::start_drain, "selector { hosts: 'a' } limits { parallel: 2 at_once: true }").IgnoreError();
  const auto is_running = [](const auto& entry) {
    cluster::MigrationRecord record;
    return entry.first.starts_with(keys::kMigration) && record.ParseFromString(entry.second.value) &&
           record.migration().state() == v1::Migration::RUNNING;
  };
  for (int step = 0; step < 4000; ++step) {
    for (const cluster::VmRecord& vm : open_attempts()) {
      const bool armed = vm.attempt().state() == cluster::Attempt::ARMED;
      host(armed ? vm.attempt().destination() : "a")
          .change(vm.name(), armed ? cluster::Change::CLAIM : cluster::Change::ARM);
    }
    wait(5ms);
    ASSERT_LE(std::ranges::count_if(store.entries(), is_running), 2);
  }
}

TEST_F(DrainTest, DoesNotWaitForEverOnAVmThatAFenceSentToItsHostByAWriteOfUnknownOutcome) {
  add_vm("vm", "b");
  host("b").go_silent();
  wait(15s);
  store.weather = {.lost_replies = 1, .answers_reads = true};
  call(&Api::fence_host, fmt::format("name: 'b' run: {}", host("b").run)).IgnoreError();
  wait(100ms);
  ASSERT_EQ(record("vm").owner(), "a");
  call(&Api::start_drain, "selector { hosts: 'a' }").IgnoreError();
  store.weather = {};
  wait(5s);
  EXPECT_EQ(call(&Api::list_drains, "")->drains(0).state(), v1::Drain::INCOMPLETE);
}

TEST_F(DrainTest, ItEmptiesItsHostsAndCordonsThemUntilTheyAreUndrained) {
  add_destinations(2, 2);
  add_vms(10, "a");
  add_vms(3, "b");
  const std::string name = start_drain(kOld);
  complete_all();
  EXPECT_EQ(drain(name).state(), Drain::FINISHED);
  EXPECT_EQ(drain(name).vms_moved(), 13);
  EXPECT_EQ(drain(name).vms_total(), 13);
  EXPECT_THAT(call(&Api::start_migration, "vm: 'a-vm0' destination: 'b'"),
              Fails(absl::StatusCode::kFailedPrecondition));
  call(&Api::undrain_hosts, kOld).value();
  EXPECT_TRUE(call(&Api::start_migration, "vm: 'a-vm0' destination: 'b'").ok());
}

TEST_F(Rig, AnOldDrainIsForgottenOnceItsCordonIsLifted) {
  start_controller({.keep_finished = 10s});
  for (const char* name : {"a", "b"}) add_host(name);
  const std::string both = start_drain("selector { hosts: ['a', 'b'] } force: true");
  for (int i = 0; i < 5; ++i) start_drain("selector { hosts: 'a' }");
  call(&Api::undrain_hosts, "selector { hosts: 'a' }").value();
  wait(5s);
  EXPECT_EQ(call(&Api::list_drains, "")->drains_size(), 6);
  wait(10s);
  EXPECT_THAT(call(&Api::list_drains, "")->drains(), testing::ElementsAre(testing::Property(&Drain::name, both)));
  EXPECT_TRUE(call(&Api::get_host, named("b"))->cordoned());
}

TEST_F(DrainTest, ProgressOutlivesTheControllerThatHeardOfIt) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  const std::string name = start_drain(kOld);
  report_progress("vm", "total_bytes: 100 left_bytes: 20");
  wait(1s);
  report_progress("vm", "total_bytes: 100 left_bytes: 90");
  asked->kill();
  asked = &start_controller();
  wait(8s);
  EXPECT_EQ(drain(name).percent_done(), 80);
  EXPECT_EQ(migration(record("vm").migration()).percent_done(), 80);
}

TEST_F(DrainTest, ItsStandstillIsCountedFromItsOwnLastMove) {
  add_destinations(2, 2);
  add_vms(2, "a");
  start_drain(kOld);
  wait(20s);
  EXPECT_GE(asked->controller.stats().longest_drain_standstill, 19s);
  complete("a-vm0");
  EXPECT_LT(asked->controller.stats().longest_drain_standstill, 2s);
}

TEST_F(DrainTest, ProgressCountsMigrationsThatAreUnderWayAndNeverFalls) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  add_vm("other", "b");
  const std::string name = start_drain(kOld);
  report_progress("vm", "total_bytes: 100 left_bytes: 50");
  wait(1s);
  EXPECT_EQ(drain(name).percent_done(), 25);
  complete("other");
  wait(1s);
  EXPECT_EQ(drain(name).percent_done(), 75);
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(1s);
  EXPECT_EQ(drain(name).state(), Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).vms_moved(), 1);
  EXPECT_EQ(drain(name).percent_done(), 75);
  EXPECT_EQ(asked->controller.stats().incomplete_drains, 1);
  call(&Api::undrain_hosts, kOld).value();
  EXPECT_EQ(asked->controller.stats().incomplete_drains, 0);
}

TEST_F(DrainTest, ProgressDoesNotFallWhenAControllerThatHasSeenLessEndsTheDrain) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  const std::string name = start_drain(kOld);
  asked = &other_than(planner());
  report_progress("vm", "total_bytes: 100 left_bytes: 50");
  wait(1s);
  EXPECT_EQ(drain(name).percent_done(), 50);
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(1s);
  EXPECT_EQ(drain(name).state(), Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).percent_done(), 50);
}

TEST_F(DrainTest, AHostThatIsUndrainedWithVmsOnItLeavesTheDrainIncomplete) {
  add_destinations(1, 1);
  add_vms(1, "a");
  add_vms(1, "b");
  const std::string name = start_drain(kOld);
  call(&Api::undrain_hosts, "selector { hosts: 'b' }").value();
  wait(50ms);
  fail("b-vm0", v1::REASON_CANCELLED, /*retry=*/false);
  complete_all();
  EXPECT_EQ(drain(name).state(), Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).vms_moved(), 1);
  EXPECT_EQ(drain(name).vms_total(), 2);
}

TEST_F(DrainTest, AHostThatIsUndrainedOnceItIsEmptyKeepsItsPlaceInTheCounts) {
  add_destinations(1, 1);
  add_vms(1, "a");
  add_vms(1, "b");
  const std::string name = start_drain(kOld);
  complete("b-vm0");
  call(&Api::undrain_hosts, "selector { hosts: 'b' }").value();
  wait(1s);
  EXPECT_EQ(drain(name).percent_done(), 50);
  complete_all();
  EXPECT_EQ(drain(name).state(), Drain::FINISHED);
  EXPECT_EQ(drain(name).vms_moved(), 2);
  EXPECT_EQ(drain(name).hosts_undrained(), 1);
}

TEST_F(DrainTest, ItDoesNotBlameALackOfRoomBeforeItHasBeenPlanned) {
  add_destinations(1, 1);
  add_vms(1, "a");
  EXPECT_EQ(call(&Api::start_drain, kOld)->waiting_for(), "");
}

TEST_F(DrainTest, ItDoesNotBlameALackOfRoomWhileThePlannerHasYetToGetToIt) {
  add_destinations(1, 1);
  add_vms(1, "a");
  asked = &other_than(planner());
  planner().kill();
  const std::string name = call(&Api::start_drain, kOld)->name();
  std::set<std::string> said;
  for (; open_attempts().empty(); wait(10ms)) said.insert(drain(name).waiting_for());
  EXPECT_THAT(said, testing::Contains(testing::HasSubstr("waiting for the planner to get to VM a-vm0")));
  EXPECT_THAT(said, testing::Each(testing::Not(testing::HasSubstr("a destination with room"))));
}

TEST_F(DrainTest, ItSaysThatItWaitsToTryAVmAgain) {
  add_destinations(1, 1);
  add_vms(1, "a");
  const std::string name = start_drain(kOld);
  wait(1s);
  fail("a-vm0", v1::REASON_DEVICE, /*retry=*/false);
  EXPECT_EQ(drain(name).waiting_for(), "waiting to try VM a-vm0 again");
}

TEST_F(DrainTest, OverlappingDrainsDoNotOverbookAndListWhatFitsNowhere) {
  add_host("small", {.rack = "x", .slots = 3});
  add_vms(5, "a");
  EXPECT_EQ(call(&Api::start_drain, kOld + "dry_run: true")->vms_blocked(), 2);
  EXPECT_FALSE(call(&Api::get_host, named("a"))->cordoned());

  const std::string first = start_drain(kAllAtOnce);
  const std::string second = start_drain(kAllAtOnce);
  EXPECT_EQ(open_attempts().size(), 3);
  complete_all();
  wait(1s);
  for (const auto& name : {first, second}) {
    ASSERT_EQ(drain(name).state(), Drain::INCOMPLETE);
    ASSERT_EQ(drain(name).vms_blocked(), 2);
    EXPECT_EQ(drain(name).blockers(0).failure().reason(), v1::REASON_NO_CAPACITY);
  }
}

TEST_F(DrainTest, ItWaitsForRoomThatIsOnlyOnAnUnreachableHost) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  host("n0").go_silent();
  wait(10s);
  const std::string name = start_drain(kOld);
  wait(10s);
  EXPECT_EQ(drain(name).state(), Drain::RUNNING);
  host("n0").restart();
  wait(1s);
  complete_all();
  EXPECT_EQ(drain(name).vms_moved(), 1);
}

TEST_F(DrainTest, AStalledVmIsBlockedAndACancelledOneIsTriedAgain) {
  add_destinations(1, 1);
  add_vms(2, "a");
  const std::string name = start_drain(kOld);
  fail("a-vm0", v1::REASON_STALLED, /*retry=*/false);
  call(&Api::cancel_migration, named(record("a-vm1").migration())).value();
  fail("a-vm1", v1::REASON_CANCELLED, /*retry=*/false);
  wait(1s);
  complete_all();
  const Drain over = drain(name);
  EXPECT_EQ(over.state(), Drain::INCOMPLETE);
  EXPECT_EQ(over.percent_done(), 50);
  EXPECT_EQ(over.vms_moved(), 1);
  ASSERT_EQ(over.blockers_size(), 1);
  EXPECT_EQ(over.blockers(0).vm(), "a-vm0");
}

TEST_F(DrainTest, ASecondDrainTurnsAwayVmsThatAreHeadedForItsHosts) {
  add_destinations(2, 1);
  add_vms(6, "a");
  start_drain(kAllAtOnce);
  start_drain("selector { hosts: 'n0' }");
  wait(200ms);
  ASSERT_EQ(open_attempts().size(), 6);
  for (const auto& open : open_attempts()) EXPECT_EQ(open.attempt().destination(), "n1");
}

TEST_F(DrainTest, AVmThatArrivesAllTheSameIsDrainedToo) {
  add_destinations(1, 1);
  add_vm("vm", "n0");
  migrate("vm", "destination: 'a'");
  arm("vm");
  const std::string name{call(&Api::start_drain, kOld).status().GetPayload(kPending).value()};
  EXPECT_EQ(drain(name).state(), Drain::RUNNING);
  complete_all();
  EXPECT_EQ(drain(name).state(), Drain::FINISHED);
  EXPECT_EQ(record("vm").owner(), "n0");
}

TEST_F(DrainTest, PauseStartsNoMoreAndCancelStopsWhatRuns) {
  add_destinations(1, 1);
  add_vms(3, "a");
  const std::string name = start_drain(kOld + "limits { parallel: 1 }");
  call(&Api::pause_drain, named(name)).value();
  complete_all();
  EXPECT_EQ(drain(name).vms_moved(), 1);
  call(&Api::resume_drain, named(name)).value();
  wait(50ms);
  call(&Api::cancel_drain, named(name)).value();
  wait(50ms);
  ASSERT_EQ(open_attempts().size(), 1);
  EXPECT_TRUE(open_attempts()[0].attempt().cancel());
  EXPECT_THAT(call(&Api::resume_drain, named(name)), Fails(absl::StatusCode::kFailedPrecondition));
}

}  // namespace
}  // namespace baton::control
