// The moments after a host comes back, before its agent is welcomed.
#include <gtest/gtest.h>

#include "tests/simulator/stage.h"

namespace baton::simulator {
namespace {

Scenario one_vm_and_two_hosts() {
  Scenario scenario;
  scenario.fleet.hosts.resize(2, {.link = Rate::of(10_MiB, 1s)});
  scenario.add_vm(host_name(0), 4_KiB);
  return scenario;
}

// Its controller refuses it until the last run's connection has been silent for 2 s, and looks at that twice a second.
TEST(ReturningHost, IsLetInSoonAfterTheConnectionOfItsLastBootIsGivenUp) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage stage(one_vm_and_two_hosts(), seed);
    World& world = stage.world;
    world.run_for(world.random.up_to(500ms));
    const uint64_t run = world.records.hosts.at(host_name(0)).run();
    world.hosts[0].crash(/*power_lost=*/true);
    world.hosts[0].start_agent();
    EXPECT_TRUE(world.run_until([&] { return world.records.hosts.at(host_name(0)).run() == run + 1; }, 3s)) << seed;
  }
}

TEST(ReturningHost, IsWaitedForByAMigrationWithNowhereElseToGoWhenItsOldMachineIsFenced) {
  Stage stage(one_vm_and_two_hosts(), /*seed=*/1);
  World& world = stage.world;
  Host& replaced = world.hosts[1];
  replaced.crash(/*power_lost=*/true);
  replaced.replace_machine();
  replaced.start_agent();
  world.run_for(10s);
  stage.people.migrate(vm_name(0));
  // The planner looks for room four times a second. It must do so before the new machine asks again.
  world.run_for(1s);
  replaced.agent_executor().hold();
  stage.people.fence(replaced.name(), [] {});
  world.run_for(500ms);
  replaced.agent_executor().release();
  stage.run_until_migrations_finish(10s);
  stage.expect_completed(1);
}

}  // namespace
}  // namespace baton::simulator
