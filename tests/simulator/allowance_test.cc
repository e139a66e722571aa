// A VM that could move within its guest's allowance must not be refused for want of it.
#include <gmock/gmock.h>

#include "tests/simulator/alone.h"
#include "tests/simulator/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

// vm-0 leaves the link behind it. Then the path becomes slow, and vm-1, which outwrites it, goes the same way.
TEST(Allowance, IsNotUsedUpByPausesThatCountOnWhatThePathOnceCarried) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate{100e6}});
  scenario.settings.set_deadline_ms(120'000);
  scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>("memory_bytes: 64000000");
  scenario.add_vm(host_name(0), {}).spec =
      parse<v1::VmSpec>("memory_bytes: 4194304 behaviour { hot_fraction: 0.1 dirty_bytes_per_s: 4e6 }");
  Stage stage(scenario, /*seed=*/1);
  stage.people.migrate(vm_name(0), host_name(1));
  stage.world.run_for(1500ms);
  stage.world.host(HostName{host_name(1)}).node().rate = Rate{1.25e6};
  stage.people.migrate(vm_name(1), host_name(1));
  stage.world.run_for(30s);
  stage.expect_completed(2);
  for (const auto& [name, migration] : stage.world.records.migrations) EXPECT_LE(migration.tally().pauses_undone(), 1);
}

Alone with_a_busy_guest(uint64_t allowance_ms) {
  Alone alone{.link = Rate{10e6}};
  alone.spec = parse<v1::VmSpec>("memory_bytes: 8000000 behaviour { hot_fraction: 0.5 dirty_bytes_per_s: 8e6 }");
  alone.settings.set_deadline_ms(60'000);
  alone.settings.set_max_guest_loss_ms(allowance_ms);
  return alone;
}

TEST(Allowance, IsWhatTheRoundsAimAtIfItIsLessThanThePauseBudget) {
  const AloneResult result = migrate_alone(with_a_busy_guest(100));
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.state(), v1::Migration::COMPLETED);
  EXPECT_LE(result.guest_lost, 100ms);
}

TEST(Allowance, IsNamedIfItIsWhatNoPauseFits) {
  Alone alone = with_a_busy_guest(20);
  alone.network.delay = 10ms;
  const AloneResult result = migrate_alone(alone);
  EXPECT_EQ(result.migration.failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_THAT(result.migration.failure().detail(), testing::HasSubstr("--max-guest-loss of 20 ms"));
}

}  // namespace
}  // namespace baton::simulator
