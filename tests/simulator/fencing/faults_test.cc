// Power fencing while planners die, devices fail and cuts come late. The grid and the checkers judge every run.
#include "tests/simulator/fencing/site.h"

namespace baton::simulator {
namespace {

using Mood = PowerGrid::Mood;

const char* step_reached(Site& site) {
  if (site.has_moved(0)) return "restarted";
  if (site.record(0).fenced()) return "fenced";
  if (site.grid[site.world.hosts[0]].off) return "off";
  if (!site.grid.cuts_sent.empty()) return "cut sent";
  return site.record(0).cut_run() != 0 ? "intent stored" : "waiting";
}

TEST(Fencing, APlannerMayDieOrStallAtEachStep) {
  for (const char* fault : {"crash_controller", "pause_controller"}) {
    std::set<std::string> steps;
    for (Duration at = Site::kWait + 1s; !steps.contains("restarted") && !HasFailure(); at += 25ms) {
      Scenario scenario = fleet_of(3);
      scenario.fleet.store_latency = 10ms;
      Site site(scenario);
      site.strike("pause");
      site.world.run_for(at);
      SCOPED_TRACE(fmt::format("{} after {}, at the step '{}'", fault, to_string(at), step_reached(site)));
      steps.insert(step_reached(site));
      site.world.after(5s, site.strike(fault));
      ASSERT_TRUE(site.moves_within(0, 3 * Site::kWait));
      site.world.run_for(6s);
    }
    EXPECT_EQ(steps.size(), 6) << testing::PrintToString(steps);
  }
}

void strike_at_random(Site& site) {
  World& world = site.world;
  const size_t number = world.random.below(world.hosts.size());
  Host& host = world.hosts[number];
  const auto mood = [&] {
    return world.random.one_of({Mood::kSound, Mood::kSilent, Mood::kLate, Mood::kLate, Mood::kDeaf});
  };
  site.grid[host].bmc = mood();
  site.grid[host].outlet = mood();
  site.people.migrate(vm_name(world.random.below(world.hosts.size())));
  world.run_for(world.random.spread(1ms, 100ms));
  if (world.random.chance(0.15)) return site.grid.turn_off(host);
  const char* fault = world.random.one_of({"pause", "pause", "pause", "crash", "kill", "cut_off", "crash_controller",
                                           "pause_controller", "cut_controller_from_store", "store_weather"});
  world.after(world.random.up_to(30s), site.strike(fault, number));
}

TEST(Fencing, NoVmRunsTwiceAndAllRunAgainThroughLateCutsSilentDevicesAndFailingPlanners) {
  Coverage coverage;
  for (uint64_t seed = 1; seed <= (BATON_SANITIZED ? 3 : 40) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site site(fleet_of(7, 3), "wait_ms: 5000 max_cuts: 100", seed);
    World& world = site.world;
    for (int faults = 0; faults < 15; ++faults) {
      strike_at_random(site);
      world.run_for(world.random.up_to(40s));
      for (Host& host : world.hosts) {
        if (world.random.chance(0.5)) site.grid.turn_on(host);
      }
    }
    // Until the last cut has arrived.
    for (int turns = 0; turns < 20; ++turns, world.run_for(10s)) {
      for (Host& host : world.hosts) site.grid.turn_on(host);
    }
    for (const Scenario::Vm& vm : site.scenario.vms)
      EXPECT_TRUE(site.checkers.copies.running_on(vm.name)) << vm.name.value;
    coverage.insert(world.log.coverage().begin(), world.log.coverage().end());
  }
  if (BATON_SANITIZED) return;
  for (const char* branch :
       {"silent device", "late cut", "late cut of a host with an agent", "fenced after a cut", "found off"})
    EXPECT_TRUE(coverage.contains(std::string("power/") + branch)) << branch;
}

}  // namespace
}  // namespace baton::simulator
