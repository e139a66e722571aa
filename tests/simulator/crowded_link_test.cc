// Migrations with different deadlines that share their source's link.
#include <gtest/gtest.h>

#include "tests/simulator/copy_checker.h"
#include "tests/simulator/migration_checker.h"
#include "tests/simulator/operator.h"

namespace baton::simulator {
namespace {

constexpr int kVms = 8;
constexpr Duration kTimeToBoot = 10s;
constexpr Duration kLongDeadline = 120s;
// Enough for three of the VMs.
constexpr Duration kShortDeadline = 12s;

TEST(CrowdedLink, AShortDeadlineDoesNotWaitBehindOlderMigrationsThatHaveTimeToSpare) {
  Scenario scenario{.fleet = {.racks = 2, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate::of(1_MiB, 1s)});
  for (int i = 0; i < kVms; ++i) {
    scenario.vms.push_back({.name = VmName{fmt::format("vm-{}", i)}, .first_host = "host-0"});
    scenario.vms.back().spec.set_memory_bytes((4_MiB).count());
  }
  World world(scenario.fleet, 1);
  CopyChecker copies(world);
  MigrationChecker checker(world);
  Operator people(world, scenario);
  world.run_for(kTimeToBoot);
  people.keep_vms();
  world.run_for(kTimeToBoot);

  scenario.settings.set_deadline_ms(to_ms(kLongDeadline));
  for (int i = 1; i < kVms; ++i) people.migrate(scenario.vms[i].name);
  world.run_for(1s);
  scenario.settings.set_deadline_ms(to_ms(kShortDeadline));
  people.migrate(scenario.vms[0].name);
  world.run_for(kLongDeadline);

  EXPECT_EQ(world.log.violation(), std::nullopt);
  EXPECT_EQ(world.records.migrations.size(), kVms);
  for (const auto& [name, migration] : world.records.migrations) {
    EXPECT_EQ(migration.state(), v1::Migration::COMPLETED) << migration.failure().detail();
  }
}

}  // namespace
}  // namespace baton::simulator
