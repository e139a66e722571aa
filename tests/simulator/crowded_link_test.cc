// Migrations with different deadlines that share their source's link.
#include <gtest/gtest.h>

#include "tests/simulator/stage.h"

namespace baton::simulator {
namespace {

constexpr int kVms = 8;
constexpr Duration kLongDeadline = 120s;
// Enough for three of the VMs.
constexpr Duration kShortDeadline = 12s;

Scenario crowded_link() {
  Scenario scenario{.fleet = {.racks = 2, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate::of(1_MiB, 1s)});
  for (int i = 0; i < kVms; ++i) scenario.add_vm(host_name(0), 4_MiB);
  return scenario;
}

TEST(CrowdedLink, AShortDeadlineDoesNotWaitBehindOlderMigrationsThatHaveTimeToSpare) {
  Stage stage(crowded_link(), /*seed=*/1);
  stage.scenario.settings.set_deadline_ms(to_ms(kLongDeadline));
  for (int i = 1; i < kVms; ++i) stage.people.migrate(vm_name(i));
  stage.world.run_for(1s);
  stage.scenario.settings.set_deadline_ms(to_ms(kShortDeadline));
  stage.people.migrate(vm_name(0));
  stage.world.run_for(kLongDeadline);
  stage.expect_completed(kVms);
}

}  // namespace
}  // namespace baton::simulator
