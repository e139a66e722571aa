// No cut or fence rests on a reading, a check or a record that has gone stale.
#include "control/state/keys.h"
#include "host/beat/beat_file.h"
#include "tests/simulator/actors/store_mistakes.h"
#include "tests/simulator/fencing/site.h"

namespace baton::simulator {
namespace {

using control::Api;
using testing::IsEmpty;
using Mood = PowerGrid::Mood;

constexpr Duration kTimeToBoot = 20min;

void await_absence(Site& site, size_t host) {
  ASSERT_TRUE(site.world.run_until([&] { return site.record(host).unreachable(); }, Site::kWait));
}

TEST(Evidence, AHungHostIsNotCutOnceTheRestOfItsRackHasPowerAgain) {
  for (const Duration dip : {7s, 11s, 14s}) {
    SCOPED_TRACE(to_string(dip));
    Site site(fleet_of(9, 3));
    site.strike("pause", 0);
    for (const size_t host : {3, 6}) site.grid.turn_off(site.world.hosts[host]);
    site.world.run_for(dip);
    for (const size_t host : {3, 6}) site.grid.begin_to_boot(site.world.hosts[host]);
    for (const size_t host : {0, 3, 6}) expect_held(site, host, v1::HostPower::PARTITION);
  }
}

TEST(Evidence, ALoneHostWhosePowerHasComeBackGetsTimeToBootFromAnyPlanner) {
  Site site(fleet_of(4));
  site.grid.turn_off(site.world.hosts[0]);
  site.world.run_for(10s);
  site.grid.begin_to_boot(site.world.hosts[0]);
  site.strike("crash_controller");
  expect_held(site, 0, v1::HostPower::MAINTENANCE);
  EXPECT_FALSE(site.moves_within(0, kTimeToBoot - 2min));
  EXPECT_TRUE(site.moves_within(0, 2min));
}

TEST(Evidence, AHostThatGaveNoticeIsCutOnlyOnceItHasHadTimeToBoot) {
  Site site(fleet_of(4));
  site.grid[site.world.hosts[0]].gives_notice = true;
  site.strike("kill");
  site.world.run_for(5min);
  site.strike("crash");
  expect_held(site, 0, v1::HostPower::MAINTENANCE);
  EXPECT_FALSE(site.moves_within(0, kTimeToBoot - 2min));
  EXPECT_TRUE(site.moves_within(0, 2min));
}

TEST(Evidence, AnOutletsCheckDoesNotOutlastTheRun) {
  Site site(fleet_of(4));
  Host& host = site.world.hosts[0];
  site.grid.turn_off(host);
  site.grid[host].bmc = Mood::kSilent;
  site.grid[host].miswired = true;
  site.grid.turn_on(host);
  site.world.run_for(10s);
  site.strike("pause");
  expect_held(site, 0, v1::HostPower::POWER_UNKNOWN);
}

TEST(Evidence, AHostIsNotFencedIfTheCutOfItsOutletTurnedAnotherOff) {
  for (const bool planner_dies : {false, true}) {
    Site site(fleet_of(5));
    Host& other = site.world.hosts[1];
    site.grid[site.world.hosts[0]] = {.bmc = Mood::kSilent, .outlet_feeds = &other};
    site.strike("pause");
    ASSERT_TRUE(site.world.run_until([&] { return site.grid[other].off; }, 2 * Site::kWait));
    if (planner_dies) site.strike("crash_controller");
    EXPECT_TRUE(site.moves_within(1, 3 * Site::kWait));
    site.grid.turn_on(other);
    site.world.run_for(kTimeToBoot + 2min);
    EXPECT_FALSE(site.record(0).fenced());
    EXPECT_FALSE(site.grid[other].off);
    EXPECT_THAT(site.get(&Api::get_host, host_name(0)).power().methods(1).problem(), testing::HasSubstr("host-1"));
  }
}

TEST(Evidence, AHostThatAnswersItsPeersIsNotCutAsAPartitionEnds) {
  for (Duration later = 0s; later < 1s; later += 100ms) {
    Site site(fleet_of(9, 3));
    site.strike("cut_from_controllers", 0);
    // It has lost the storage too.
    site.world.hosts[0].beat_orders.interval_ms = 0;
    for (const size_t host : {1, 2}) site.strike("pause", host);
    site.world.run_for(4 * Site::kWait + later);
    ASSERT_EQ(site.hold_on(0), v1::HostPower::PARTITION);
    site.grid.turn_off(site.world.hosts[1]);
    expect_held(site, 0, v1::HostPower::SEEN_ALIVE);
  }
}

TEST(Evidence, AnOutletThatReadsOffUnderARunningHostFailsItsCheckWhateverItsBmcSays) {
  Site site(fleet_of(4));
  site.grid[site.world.hosts[0]] = {.bmc = Mood::kSilent, .miswired = true, .errors_vary = true};
  site.grid.give_devices();
  site.world.run_for(4min);
  site.strike("pause");
  expect_held(site, 0, v1::HostPower::POWER_UNKNOWN);
}

TEST(Evidence, AHostThatLosesPowerKeepsItsOutletThoughItsBmcHasLongFailed) {
  Site site(fleet_of(4));
  Host& host = site.world.hosts[0];
  site.grid[host] = {.bmc = Mood::kSilent, .time_out = 100ms};
  site.grid.give_devices();
  site.world.run_for(4min);
  site.grid.turn_off(host);
  site.grid.give_devices();
  EXPECT_TRUE(site.moves_within(0, 2 * Site::kWait));
}

TEST(Evidence, AnOutletIsUsedAgainOnceTheNextRunHasHadItChecked) {
  Site site(fleet_of(4));
  site.grid[site.world.hosts[0]].bmc = Mood::kSilent;
  site.strike("kill")();
  site.world.run_for(10s);
  site.strike("pause");
  EXPECT_TRUE(site.moves_within(0, 2 * Site::kWait));
}

TEST(Evidence, AfterADayOfSilenceOnlyADeviceThatNamesItsMachineIsSentACut) {
  if (BATON_SANITIZED) GTEST_SKIP() << "a simulated day would take minutes";
  Scenario scenario = fleet_of(3);
  scenario.fleet.controllers = 1;
  scenario.vms.resize(1);
  Site site(scenario, "max_cuts: 0");
  site.grid[site.world.hosts[0]].bmc = Mood::kSilent;
  site.strike("crash");
  site.world.run_for(24h + 1min);
  ASSERT_TRUE(site.change(&Api::set_fencing, "policy { max_cuts: 1 }").ok());
  expect_held(site, 0, v1::HostPower::NO_USABLE_DEVICE);
  site.grid[site.world.hosts[0]].bmc = Mood::kSound;
  EXPECT_TRUE(site.moves_within(0, 2 * Site::kWait));
}

TEST(Evidence, AReadingThatWaitedForASilentBmcIsRenewedBeforeTheFence) {
  for (const bool power_returns : {false, true}) {
    Site site(fleet_of(4));
    Host& host = site.world.hosts[0];
    site.grid[host] = {.bmc = Mood::kSilent, .time_out = 20s};
    site.grid.turn_off(host);
    site.world.run_for(Site::kWait);
    if (power_returns) site.grid.begin_to_boot(host);
    EXPECT_EQ(site.moves_within(0, 20s), !power_returns);
  }
}

TEST(Evidence, NeitherTheDevicesNorTheLimitOfABackupCutAHost) {
  Site site(fleet_of(4));
  StoreMistakes mistakes{site.world};
  mistakes.take_backup();
  ASSERT_TRUE(site.change(&Api::set_fencing, "policy { max_cuts: 0 }").ok());
  ASSERT_TRUE(site.change(&Api::set_power_devices, "hosts { name: 'host-0' }").ok());
  site.world.run_for(10s);
  mistakes.roll_back();
  site.world.run_for(1min);
  EXPECT_EQ(site.get(&Api::get_fencing, "").hosts_failing_check(), 4);

  const auto thaw = site.strike("pause");
  expect_held(site, 0, v1::HostPower::NO_USABLE_DEVICE);
  thaw();
  site.world.run_for(10s);
  site.grid.give_devices();
  ASSERT_TRUE(site.change(&Api::set_fencing, "policy { period_ms: 60000 }").ok());
  site.strike("pause");
  expect_held(site, 0, v1::HostPower::CUT_LIMIT);
  ASSERT_TRUE(site.change(&Api::set_fencing, "policy { max_cuts: 1 }").ok());
  EXPECT_TRUE(site.moves_within(0, Site::kWait));
}

TEST(Evidence, ACordonThatWasConfirmedBeforeTheIntentStopsACutThoughThePlannerLags) {
  bool was_too_late = false;
  for (Duration at = Site::kWait + 1s; !was_too_late && !HasFailure(); at += 100ms) {
    SCOPED_TRACE(to_string(at));
    ASSERT_LT(at, 2 * Site::kWait);
    Site site(fleet_of(4));
    Controller& other = site.world.controllers[&site.planner() == &site.world.controllers[0] ? 1 : 0];
    auto request = parse<v1::CordonHostsRequest>("selector { hosts: 'host-0' } reason: 'repair' idempotency_key: 'k'");
    request.set_etag(site.get(&Api::get_cluster, "").etag());
    site.planner().run()->store().set_lag(400ms);
    site.strike("pause");
    site.world.run_for(at);
    ASSERT_TRUE(await<v1::Cordon>(site.world, [&](auto reply) {
                  other.run()->core().api().cordon_hosts(control::Caller{"operator"}, request, reply);
                }).ok());
    was_too_late = site.record(0).cut_run() != 0;
    site.world.run_for(5s);
    EXPECT_EQ(site.record(0).cut_run() != 0, was_too_late);
  }
}

TEST(Evidence, NoHostIsCutBesideAControllerThatWouldLetItInMeanwhile) {
  Site site(fleet_of(4));
  site.strike("pause");
  await_absence(site, 0);
  const auto old_controller = site.world.store.connect(site.world.controllers[0].executor());
  auto member = parse<cluster::MemberRecord>("started: 1 instance: 1");
  member.set_address(site.world.controllers[0].node().name);
  const std::string record = member.SerializeAsString();
  for (const Time end = site.world.now() + 3 * Site::kWait; site.world.now() < end; site.world.run_for(300ms))
    old_controller->commit({.puts = {{control::keys::kMember + "old", record}}}, [](const auto&) {});
  EXPECT_EQ(site.hold_on(0), v1::HostPower::CONTROL_PLANE_OUTAGE);
  EXPECT_THAT(site.grid.cuts_sent, IsEmpty());
  EXPECT_TRUE(site.moves_within(0, Site::kWait));
}

TEST(Evidence, ABeatThatAHostLeftOnAnotherStorageDoesNotKeepItOnAndItsVmRestartsOnItsOwn) {
  Scenario scenario = fleet_of(4);
  scenario.fleet.controllers = 1;
  scenario.fleet.hosts.resize(9, {.link = Rate::of(100_MiB, 1s), .has_second_storage = true});
  Site site(scenario);
  const host::BeatFile left{.run = 1, .interval_ms = 1000, .stamp = 1};
  site.world.second_files[host::BeatFile::path_of(host_name(0))] = left.text();
  site.strike("pause");
  EXPECT_TRUE(site.moves_within(0, 3 * Site::kWait));
  EXPECT_FALSE(site.world.second_files.contains("vms/vm-0/1"));
}

TEST(Evidence, WitnessesWithoutTheStorageDoNotKeepAHungHostOn) {
  for (const bool mounts_hang : {false, true}) {
    Scenario scenario = fleet_of(9);
    scenario.fleet.controllers = 1;
    Site site(scenario);
    for (const size_t host : {4, 5, 6, 7, 8}) {
      if (mounts_hang) site.strike("hang_mount", host);
      if (!mounts_hang) site.world.hosts[host].storage().weather.unknown = 1;
    }
    site.strike("pause");
    EXPECT_TRUE(site.world.run_until([&] { return site.record(0).fenced(); }, 2 * Site::kWait)) << mounts_hang;
  }
}

}  // namespace
}  // namespace baton::simulator
