// When Baton cuts a host's power, and each reason for which it does not.
#include "tests/simulator/fencing/site.h"

namespace baton::simulator {
namespace {

using control::Api;
using testing::ElementsAre;
using testing::IsEmpty;
using Mood = PowerGrid::Mood;

TEST(Fencing, AFrozenHostIsCutOnlyAfterTheWait) {
  Site site(fleet_of(4));
  site.strike("pause");
  site.world.run_for(Site::kWait);
  EXPECT_THAT(site.grid.cuts_sent, IsEmpty());
  EXPECT_TRUE(site.moves_within(0, 5s));
  EXPECT_THAT(site.grid.cuts_sent, ElementsAre("host-0"));
}

TEST(Fencing, AHostThatHasGoneOffSinceItWasLastReadIsSentNoCut) {
  Site site(fleet_of(4), "wait_ms: 20000");
  site.strike("pause");
  site.world.run_for(18s);
  site.grid.turn_off(site.world.hosts[0]);
  EXPECT_TRUE(site.moves_within(0, 10s));
  EXPECT_THAT(site.grid.cuts_sent, IsEmpty());
}

TEST(Fencing, ARackThatIsReadAsOffIsFencedWhateverTheLimit) {
  Site site(fleet_of(12, 3), "max_cuts: 0");
  for (const size_t host : {0, 3, 6, 9}) {
    site.grid[site.world.hosts[host]].bmc = Mood::kSilent;
    site.grid.turn_off(site.world.hosts[host]);
  }
  site.world.run_for(Site::kWait + 10s);
  for (const size_t host : {0, 3, 6, 9}) EXPECT_TRUE(site.has_moved(host));
  EXPECT_THAT(site.grid.cuts_sent, IsEmpty());
}

TEST(Fencing, HostsThatKeepReturningFromMaintenanceDoNotHideDeadOnes) {
  Scenario scenario = fleet_of(30, 3);
  scenario.fleet.controllers = 1;
  scenario.vms.clear();
  Site site(scenario);
  ASSERT_TRUE(site.change(&Api::cordon_hosts, "selector { racks: 'rack-1' } reason: 'kernel'").ok());
  for (size_t host = 0; host < 30; host += 3) site.grid.turn_off(site.world.hosts[host]);
  for (size_t turn = 0; turn < 250; ++turn, site.world.run_for(100ms))
    site.world.after(500ms, site.strike("crash", 1 + 3 * (turn % 10)));
  EXPECT_TRUE(site.record(0).fenced());
}

TEST(Fencing, ATrickleOfHostsThatAttachAgainHidesDeadOnesOnlyForAWhile) {
  Scenario scenario = fleet_of(30, 3);
  scenario.fleet.controllers = 1;
  scenario.vms.clear();
  Site site(scenario);
  for (size_t host = 0; host < 30; host += 3) site.grid.turn_off(site.world.hosts[host]);
  for (size_t turn = 0; turn < 400; ++turn, site.world.run_for(100ms))
    site.world.after(500ms, site.strike("kill", 1 + 3 * (turn % 10)));
  EXPECT_TRUE(site.record(0).fenced());
}

TEST(Fencing, TheNextDeviceIsTriedAndTheHostIsKeptOutWhileTheFirstMayStillAct) {
  Site site(fleet_of(4));
  site.grid[site.world.hosts[0]].bmc = Mood::kDeaf;
  const auto thaw = site.strike("pause");
  ASSERT_TRUE(site.moves_within(0, Site::kWait + 10s));
  EXPECT_EQ(site.get(&Api::get_fencing, "").recent_cuts(), 1);
  thaw();
  site.grid.turn_on(site.world.hosts[0]);
  site.world.run_for(110s);
  EXPECT_TRUE(site.record(0).fenced());
  EXPECT_TRUE(site.world.run_until([&] { return !site.record(0).fenced(); }, 20s));
}

TEST(Fencing, TheHoldOnAHostThatNoCutTurnsOffIsNeverWithdrawn) {
  Site site(fleet_of(4));
  site.grid[site.world.hosts[0]] = {.bmc = Mood::kDeaf, .outlet = Mood::kDeaf};
  site.strike("pause");
  site.world.run_for(2 * Site::kWait);
  for (int seconds = 0; seconds < 90; ++seconds, site.world.run_for(1s))
    ASSERT_EQ(site.hold_on(0), v1::HostPower::POWER_UNKNOWN) << seconds;
}

TEST(Brakes, AHostWhoseGuestsRunIsLeftOn) {
  for (const char* fault : {"kill", "pause_agent", "cut_off"}) {
    Site site(fleet_of(4));
    site.strike(fault);
    expect_held(site, 0, v1::HostPower::SEEN_ALIVE);
  }
}

TEST(Brakes, AnOutletThatReadsOffIsNotBelievedAgainstTheBmcOrTheBeat) {
  Site site(fleet_of(6), "wait_ms: 1000 max_cuts: 0");
  site.grid[site.world.hosts[0]] = {.miswired = true};
  site.grid[site.world.hosts[1]] = {.bmc = Mood::kSilent, .miswired = true};
  site.strike("pause", 0);
  site.strike("kill", 1);
  expect_held(site, 0, v1::HostPower::CUT_LIMIT);
  expect_held(site, 1, v1::HostPower::SEEN_ALIVE);
}

TEST(Brakes, SilentDevicesAreSentNoCutAndProveNothing) {
  Site site(fleet_of(4));
  site.grid[site.world.hosts[0]] = {.bmc = Mood::kSilent, .outlet = Mood::kSilent};
  site.grid.turn_off(site.world.hosts[0]);
  expect_held(site, 0, v1::HostPower::POWER_UNKNOWN);
  site.grid[site.world.hosts[0]].outlet = Mood::kSound;
  EXPECT_TRUE(site.moves_within(0, 20s));
}

TEST(Brakes, NoHostIsCutWhileTheStorageCannotShowItsBeat) {
  Site site(fleet_of(4));
  for (Host& host : site.world.hosts) host.storage().weather.unknown = 1;
  site.strike("pause");
  expect_held(site, 0, v1::HostPower::NO_SECOND_OPINION);
}

TEST(Brakes, APartitionStopsAllCutsAndItsLastHostGetsTheWholeWaitAgain) {
  Site site(fleet_of(9, 3));
  site.strike("pause", 0);
  const std::array thaws{site.strike("pause", 1), site.strike("pause", 2)};
  for (const size_t host : {0, 1, 2}) expect_held(site, host, v1::HostPower::PARTITION);
  for (const auto& thaw : thaws) thaw();
  site.world.run_for(Site::kWait);
  EXPECT_THAT(site.grid.cuts_sent, IsEmpty());
  EXPECT_TRUE(site.moves_within(0, 10s));
}

TEST(Brakes, TheWaitBeginsAgainAfterAnOutageOfTheControlPlane) {
  for (const char* outage : {"store_outage", "control_plane_power_loss", "pause_controller"}) {
    Scenario scenario = fleet_of(4);
    scenario.fleet.controllers = 1;
    Site site(scenario);
    site.strike("pause");
    site.world.run_for(10s);
    const auto mend = site.strike(outage);
    site.world.run_for(30s);
    mend();
    site.world.run_for(Site::kWait - 1s);
    EXPECT_THAT(site.grid.cuts_sent, IsEmpty()) << outage;
    EXPECT_TRUE(site.moves_within(0, 20s)) << outage;
  }
}

TEST(Brakes, ACordonedHostIsNotCut) {
  Site site(fleet_of(4));
  ASSERT_TRUE(site.change(&Api::cordon_hosts, "selector { hosts: 'host-0' } reason: 'firmware'").ok());
  site.strike("pause");
  expect_held(site, 0, v1::HostPower::MAINTENANCE);
  ASSERT_TRUE(site.change(&Api::uncordon_hosts, "selector { hosts: 'host-0' }").ok());
  EXPECT_TRUE(site.moves_within(0, 5s));
}

TEST(Brakes, AHostIsNotCutUnlessAllItsVmsHaveRoom) {
  Scenario scenario = fleet_of(3, 1, /*slots=*/2);
  scenario.add_vm(host_name(0), 1_MiB);
  scenario.add_vm(host_name(1), 1_MiB);
  Site site(scenario);
  site.strike("pause");
  expect_held(site, 0, v1::HostPower::VMS_COULD_NOT_RESUME);
}

TEST(Brakes, TwoHostsDoNotCountOnTheSameRoom) {
  Scenario scenario = fleet_of(7, 1, /*slots=*/1);
  scenario.vms.pop_back();
  Site site(scenario);
  site.strike("pause", 0);
  site.strike("pause", 1);
  site.world.run_for(4 * Site::kWait);
  EXPECT_EQ(site.grid.cuts_sent.size(), 1);
}

TEST(Brakes, TheLimitOnCutsOutlastsThePlanner) {
  Site site(fleet_of(7), "max_cuts: 1 period_ms: 120000");
  site.strike("pause", 0);
  ASSERT_TRUE(site.moves_within(0, 2 * Site::kWait));
  site.strike("crash_controller");
  site.strike("pause", 1);
  expect_held(site, 1, v1::HostPower::CUT_LIMIT);
  EXPECT_TRUE(site.moves_within(1, 70s));
}

}  // namespace
}  // namespace baton::simulator
