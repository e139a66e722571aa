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
