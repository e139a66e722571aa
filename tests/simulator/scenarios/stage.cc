// Boots a scenario, and says what became of its migrations.
#include "tests/simulator/scenarios/stage.h"

#include <gtest/gtest.h>

namespace baton::simulator {
namespace {

constexpr Duration kTimeToBoot = 10s;

}  // namespace

Stage::Stage(Scenario to_play, uint64_t seed) : scenario(std::move(to_play)), world(scenario.fleet, seed) {
  world.run_for(kTimeToBoot);
  people.keep_vms();
  world.run_for(kTimeToBoot);
}

void Stage::run_until_migrations_finish(Duration limit) {
  const auto finished = [](const auto& entry) { return is_finished(entry.second); };
  world.run_until([&] { return std::ranges::all_of(world.records.migrations, finished); }, limit);
}

void Stage::expect_completed(size_t count) const {
  EXPECT_EQ(world.log.violation(), std::nullopt);
  EXPECT_EQ(world.records.migrations.size(), count);
  for (const auto& [name, migration] : world.records.migrations) {
    EXPECT_EQ(migration.state(), v1::Migration::COMPLETED) << name << ": " << migration.failure().detail();
  }
}

}  // namespace baton::simulator
