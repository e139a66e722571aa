// Drains: pacing, limits, placement, blockers, and what operators can do to them.
#include <fmt/core.h>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

using v1::Drain;

const std::string kOld = "selector { racks: 'old' } ";
const std::string kAllAtOnce = kOld + "limits { at_once: true }";

class DrainTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    add_host("a", {.rack = "old", .models = {"a1", "b2"}});
    add_host("b", {.rack = "old"});
  }

  void add_destinations(int racks, int hosts_each) {
    for (int i = 0; i < racks * hosts_each; ++i)
      add_host(fmt::format("n{}", i), {.rack = fmt::format("new{}", i % racks)});
  }
  // With room for them elsewhere.
  void add_two_thousand_vms() {
    add_destinations(4, 10);
    for (int host = 0; host < 40; ++host) {
      add_host(fmt::format("o{}", host), {.rack = "old"});
      std::string request;
      for (int vm = 0; vm < 50; ++vm) {
        request += fmt::format("vms {{ name: 'o{0}-vm{1}' host: 'o{0}' spec {{ memory_bytes: 1 }} }} ", host, vm);
      }
      call(&Api::create_vms, request).value();
    }
    wait(1500ms);
  }
  size_t open_from(const std::string& source) const {
    return std::ranges::count(open_attempts(), source, &cluster::VmRecord::owner);
  }
  void report(const std::string& source, const std::string& backlog) {
    host(source).backlog = parse<cluster::Backlog>(backlog);
    wait(150ms);
  }
};

TEST_F(DrainTest, ItEmptiesItsHostsAndBarsThemUntilTheyAreUndrained) {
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

TEST_F(Rig, AnOldDrainIsForgottenOnceNewerOnesBarAllItsHosts) {
  start_controller({.keep_finished = 10s});
  for (const char* name : {"a", "b"}) add_host(name);
  const std::string both = start_drain("selector { hosts: ['a', 'b'] }");
  std::string latest;
  for (int i = 0; i < 5; ++i) latest = start_drain("selector { hosts: 'a' }");
  wait(5s);
  EXPECT_EQ(call(&Api::list_drains, "")->drains_size(), 6);
  wait(10s);
  EXPECT_THAT(call(&Api::list_drains, "")->drains(),
              testing::ElementsAre(testing::Property(&Drain::name, both), testing::Property(&Drain::name, latest)));
  for (const char* name : {"a", "b"}) EXPECT_TRUE(call(&Api::get_host, named(name))->barred()) << name;
}

TEST_F(DrainTest, AHostOpensMoreAttemptsOnlyAsItsBacklogFalls) {
  add_destinations(2, 2);
  add_vms(30, "a", vm_spec(10_MiB));
  start_drain(kOld);
  wait(1s);
  EXPECT_EQ(open_from("a"), 3);
  const std::string rate = " bytes_per_s: 10000000 ";
  report("a", "attempts: 3 unsent_attempts: 3 waiting_attempts: 1 unsent_bytes: 25000000" + rate);
  EXPECT_EQ(open_from("a"), 4);
  report("a", "attempts: 4 unsent_attempts: 4 waiting_attempts: 2 unsent_bytes: 30000000" + rate);
  EXPECT_EQ(open_from("a"), 4);
  // A second, and one and a half loads, at 10 MB/s is 55 MB.
  report("a", "attempts: 4 unsent_attempts: 4 waiting_attempts: 2 unsent_bytes: 30000000 longest_load_ms: 3000" + rate);
  EXPECT_EQ(open_from("a"), 7);
  // An absurd rate at most doubles the pipeline.
  report("a", "attempts: 7 unsent_attempts: 5 waiting_attempts: 3 unsent_bytes: 50000000 bytes_per_s: 9000000000");
  EXPECT_EQ(open_from("a"), 12);
}

TEST_F(DrainTest, ARetryDoesNotWaitBehindItsStartsAtASlowStore) {
  add_two_thousand_vms();
  add_vm("hurried", "n0");
  const std::string name = migrate("hurried", "settings { deadline_ms: 10000 }");
  store.weather.service = 3ms;
  start_drain(kAllAtOnce);
  fail("hurried", v1::REASON_PEER_LOST, true);
  wait(2s);
  EXPECT_LT(open_attempts().size(), 1000);
  EXPECT_TRUE(record("hurried").has_attempt());
  EXPECT_EQ(migration(name).attempts(), 2);
  wait(6s);
  EXPECT_EQ(open_attempts().size(), 2001);
}

TEST_F(DrainTest, AQuickStoreIsGivenAllItsStartsWithinAFewRoundTrips) {
  add_two_thousand_vms();
  store.weather.latency = 20ms;
  start_drain(kAllAtOnce);
  wait(250ms);
  EXPECT_EQ(open_attempts().size(), 2000);
}

TEST_F(DrainTest, ItGivesNoTimeLeftWhileItWaitsOnASlowLoad) {
  add_destinations(1, 1);
  add_vms(1, "a", vm_spec(10_MiB));
  const std::string name = start_drain(kOld);
  report("a", "attempts: 1 bytes_per_s: 10000000 longest_load_ms: 100");
  EXPECT_NEAR(drain(name).seconds_left(), 1, 0.1);
  report("a", "attempts: 1 bytes_per_s: 10000000 longest_load_ms: 30000");
  EXPECT_FALSE(drain(name).has_seconds_left());
}

TEST_F(DrainTest, ItDoesNotBlameALackOfRoomBeforeItHasBeenPlanned) {
  add_destinations(1, 1);
  add_vms(1, "a");
  EXPECT_EQ(call(&Api::start_drain, kOld)->waiting_for(), "");
}

TEST_F(DrainTest, AHostThatIsSendingToAllItsAttemptsGetsTwiceAsMany) {
  add_destinations(2, 2);
  add_vms(12, "a", vm_spec(10_MiB));
  start_drain(kOld);
  report("a", "attempts: 3 unsent_attempts: 3 unsent_bytes: 25000000 bytes_per_s: 10000000");
  EXPECT_EQ(open_from("a"), 6);
}

TEST_F(DrainTest, OneVmOfEachKindIsTriedFirstAndThenThoseThatLoadSlowly) {
  add_host("n", {.rack = "new", .models = {"a1", "b2"}});
  add_vms(4, "a", vm_spec(8_MiB));
  for (const char* name : {"slow0", "slow1"}) add_vm(name, "a", vm_spec(1_MiB, "b2"));
  start_drain(kOld + "limits { parallel: 2 }");
  ASSERT_TRUE(record("slow0").has_attempt());
  host("a").reports.push_back(parse<cluster::HostHeartbeat::VmReport>(
      fmt::format("vm: 'slow0' longest_load_ms: 4000 progress {{ attempt: {} }}", record("slow0").last_attempt())));
  wait(300ms);
  complete("slow0");
  EXPECT_TRUE(record("slow1").has_attempt());
}

TEST_F(DrainTest, ADestinationThatHasReceivedFasterIsGivenMore) {
  add_destinations(2, 1);
  add_vms(20, "a");
  host("n0").received_bytes_per_s = 40'000'000;
  host("n1").received_bytes_per_s = 10'000'000;
  wait(1s);
  start_drain(kAllAtOnce);
  EXPECT_NEAR(call(&Api::get_host, named("n0"))->reserved_slots(), 16, 1);
}

class RedirectionTest : public DrainTest {
 protected:
  // Places twenty VMs blind, ten on each destination. Then the links show how fast they are.
  void drain_to_links_of(uint64_t first, uint64_t second) {
    add_destinations(2, 1);
    add_vms(20, "a", vm_spec(64_MiB));
    start_drain(kAllAtOnce);
    wait(1s);
    ASSERT_EQ(open_to("n1"), 10);
    host("n0").received_bytes_per_s = first;
    host("n1").received_bytes_per_s = second;
  }
  void report_progress(const std::string& backlog, Bytes sent) {
    for (int second = 0; second < 5; ++second) {
      for (const cluster::VmRecord& vm : open_attempts()) {
        host("a").reports.push_back(parse<cluster::HostHeartbeat::VmReport>(
            fmt::format("vm: '{}' progress {{ attempt: {} left_bytes: {} tally {{ sent_bytes: {} }} }}", vm.name(),
                        vm.attempt().number(), (64_MiB - sent).count(), sent.count())));
      }
      report("a", backlog);
      wait(1s);
    }
  }
  size_t open_to(const std::string& destination) const {
    return std::ranges::count(open_attempts(), destination, [](const auto& vm) { return vm.attempt().destination(); });
  }
};

TEST_F(RedirectionTest, AttemptsLeaveASlowDestinationUntilItIsNoLongerTheLastToFinish) {
  drain_to_links_of(90'000'000, 10'000'000);
  report_progress("has_room: true", {});
  EXPECT_EQ(open_to("n1"), 2);
  EXPECT_EQ(open_to("n0"), 18);
}

TEST_F(RedirectionTest, TheyStayWhileTheSourcesOwnLinkIsFull) {
  drain_to_links_of(90'000'000, 10'000'000);
  report_progress("has_room: false", {});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayOnceMostOfTheirStateIsThere) {
  drain_to_links_of(90'000'000, 10'000'000);
  report_progress("has_room: true", 40_MiB);
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayWhereTheDestinationsDifferLittle) {
  drain_to_links_of(18'000'000, 10'000'000);
  report_progress("has_room: true", {});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(DrainTest, StartedAllAtOnceASourceUsesFewLinksAndTheDestinationsStillEndUpEven) {
  add_two_thousand_vms();
  start_drain(kAllAtOnce);
  wait(5s);
  std::set<std::pair<std::string, std::string>> links;
  std::map<std::string, size_t> arriving;
  for (const cluster::VmRecord& vm : open_attempts()) {
    links.emplace(vm.owner(), vm.attempt().destination());
    ++arriving[vm.attempt().destination()];
  }
  EXPECT_LT(links.size(), 700);
  EXPECT_THAT(arriving, testing::Each(testing::Pair(testing::_, testing::AllOf(testing::Ge(49), testing::Le(51)))));
}

TEST_F(DrainTest, VmsThatWouldOutwaitTheirDeadlineGoOneAtATime) {
  add_destinations(1, 2);
  add_vms(4, "a", vm_spec(1_GiB));
  start_drain(kOld);
  report("a", "attempts: 1 unsent_attempts: 1 unsent_bytes: 900000000 bytes_per_s: 15000000");
  EXPECT_EQ(open_from("a"), 1);
  report("a", "attempts: 1 unsent_attempts: 1 unsent_bytes: 5000000 bytes_per_s: 15000000");
  EXPECT_EQ(open_from("a"), 2);
}

TEST_F(DrainTest, UnderACapTheBusiestHostsBiggestVmGoesFirst) {
  add_destinations(1, 1);
  add_vms(3, "a", vm_spec(1_MiB));
  add_vms(2, "b", vm_spec(4_MiB));
  add_vm("big", "b", vm_spec(5_MiB));
  start_drain(kOld + "limits { parallel: 1 }");
  ASSERT_EQ(open_attempts().size(), 1);
  EXPECT_EQ(open_attempts()[0].name(), "big");
}

TEST_F(DrainTest, LimitsForEachHostAndRackHold) {
  add_destinations(1, 1);
  add_vms(8, "a");
  add_vms(2, "b");
  start_drain(kOld + "limits { per_host: 2 per_rack: 3 at_once: true }");
  wait(1s);
  EXPECT_EQ(open_from("a"), 2);
  EXPECT_EQ(open_from("b"), 1);
}

TEST_F(DrainTest, EachHostsWeightIsItsShareOfTheBusiestOnesBytes) {
  add_destinations(1, 1);
  add_vms(8, "a");
  add_vms(2, "b");
  start_drain(kOld);
  EXPECT_FLOAT_EQ(host("a").weight, 1);
  EXPECT_FLOAT_EQ(host("b").weight, 0.25);
}

TEST_F(DrainTest, BytesAreSpreadOverRacksAndHosts) {
  add_destinations(3, 2);
  add_vms(30, "a");
  add_vms(30, "b");
  start_drain(kAllAtOnce);
  std::map<std::string, int> arriving;
  for (const auto& open : open_attempts()) ++arriving[open.attempt().destination()];
  ASSERT_EQ(arriving.size(), 6);
  for (const auto& [name, count] : arriving) EXPECT_NEAR(count, 10, 1) << name;
}

TEST_F(DrainTest, ARareModelsOnlySlotsAreKeptForTheVmsThatNeedThem) {
  add_host("rare", {.rack = "x", .slots = 2, .models = {"a1", "b2"}});
  add_host("usual", {.rack = "y", .slots = 4});
  add_vms(4, "b", vm_spec(8_MiB));
  add_vms(2, "a", vm_spec(1_MiB, "b2"));
  const std::string name = start_drain(kOld);
  complete_all();
  EXPECT_EQ(drain(name).vms_moved(), 6);
}

TEST_F(DrainTest, TwoLegacyHostsAreNeverPairedForADeviceThatCanRegrow) {
  add_host("from", {.rack = "legacy", .protocol = v1::PROTOCOL_LEGACY});
  add_host("to", {.rack = "x", .protocol = v1::PROTOCOL_LEGACY});
  add_vm("regrows", "from", vm_spec(1_MiB, "a1", true));
  add_vm("steady", "from");
  const std::string name = start_drain("selector { racks: 'legacy' racks: 'old' }");
  complete_all();
  EXPECT_EQ(record("steady").owner(), "to");
  ASSERT_EQ(drain(name).blockers_size(), 1);
  EXPECT_EQ(drain(name).blockers(0).vm(), "regrows");
  EXPECT_EQ(drain(name).blockers(0).failure().reason(), v1::REASON_INCOMPATIBLE);
}

TEST_F(DrainTest, AReusableDestinationIsPreferred) {
  add_host("legacy", {.rack = "x", .protocol = v1::PROTOCOL_LEGACY});
  add_host("reusable", {.rack = "y", .slots = 3});
  add_vms(4, "a");
  start_drain(kOld);
  complete_all();
  EXPECT_EQ(call(&Api::get_host, named("reusable"))->vms(), 3);
}

TEST_F(DrainTest, OverlappingDrainsDoNotOverbookAndListWhatFitsNowhere) {
  add_host("small", {.rack = "x", .slots = 3});
  add_vms(5, "a");
  EXPECT_EQ(call(&Api::start_drain, kOld + "dry_run: true")->vms_blocked(), 2);
  EXPECT_FALSE(call(&Api::get_host, named("a"))->barred());

  const std::string first = start_drain(kAllAtOnce);
  const std::string second = start_drain(kAllAtOnce);
  EXPECT_EQ(open_attempts().size(), 3);
  complete_all();
  wait(1s);
  for (const auto& name : {first, second}) {
    ASSERT_EQ(drain(name).state(), Drain::FINISHED);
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
  fail("a-vm0", v1::REASON_STALLED, false);
  call(&Api::cancel_migration, named(record("a-vm1").migration())).value();
  fail("a-vm1", v1::REASON_CANCELLED, false);
  wait(1s);
  complete_all();
  const Drain over = drain(name);
  EXPECT_EQ(over.state(), Drain::FINISHED);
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
  const std::string name = start_drain(kOld);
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

TEST_F(Rig, TheDrainWithTheHigherPriorityGetsTheFleetsNextTurn) {
  start_controller({.fleet_limit = 1});
  for (const char* name : {"a", "b", "c"}) add_host(name);
  add_vms(2, "a");
  add_vms(1, "b");
  call(&Api::start_drain, "selector { hosts: 'a' }").value();
  start_drain("selector { hosts: 'b' } priority: 1");
  wait(200ms);
  complete(open_attempts().at(0).name());
  EXPECT_EQ(open_attempts().at(0).owner(), "b");
}

}  // namespace
}  // namespace baton::control
