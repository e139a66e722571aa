// With default settings, a VM is given as long as its size and its path need.
#include <gmock/gmock.h>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

// Nobody declares the links. Large grains, as hollow hosts have, keep the events few.
Scenario one_vm(const std::string& spec, Rate link) {
  Scenario scenario{.fleet = {.racks = 2}};
  scenario.fleet.hosts.resize(2, {.link = link});
  transport::Tuning& tuning = scenario.fleet.tuning;
  tuning.slack = 20ms;
  tuning.smallest_chunk = tuning.worthwhile_chunk = tuning.largest_chunk = link.in(20ms);
  scenario.fleet.vms.largest_device_window = tuning.largest_device_window = std::max(link.in(200ms), 8_MiB);
  scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(spec);
  return scenario;
}

v1::Migration move(Stage& stage) {
  stage.people.migrate(vm_name(0), host_name(1));
  stage.world.run_for(1s);
  stage.run_until_migrations_finish(3h);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  return stage.world.records.migrations.begin()->second;
}

Duration time_taken(const v1::Migration& migration) {
  return from_ms(migration.finished_at() - migration.started_at());
}

TEST(DefaultDeadline, LetsTwoTebibytesAndEightLargeDevicesMove) {
  Stage stage(one_vm("memory_bytes: 2199023255552 behaviour { dirty_bytes_per_s: 1e9 hot_fraction: 0.1 } "
                     "devices { count: 8 model: 'a1' initial_bytes: 50000000 state_bytes: 85899345920 }",
                     Rate{100e9 / 8}),
              /*seed=*/1);
  const v1::Migration migration = move(stage);
  stage.expect_completed(1);
  EXPECT_GT(time_taken(migration), 200s);
}

TEST(DefaultDeadline, FollowsAPathThatIsSlowerThanWasGuessed) {
  Stage stage(one_vm("memory_bytes: 1000000000", Rate::of(5_MiB, 1s)), /*seed=*/1);
  const v1::Migration migration = move(stage);
  stage.expect_completed(1);
  EXPECT_EQ(migration.attempts(), 1);
  EXPECT_GT(time_taken(migration), 180s);
  EXPECT_LE(from_ms(migration.settings().deadline_ms()), 6 * time_taken(migration));
}

TEST(DefaultDeadline, IsNotExtendedForAGuestThatNeverConverges) {
  Stage stage(
      one_vm("memory_bytes: 100000000 behaviour { dirty_bytes_per_s: 1e11 hot_fraction: 0.8 }", Rate::of(5_MiB, 1s)),
      /*seed=*/1);
  const v1::Migration migration = move(stage);
  EXPECT_EQ(migration.state(), v1::Migration::FAILED);
  EXPECT_EQ(migration.settings().deadline_ms(), 120'000);
}

// From then on control frames pass, and no chunk does, on any link. Returns the migration once it has failed.
v1::Migration move_until_the_path_is_blocked(Duration blocked_after) {
  Stage stage(one_vm("memory_bytes: 1000000000", Rate::of(5_MiB, 1s)), /*seed=*/1);
  World& world = stage.world;
  stage.people.migrate(vm_name(0), host_name(1));
  world.run_for(blocked_after);
  const auto& migrations = world.records.migrations;
  // The checkers know of no such fault, and end the run as soon as the failure blames one.
  world.run_until(
      [&] {
        world.hosts[0].stall_channel(1, 1h);
        return !migrations.empty() && migrations.begin()->second.state() == v1::Migration::FAILED;
      },
      3min);
  return migrations.begin()->second;
}

TEST(DefaultDeadline, IsNotExtendedOnAPathThatCarriesNothing) {
  for (const Duration blocked_after : {0s, 10s, 35s}) {
    SCOPED_TRACE(to_string(blocked_after));
    const v1::Migration migration = move_until_the_path_is_blocked(blocked_after);
    EXPECT_EQ(migration.state(), v1::Migration::FAILED);
    EXPECT_EQ(migration.settings().deadline_ms(), 120'000);
    EXPECT_THAT(migration.failure().detail(), testing::HasSubstr("the path may drop large packets"));
    EXPECT_THAT(migration.failure().advice(), testing::HasSubstr("MTU"));
    EXPECT_LE(Bytes{migration.tally().sent_bytes()}, Rate::of(5_MiB, 1s).in(blocked_after));
  }
}

TEST(DefaultDeadline, NeverReplacesOneThatWasGiven) {
  Stage stage(one_vm("memory_bytes: 1000000000", Rate::of(5_MiB, 1s)), /*seed=*/1);
  stage.scenario.settings.set_deadline_ms(120'000);
  const v1::Migration migration = move(stage);
  EXPECT_EQ(migration.failure().reason(), v1::REASON_DEADLINE);
  EXPECT_EQ(migration.settings().deadline_ms(), 120'000);
}

const std::string kLivelockedDevice = R"(
    devices { count: 1 model: "a1" initial_bytes: 100000 can_regrow: true
              behaviour { load_ms: 900 regrow { bytes: 20000 chance: 1 every_ms: 100 device_driven: true } } })";

TEST(DefaultDeadline, IsNotExtendedForZeroPagesThatAreNeverSent) {
  Stage stage(one_vm("memory_bytes: 1000000000 behaviour { zero_fraction: 0.9 }" + kLivelockedDevice, Rate{1e8}),
              /*seed=*/1);
  const v1::Migration migration = move(stage);
  EXPECT_EQ(migration.failure().reason(), v1::REASON_STALLED);
  EXPECT_EQ(migration.settings().deadline_ms(), 120'000);
}

TEST(DefaultDeadline, GivesALivelockNoSecondAttemptForHavingBeenExtended) {
  Stage stage(one_vm("memory_bytes: 250000000" + kLivelockedDevice, Rate::of(5_MiB, 1s)), /*seed=*/1);
  const v1::Migration migration = move(stage);
  EXPECT_EQ(migration.failure().reason(), v1::REASON_STALLED);
  EXPECT_GT(migration.settings().deadline_ms(), 120'000);
  EXPECT_EQ(migration.attempts(), 1);
  EXPECT_LE(time_taken(migration), from_ms(migration.settings().deadline_ms()) / 2);
}

}  // namespace
}  // namespace baton::simulator
