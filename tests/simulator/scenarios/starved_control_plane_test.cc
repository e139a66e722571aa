// Long migrations between healthy hosts, while the controllers and the store barely get to run.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

constexpr int kPairs = 3;
// Each VM takes longer than this to copy.
constexpr Duration kStarvedFor = 30s;
constexpr Duration kDeadline = 120s;

Scenario long_migrations(uint32_t controllers) {
  Scenario scenario{.fleet = {.racks = 2 * kPairs, .controllers = controllers}};
  scenario.fleet.hosts.resize(2 * kPairs, {.link = Rate::of(1_MiB, 1s)});
  scenario.settings.set_deadline_ms(to_ms(kDeadline));
  for (int i = 0; i < kPairs; ++i) scenario.add_vm(host_name(i), 35_MiB);
  return scenario;
}

// Something is stopped for a while, runs for a while, and so on until `end`.
void stutter(World& world, Time end, std::function<void(bool stopped)> set) {
  if (world.now() >= end) return;
  set(true);
  world.after(world.random.spread(300ms, 8s), [&world, end, set] {
    set(false);
    world.after(world.random.spread(20ms, 8s), [&world, end, set] { stutter(world, end, set); });
  });
}

// A controller that is short of cores may stop as a whole, or keep up with the store and fall behind with its hosts.
void starve(World& world, Controller& controller, Time end) {
  if (world.random.chance(0.5)) {
    return stutter(world, end, [&controller](bool stopped) {
      stopped ? controller.executor().hold() : controller.executor().release();
    });
  }
  stutter(world, end, [&world, &node = controller.node()](bool stopped) {
    for (Host& host : world.hosts) {
      stopped ? world.network.cut(host.node(), node) : world.network.heal(host.node(), node);
    }
  });
}

void starve_control_plane(World& world) {
  const Time end = world.now() + kStarvedFor;
  const size_t fault = world.faults.begin(FaultHistory::kControlPlane);
  for (Controller& controller : world.controllers) starve(world, controller, end);
  stutter(world, end, [&world, usual = world.store.weather.latency](bool slow) {
    world.store.weather.latency = slow ? world.random.spread(50ms, 2s) : usual;
  });
  world.after(kStarvedFor + 8s, [&world, fault] { world.faults.end(fault, world.now()); });
}

// Returns whether any host was called unreachable.
bool expect_one_attempt_each(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  Stage stage(long_migrations(1 + seed % 3), seed);
  for (int i = 0; i < kPairs; ++i) stage.people.migrate(vm_name(i), host_name(kPairs + i));
  stage.world.run_for(1s);

  starve_control_plane(stage.world);
  stage.run_until_migrations_finish(kDeadline);
  stage.expect_completed(kPairs);
  for (const auto& [name, migration] : stage.world.records.migrations) EXPECT_EQ(migration.attempts(), 1) << name;
  return stage.world.log.coverage().contains("controller/host_unreachable");
}

TEST(StarvedControlPlane, CostsNoAttemptEvenWhenItCallsHealthyHostsUnreachable) {
  const uint64_t seeds = BATON_SANITIZED ? 12 : 60;
  int misjudged = 0;
  for (uint64_t seed = 1; seed <= seeds; ++seed) misjudged += expect_one_attempt_each(seed);
  RecordProperty("seeds_that_misjudged_a_host", misjudged);
  EXPECT_GT(misjudged, 0);
}

TEST(ControlPlaneOutage, CountsTowardTheDeadlineOfAMigrationThatItsSourceHadNotHeardOf) {
  Scenario scenario{.fleet = {.racks = 2, .controllers = 2}};
  scenario.fleet.hosts.resize(2, {.link = Rate::of(1_MiB, 1s)});
  scenario.settings.set_deadline_ms(10'000);
  scenario.add_vm(host_name(0), 1_MiB);
  Stage stage(scenario, /*seed=*/1);
  World& world = stage.world;
  world.run_for(3s);

  const size_t fault = world.faults.begin(FaultHistory::kControlPlane);
  Node& source = world.hosts.front().node();
  stage.people.migrate(vm_name(0), host_name(1));
  const cluster::VmRecord& vm = world.records.vms.at(vm_name(0).value);
  for (const Time limit = world.now() + 1s; !vm.has_attempt() && world.now() < limit;) world.run_for(10us);
  ASSERT_TRUE(vm.has_attempt());
  for (Controller& controller : world.controllers) world.network.cut(source, controller.node());
  for (Controller& controller : world.controllers) controller.stop(/*power_lost=*/true);
  world.run_for(15s);
  ASSERT_FALSE(world.hosts.front().holds_any_attempt());
  ASSERT_FALSE(world.log.coverage().contains("host/attempt_failed"));
  for (Controller& controller : world.controllers) {
    world.network.heal(source, controller.node());
    controller.start();
  }
  world.faults.end(fault, world.now());

  stage.run_until_migrations_finish(60s);
  const v1::Migration& migration = world.records.migrations.begin()->second;
  EXPECT_EQ(migration.state(), v1::Migration::FAILED);
  EXPECT_EQ(migration.failure().reason(), v1::REASON_DEADLINE);
  EXPECT_EQ(vm.owner(), host_name(0));
}

}  // namespace
}  // namespace baton::simulator
