// Long migrations between healthy hosts, while the controllers and the store barely get to run.
#include <gtest/gtest.h>

#include "tests/simulator/copy_checker.h"
#include "tests/simulator/migration_checker.h"
#include "tests/simulator/operator.h"

namespace baton::simulator {
namespace {

constexpr int kPairs = 3;
constexpr Duration kTimeToBoot = 10s;
// Each VM takes longer than this to copy.
constexpr Duration kStarvedFor = 30s;
constexpr Duration kDeadline = 120s;

std::string host_name(int number) {
  return fmt::format("host-{}", number);
}

Scenario long_migrations(uint32_t controllers) {
  Scenario scenario{.fleet = {.racks = 2 * kPairs, .controllers = controllers}};
  scenario.fleet.hosts.resize(2 * kPairs, {.link = Rate::of(1_MiB, 1s)});
  scenario.settings.set_deadline_ms(to_ms(kDeadline));
  for (int i = 0; i < kPairs; ++i) {
    scenario.vms.push_back({.name = VmName{fmt::format("vm-{}", i)}, .first_host = host_name(i)});
    scenario.vms.back().spec.set_memory_bytes((35_MiB).count());
  }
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
    for (Host& host : world.hosts)
      stopped ? world.network.cut(host.node(), node) : world.network.heal(host.node(), node);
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
  const Scenario scenario = long_migrations(1 + seed % 3);
  World world(scenario.fleet, seed);
  CopyChecker copies(world);
  MigrationChecker checker(world);
  Operator people(world, scenario);
  world.run_for(kTimeToBoot);
  people.keep_vms();
  world.run_for(kTimeToBoot);
  for (int i = 0; i < kPairs; ++i) people.migrate(scenario.vms[i].name, host_name(kPairs + i));
  world.run_for(1s);

  starve_control_plane(world);
  const auto& migrations = world.records.migrations;
  const auto finished = [](const auto& entry) { return is_finished(entry.second); };
  world.run_until([&] { return std::ranges::all_of(migrations, finished); }, kDeadline);
  EXPECT_EQ(world.log.violation(), std::nullopt) << "seed " << seed;
  EXPECT_EQ(migrations.size(), kPairs) << "seed " << seed;
  for (const auto& [name, migration] : migrations) {
    EXPECT_EQ(migration.state(), v1::Migration::COMPLETED) << "seed " << seed;
    EXPECT_EQ(migration.attempts(), 1) << "seed " << seed;
  }
  return world.log.coverage().contains("controller/host_unreachable");
}

TEST(StarvedControlPlane, CostsNoAttemptEvenWhenItCallsHealthyHostsUnreachable) {
  const uint64_t seeds = BATON_SANITIZED ? 12 : 60;
  int misjudged = 0;
  for (uint64_t seed = 1; seed <= seeds; ++seed) misjudged += expect_one_attempt_each(seed);
  RecordProperty("seeds_that_misjudged_a_host", misjudged);
  EXPECT_GT(misjudged, 0);
}

}  // namespace
}  // namespace baton::simulator
