// Final state that the source's link could carry within a pause, and a slow destination's barely or not at all.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/simulator/stage.h"

namespace baton::simulator {
namespace {

constexpr Duration kDeadline = 60s;
const Rate kFastLink = Rate::of(100_MiB, 1s);
const Rate kSlowLink = Rate::of(8_MiB, 1s);

// The source has sent a VM to a fast host before, so it knows that its own link could carry the pause.
v1::Migration migrate_to_slow_host(Duration final_transfer) {
  Scenario scenario{.fleet = {.hosts = {{kFastLink}, {kFastLink}, {kSlowLink}}}};
  scenario.settings.set_deadline_ms(to_ms(kDeadline));
  scenario.settings.set_pause_budget_ms(300);
  scenario.add_vm(host_name(0), 100_MiB);
  v1::DeviceGroup& device = *scenario.add_vm(host_name(0), 4_MiB).spec.add_devices();
  device.set_count(1);
  device.set_model("a1");
  device.set_final_bytes(kSlowLink.in(final_transfer).count());

  Stage stage(scenario, /*seed=*/1);
  stage.people.migrate(vm_name(0), host_name(1));
  stage.world.run_for(5s);
  stage.people.migrate(vm_name(1), host_name(2));
  stage.world.run_for(kDeadline + 1s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  for (const auto& [name, migration] : stage.world.records.migrations) {
    if (vm_name(1).is(migration.vm())) return migration;
  }
  return {};
}

TEST(PauseBudget, APauseThatJustFitsASlowDestinationIsMade) {
  EXPECT_EQ(migrate_to_slow_host(220ms).state(), v1::Migration::COMPLETED);
}

TEST(PauseBudget, APauseThatDoesNotFitASlowDestinationIsRefusedByHalfTheDeadline) {
  for (const Duration final_transfer : {240ms, 280ms, 1000ms}) {
    SCOPED_TRACE(to_string(final_transfer));
    const v1::Migration migration = migrate_to_slow_host(final_transfer);
    EXPECT_EQ(migration.failure().reason(), v1::REASON_PAUSE_BUDGET);
    EXPECT_LE(from_ms(migration.finished_at() - migration.started_at()), kDeadline / 2);
    EXPECT_THAT(migration.failure().detail(), testing::HasSubstr("at 8.0 MiB/s"));
  }
}

}  // namespace
}  // namespace baton::simulator
