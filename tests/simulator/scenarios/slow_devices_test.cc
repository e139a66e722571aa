// Devices that take time to stop, to load and to resume: the pause is predicted, and refused early if it cannot fit.
#include <gmock/gmock.h>

#include "tests/simulator/alone.h"
#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

const Rate kLoadRate = Rate::of(10_MiB, 1s);

// Four devices, each of which needs two seconds to load its bulk state, on a link that delivers it far sooner.
Alone with_slow_devices(double stop_ms, Duration final_load, double resume_ms) {
  Alone alone{.link = Rate::of(500_MiB, 1s)};
  alone.spec.set_memory_bytes((32_MiB).count());
  v1::DeviceGroup& devices = *alone.spec.add_devices();
  devices.set_count(4);
  devices.set_model("a1");
  devices.set_state_bytes(kLoadRate.in(2s).count());
  devices.set_final_bytes(kLoadRate.in(final_load).count());
  devices.set_stop_ms(stop_ms);
  devices.set_resume_ms(resume_ms);
  devices.mutable_behaviour()->set_bulk_load_bytes_per_s(kLoadRate.bytes_per_s);
  devices.mutable_behaviour()->set_dirty_bytes_per_s(kLoadRate.bytes_per_s / 20);
  alone.settings.set_deadline_ms(60'000);
  return alone;
}

v1::Migration migrate(const Alone& alone) {
  const AloneResult result = migrate_alone(alone);
  EXPECT_EQ(result.violation, std::nullopt);
  return result.migration;
}

Duration time_taken(const v1::Migration& migration) {
  return from_ms(migration.finished_at() - migration.started_at());
}

TEST(SlowDevices, ThePauseIsPredictedAndHoldsLittleButTheirOwnTime) {
  const v1::Migration migration = migrate(with_slow_devices(30, 50ms, 60));
  ASSERT_EQ(migration.state(), v1::Migration::COMPLETED);
  const double pause_us = static_cast<double>(migration.tally().pause_us());
  EXPECT_EQ(migration.tally().pauses_undone(), 0);
  EXPECT_THAT(pause_us, testing::AllOf(testing::Ge(140'000), testing::Le(165'000)));
  EXPECT_NEAR(static_cast<double>(migration.tally().predicted_pause_us()), pause_us, 10'000);
}

TEST(SlowDevices, APauseThatIsNearlyAllStoppingOrAllResumingIsMade) {
  for (const Alone& alone : {with_slow_devices(220, 1ms, 0), with_slow_devices(0, 1ms, 220)}) {
    const v1::Migration migration = migrate(alone);
    EXPECT_EQ(migration.state(), v1::Migration::COMPLETED);
    EXPECT_EQ(migration.tally().pauses_undone(), 0);
  }
}

TEST(SlowDevices, DeclaredTimesThatCannotFitAreRefusedBeforeAnythingIsSent) {
  const v1::Migration migration = migrate(with_slow_devices(10, 1ms, 350));
  EXPECT_EQ(migration.failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_THAT(migration.failure().detail(), testing::HasSubstr("350 ms to run again"));
  EXPECT_THAT(migration.failure().devices(), testing::ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(migration.tally().sent_bytes(), 0);
}

TEST(SlowDevices, AVmIsPausedOnlyIfTheyCanStopBeforeTheDeadline) {
  Alone alone = with_slow_devices(10'000, 1ms, 0);
  alone.settings.set_pause_budget_ms(30'000);
  alone.settings.set_deadline_ms(11'000);
  const v1::Migration late = migrate(alone);
  EXPECT_EQ(late.failure().reason(), v1::REASON_DEADLINE);
  EXPECT_THAT(late.failure().detail(), testing::HasSubstr("for its devices to stop"));
  EXPECT_EQ(late.tally().pauses_undone(), 0);

  alone.settings.set_deadline_ms(14'000);
  EXPECT_EQ(migrate(alone).state(), v1::Migration::COMPLETED);
}

TEST(SlowDevices, FinalStateThatLoadsTooSlowlyIsRefusedWithoutAPause) {
  const v1::Migration migration = migrate(with_slow_devices(0, 400ms, 0));
  EXPECT_EQ(migration.failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_EQ(migration.tally().pauses_undone(), 0);
  EXPECT_LT(time_taken(migration), 1s);
}

TEST(SlowDevices, WithNoBulkStateToMeasureOnePauseFindsOutAndLeavesTimeToResume) {
  Alone alone = with_slow_devices(0, 400ms, 40);
  alone.spec.mutable_devices(0)->set_state_bytes(0);
  const v1::Migration migration = migrate(alone);
  EXPECT_EQ(migration.failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_EQ(migration.tally().pauses_undone(), 1);
}

Duration drain_six_of(const v1::VmSpec& spec) {
  Scenario scenario{.fleet = {.racks = 2, .controllers = 1}};
  scenario.fleet.hosts.assign(3, {.link = Rate::of(224_MiB, 1s)});
  for (int i = 0; i < 6; ++i) scenario.add_vm(host_name(0), {}).spec = spec;
  Stage stage(scenario, /*seed=*/1);
  const Time began = stage.world.now();
  v1::StartDrainRequest request;
  request.mutable_selector()->add_hosts(host_name(0));
  Client client(stage.world, "tester");
  client.change(&control::Api::start_drain, request);
  const auto has_left = [](const auto& vm) { return vm.second.owner() != host_name(0); };
  stage.world.run_until([&] { return std::ranges::all_of(stage.world.records.vms, has_left); }, 30s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  // A path that stayed slow would have its attempts redirected.
  for (const auto& [name, migration] : stage.world.records.migrations) EXPECT_EQ(migration.attempts(), 1) << name;
  return stage.world.now() - began;
}

// The link needs 3.1 s for all six. If the last VM's devices waited for its turn, they would load until after 4.5 s.
TEST(SlowDevices, ADrainFeedsThemWhileEarlierVmsMemoryWaits) {
  EXPECT_LT(drain_six_of(with_slow_devices(0, 1ms, 0).spec), 3400ms);
}

// Each VM's devices load for nearly as long as the link needs for all six, so one that is opened late ends the drain
// late.
TEST(SlowDevices, ADrainOpensTheirAttemptsAsSoonAsOneHasBeenTimed) {
  constexpr size_t kSources = 4;
  v1::VmSpec spec = with_slow_devices(30, 50ms, 60).spec;
  spec.set_memory_bytes((64_MiB).count());
  spec.mutable_devices(0)->set_count(8);
  spec.mutable_devices(0)->set_initial_bytes((2_MiB).count());
  spec.mutable_devices(0)->set_state_bytes((22_MiB).count());
  spec.mutable_devices(0)->mutable_behaviour()->set_load_ms(100);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario{.fleet = {.controllers = 3}};
    scenario.fleet.hosts.assign(2 * kSources, {.link = Rate{600e6}});
    scenario.settings.set_deadline_ms(60'000);
    for (size_t i = 0; i < 6 * kSources; ++i) scenario.add_vm(host_name(i % kSources), {}).spec = spec;
    Stage stage(scenario, seed);
    v1::StartDrainRequest request;
    for (size_t i = 0; i < kSources; ++i) request.mutable_selector()->add_hosts(host_name(i));
    Client client(stage.world, "tester");
    const Time began = stage.world.now();
    client.change(&control::Api::start_drain, request);
    const auto is_open = [](const auto& vm) { return vm.second.has_attempt(); };
    stage.world.run_until([&] { return std::ranges::all_of(stage.world.records.vms, is_open); }, 2s);
    // That is before the hosts' first regular reports.
    EXPECT_LT(stage.world.now() - began, 500ms) << seed;
  }
}

// The link needs 2 s for its memory, and its devices as long for their state.
TEST(SlowDevices, TheyAreFedFromTheStartThoughTheirVmHasMuchMemory) {
  Alone alone = with_slow_devices(0, 1ms, 0);
  alone.spec.set_memory_bytes(alone.link.in(2s).count());
  EXPECT_LT(time_taken(migrate(alone)), 2700ms);
}

TEST(SlowDevices, OnAFastPathTheirLongPausesDoNotStopOtherMigrations) {
  v1::VmSpec spec = with_slow_devices(170, 1ms, 0).spec;
  spec.mutable_devices(0)->clear_behaviour();
  // The link needs 3 s, and would stand idle for 0.85 s more.
  EXPECT_LT(drain_six_of(spec), 3500ms);
}

Alone rewritten_faster_than_loaded() {
  Alone alone = with_slow_devices(10, 10ms, 10);
  alone.spec.mutable_devices(0)->mutable_behaviour()->set_dirty_bytes_per_s(3 * kLoadRate.bytes_per_s);
  return alone;
}

TEST(SlowDevices, AGuestThatRewritesThemFasterThanTheyLoadLosesOnlyItsAllowance) {
  const v1::Migration spared = migrate(rewritten_faster_than_loaded());
  EXPECT_EQ(spared.failure().reason(), v1::REASON_STALLED);
  EXPECT_THAT(spared.failure().advice(), testing::HasSubstr("--max-guest-loss"));
  EXPECT_LE(from_us(spared.tally().guest_lost_us()), 1s);
}

TEST(SlowDevices, AGuestThatRewritesThemFasterThanTheyLoadIsThrottled) {
  Alone alone = rewritten_faster_than_loaded();
  alone.settings.set_max_guest_loss_ms(60'000);
  const v1::Migration throttled = migrate(alone);
  EXPECT_EQ(throttled.state(), v1::Migration::COMPLETED);
  EXPECT_EQ(throttled.tally().pauses_undone(), 0);
  // A round takes 2 s at most, and none waits for a reservation of a link that is mostly idle.
  EXPECT_LT(time_taken(throttled), 11s);
}

TEST(SlowDevices, AGuestThatRewritesThemFasterThanTheyLoadIsRefusedIfItMayNotBeThrottled) {
  Alone alone = rewritten_faster_than_loaded();
  alone.settings.set_max_guest_loss_ms(60'000);
  alone.settings.set_max_throttle_percent(0);
  const v1::Migration refused = migrate(alone);
  EXPECT_EQ(refused.failure().reason(), v1::REASON_STALLED);
  EXPECT_THAT(refused.failure().detail(), testing::HasSubstr("as fast as the destination loads it"));
  EXPECT_LE(time_taken(refused), 30s);
}

}  // namespace
}  // namespace baton::simulator
