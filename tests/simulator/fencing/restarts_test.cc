// Which VMs start again, and where; and the events that tell of it.
#include "control/events/log.h"
#include "control/state/keys.h"
#include "tests/simulator/fencing/site.h"

namespace baton::simulator {
namespace {

using control::Api;
using Event = v1::FleetEvent;

// Host-0 and host-1 are to be lost, and the fleet has room for one of their VMs: the urgent one should get it.
Scenario short_of_room() {
  Scenario scenario = fleet_of(7, 1, /*slots=*/1);
  scenario.vms.pop_back();
  scenario.vms[1].policy.set_priority(5);
  return scenario;
}

TEST(Restarts, TheMostUrgentVmOfSeveralLostHostsGetsTheRoomEvenIfItsHostIsMissedLast) {
  Site site(short_of_room());
  site.grid.turn_off(site.world.hosts[0]);
  site.world.run_for(4s);
  site.grid.turn_off(site.world.hosts[1]);
  EXPECT_TRUE(site.moves_within(1, Site::kWait + 5s));
  EXPECT_TRUE(site.record(0).fenced());
  EXPECT_FALSE(site.has_moved(0));
}

TEST(Restarts, HostsAreFencedTogetherOrNotAtAll) {
  Site site(short_of_room(), "wait_ms: 3600000");
  std::string request = "selector { hosts: ['host-0', 'host-1'] }";
  for (const char* host : {"host-0", "host-1"})
    request += fmt::format("etags {{ key: '{}' value: '{}' }}", host, site.get(&Api::get_host, host).etag());
  site.grid.turn_off(site.world.hosts[0]);
  EXPECT_THAT(std::string(site.change(&Api::fence_hosts, request).message()), testing::HasSubstr("still heard"));
  EXPECT_FALSE(site.record(0).fenced());

  site.grid.turn_off(site.world.hosts[1]);
  EXPECT_FALSE(site.change(&Api::fence_hosts, "selector { hosts: ['host-0', 'host-1'] }").ok());
  EXPECT_TRUE(site.change(&Api::fence_hosts, request).ok());
  EXPECT_TRUE(site.moves_within(1, 5s));
}

TEST(Restarts, NewVmsAndRolloutsLeaveTheReserveFreeAndRestartsUseIt) {
  Site site(fleet_of(4, 1, /*slots=*/2), "reserve_percent: 50");
  const absl::Status refusal = site.change(&Api::create_vm, "name: 'more' spec { memory_bytes: 1048576 }");
  EXPECT_THAT(std::string(refusal.message()), testing::HasSubstr("kept free for restarts"));
  const absl::Status rollout =
      site.change(&Api::start_rollout, "name: 'kernel' all_hosts: true limits { max_hosts: 1 }");
  EXPECT_THAT(std::string(rollout.message()), testing::HasSubstr("50%"));
  site.grid.turn_off(site.world.hosts[0]);
  EXPECT_TRUE(site.moves_within(0, 2 * Site::kWait));
}

TEST(Restarts, AHostIsNotCutForRoomThatAHostWhichIsOffWillTake) {
  Site site(short_of_room());
  site.strike("pause", 0);
  site.world.run_for(8s);
  site.grid.turn_off(site.world.hosts[1]);
  EXPECT_TRUE(site.moves_within(1, 4 * Site::kWait));
  EXPECT_THAT(site.grid.cuts_sent, testing::IsEmpty());
}

// The planner places the urgent VM first, on the emptiest host. The other VM's group leaves it no host but that.
TEST(Restarts, AHostIsCutOnlyIfItsVmsFitInThePlannersOrder) {
  Scenario scenario = fleet_of(3, 1, /*slots=*/2);
  scenario.fleet.hosts[1].slots = 1;
  scenario.vms.clear();
  for (const size_t host : {0, 2}) scenario.add_vm(host_name(host), 1_MiB).policy.set_group("db");
  scenario.add_vm(host_name(0), 1_MiB).policy.set_priority(5);
  Site site(scenario);
  site.strike("pause", 0);
  site.world.run_for(4 * Site::kWait);
  EXPECT_THAT(site.grid.cuts_sent, testing::IsEmpty());
  EXPECT_EQ(site.hold_on(0), v1::HostPower::VMS_COULD_NOT_RESUME);
}

TEST(Restarts, AHostIsNotCutForRoomOnACordonedDestination) {
  Scenario scenario = short_of_room();
  scenario.vms[0].spec.set_memory_bytes((8192_MiB).count());
  Site site(scenario, "wait_ms: 5000");
  site.world.run_for(10s);
  ASSERT_TRUE(site.change(&Api::start_migration, "vm: 'vm-0' settings { deadline_ms: 150000 }").ok());
  // It is then too late for another attempt, so a cordon does not end this one.
  site.world.run_for(20s);
  ASSERT_TRUE(site.change(&Api::cordon_hosts, "selector { hosts: 'host-6' } reason: 'firmware'").ok());
  site.strike("pause", 0);
  site.world.run_for(4 * Site::kWait);
  EXPECT_THAT(site.grid.cuts_sent, testing::IsEmpty());
  EXPECT_EQ(site.hold_on(0), v1::HostPower::VMS_COULD_NOT_RESUME);
}

TEST(Restarts, AHostIsNotCutUntilTheOnlyRoomHasItsStorageBack) {
  Site site(short_of_room());
  const auto mend = site.strike("hang_mount", 6);
  site.strike("pause", 0);
  site.world.run_for(4 * Site::kWait);
  EXPECT_THAT(site.grid.cuts_sent, testing::IsEmpty());
  EXPECT_EQ(site.hold_on(0), v1::HostPower::VMS_COULD_NOT_RESUME);
  mend();
  EXPECT_TRUE(site.moves_within(0, Site::kWait));
}

// No host is fenced while these run.
struct Restarting : Site {
  explicit Restarting(Scenario to_play) : Site(std::move(to_play), "wait_ms: 3600000") {}

  v1::Vm vm(size_t number) { return get(&Api::get_vm, vm_name(number).value); }
  std::string request(size_t number, bool elsewhere) {
    checkers.survival.allow_to_end({.host = HostName{vm(number).host()}, .vm = vm_name(number)});
    return fmt::format("name: '{}' etag: '{}' elsewhere: {}", vm_name(number).value, vm(number).etag(), elsewhere);
  }
  void expect_left_running(size_t number, bool elsewhere, const std::string& why) {
    const uint64_t epoch = vm(number).epoch();
    const absl::Status status = change(&Api::restart_vm, request(number, elsewhere));
    EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(why));
    world.run_for(5s);
    EXPECT_EQ(vm(number).epoch(), epoch);
    EXPECT_EQ(checkers.copies.running_on(vm_name(number)), HostName{host_name(number)});
  }
};

TEST(RestartVm, ItIsRefusedIfTheOwnersMountHasJustHung) {
  Restarting site(fleet_of(4, 4));
  for (size_t host = 0; host < 4; ++host) {
    site.strike("hang_mount", host);
    site.expect_left_running(host, /*elsewhere=*/false, "shared storage");
  }
}

TEST(RestartVm, ItPassesOverDestinationsWhoseMountsHang) {
  Scenario scenario = fleet_of(7, 7);
  scenario.add_vm(host_name(6), 1_MiB);
  Restarting site(scenario);
  for (const size_t host : {0, 4, 5}) site.strike("hang_mount", host);
  for (const char* host : {"host-1", "host-2"})
    ASSERT_TRUE(site.change(&Api::cordon_hosts, fmt::format("selector {{ hosts: '{}' }} reason: 'r'", host)).ok());
  const absl::Status status = site.change(&Api::restart_vm, site.request(3, /*elsewhere=*/true));
  ASSERT_TRUE(status.ok()) << status;
  EXPECT_TRUE(site.moves_within(3, 3s));
  EXPECT_EQ(site.vm(3).host(), "host-6");
}

TEST(RestartVm, ItIsRefusedIfTheOnlyDestinationsMountHangs) {
  Restarting site(short_of_room());
  site.strike("hang_mount", 6);
  site.expect_left_running(0, /*elsewhere=*/true, "host-6");
}

TEST(RestartVm, ElsewhereIsRefusedFromTheMomentThatTheVotersAreLost) {
  Restarting site(fleet_of(4));
  site.world.run_for(20s);
  for (const size_t voter : {0, 1}) site.strike("pause_agent", voter);
  site.expect_left_running(3, /*elsewhere=*/true, "too few voters");
  EXPECT_TRUE(site.change(&Api::restart_vm, site.request(3, /*elsewhere=*/false)).ok());
}

TEST(RestartVm, AVmThatCrashesOnACordonedHostStaysThereWhileTheVotersAreAway) {
  Restarting site(fleet_of(4));
  site.world.run_for(20s);
  ASSERT_TRUE(site.change(&Api::cordon_hosts, "selector { hosts: 'host-3' } reason: 'r'").ok());
  for (const size_t voter : {0, 1}) site.strike("pause_agent", voter);
  site.world.run_for(10s);
  const uint64_t epoch = site.vm(3).epoch();
  site.strike("kill_vm", 3);
  site.world.run_for(5s);
  EXPECT_GT(site.vm(3).epoch(), epoch);
  EXPECT_EQ(site.checkers.copies.running_on(vm_name(3)), HostName{"host-3"});
}

TEST(RestartVm, OfTwoCallsToTwoControllersForOneSlotOneIsRefused) {
  Restarting site(short_of_room());
  ASSERT_TRUE(site.change(&Api::cordon_hosts, "selector { hosts: ['host-0', 'host-1'] } reason: 'r'").ok());
  const std::array before{site.vm(0), site.vm(1)};
  const std::array requests{site.request(0, /*elsewhere=*/true), site.request(1, /*elsewhere=*/true)};
  std::map<size_t, bool> accepted;
  for (const size_t each : {0, 1}) {
    site.world.controllers[each].run()->core().api().restart_vm(
        control::Caller{"operator:site"}, parse<v1::RestartVmRequest>(requests[each]),
        [&accepted, each](const auto& answer) { accepted[each] = answer.ok(); });
  }
  site.world.run_for(10s);
  ASSERT_NE(accepted.at(0), accepted.at(1));
  for (const size_t each : {0, 1}) {
    EXPECT_EQ(site.has_moved(each), accepted[each]);
    EXPECT_EQ(site.vm(each).epoch() != before[each].epoch(), accepted[each]);
    EXPECT_FALSE(site.get(&Api::get_host, host_name(each)).avoided());
  }
}

TEST(RestartVm, TheHostThatAVmLeavesIsNotHeldToHaveFailed) {
  Restarting site(fleet_of(3));
  for (int turn = 0; turn < 4; ++turn) {
    const std::string host = site.vm(0).host();
    ASSERT_TRUE(site.change(&Api::restart_vm, site.request(0, /*elsewhere=*/true)).ok());
    site.world.run_for(2s);
    EXPECT_NE(site.vm(0).host(), host);
  }
}

absl::StatusOr<v1::ListEventsResponse> list(World& world, Controller& controller, const std::string& request) {
  return await<v1::ListEventsResponse>(world, [&](auto reply) {
    controller.run()->core().api().list_events(parse<v1::ListEventsRequest>(request), reply);
  });
}

TEST(Events, ACursorNeitherSkipsNorRepeatsAcrossControllersWhoseMirrorsLag) {
  Scenario scenario = fleet_of(9, 3);
  scenario.fleet.controllers = 3;
  Site site(scenario);
  World& world = site.world;
  world.faults.begin(FaultHistory::kControlPlane);
  world.store.weather = {.latency = 1ms, .lost_replies = 0.02, .late_requests = 0.02, .lagging = 0.3};
  std::vector<std::string> seen;
  std::string cursor;
  const auto read_on = [&](int size) {
    const auto page =
        list(world, world.random.pick(world.controllers), fmt::format("page {{ size: {} token: '{}' }}", size, cursor));
    if (!page.ok()) return;
    for (const Event& event : page->events()) seen.push_back(event.cursor());
    cursor = page->next_page_token().empty() ? page->cursor() : page->next_page_token();
  };
  for (int turn = 0; turn < 1000; ++turn, world.run_for(world.random.spread(1ms, 200ms))) {
    if (turn % 10 == 0) world.after(world.random.up_to(4s), site.strike("crash", world.random.below(9)));
    read_on(5);
  }
  world.store.weather = {.latency = 1ms};
  world.run_for(60s);
  read_on(1000);

  std::vector<std::string> all;
  const auto whole = list(world, world.controllers[0], "page { size: 1000 }");
  for (const Event& event : whole->events()) all.push_back(event.cursor());
  EXPECT_GT(all.size(), 100);
  EXPECT_EQ(seen, all);
}

TEST(Events, TheyAreErasedAfterAWeekAndACursorFromBeforeSaysSo) {
  World world(fleet_of(3).fleet, /*seed=*/1);
  world.run_for(10s);
  const std::string first = list(world, world.controllers[0], "")->events(0).cursor();
  const std::string last = list(world, world.controllers[0], "")->cursor();
  // Controllers that start go on from the clock's reading in the store.
  const auto let_pass = [&](Duration time) {
    for (Controller& controller : world.controllers) controller.stop(/*power_lost=*/false);
    world.run_for(1s);
    cluster::ClockReading reading;
    reading.ParseFromString(world.store.entries().at(control::keys::kClock).value);
    reading.set_cluster_ms(reading.cluster_ms() + to_ms(time));
    const auto writer = world.store.connect(world.controllers[0].executor());
    writer->commit({.puts = {{control::keys::kClock, reading.SerializeAsString()}}}, [](const auto&) {});
    world.run_for(1s);
    for (Controller& controller : world.controllers) controller.start();
    world.run_for(30s);
  };
  let_pass(control::EventLog::kKeptFor - 1h);
  EXPECT_EQ(list(world, world.controllers[0], "")->events_size(), 3);
  let_pass(1h);
  EXPECT_EQ(list(world, world.controllers[0], "")->events_size(), 0);
  EXPECT_TRUE(absl::IsOutOfRange(list(world, world.controllers[0], "page { token: '" + first + "' }").status()));
  EXPECT_TRUE(list(world, world.controllers[0], "page { token: '" + last + "' }").ok());
}

}  // namespace
}  // namespace baton::simulator
