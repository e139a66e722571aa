// A VM that could move within its guest's allowance must not be refused for want of it.
#include <gmock/gmock.h>

#include "tests/simulator/alone.h"
#include "tests/simulator/scenarios/stage.h"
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

// In all of the world's time so far.
Duration lost_by(World& world, const VmName& vm) {
  const model::Process* process = world.host(HostName{world.records.vms.at(vm.value).owner()}).vms().find(vm);
  return world.now().time_since_epoch() - from_us(process->snapshot().step);
}

// Only a throttle could make its rounds shrink, and its allowance is too little for that.
TEST(Allowance, DoesNotBeginAfreshWhenTheSourcesAgentRestarts) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate{10e6}});
  scenario.settings.set_deadline_ms(120'000);
  scenario.add_vm(host_name(0), {}).spec =
      parse<v1::VmSpec>("memory_bytes: 16000000 behaviour { hot_fraction: 0.8 dirty_bytes_per_s: 1e8 }");
  Stage stage(scenario, /*seed=*/1);
  Host& source = stage.world.hosts[0];
  const Duration before = lost_by(stage.world, vm_name(0));
  stage.people.migrate(vm_name(0));
  int restarts = 0;
  for (; restarts < 5; ++restarts) {
    if (!stage.world.run_until([&] { return source.vms().find(vm_name(0))->throttle_percent() > 0; }, 20s)) break;
    stage.world.run_for(400ms);
    source.stop_agent();
    source.start_agent();
    stage.world.run_for(100ms);
  }
  stage.run_until_migrations_finish(120s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  EXPECT_GE(restarts, 2);
  const Duration lost = lost_by(stage.world, vm_name(0)) - before;
  EXPECT_LE(lost, 1s);
  const v1::Tally& tally = stage.world.records.migrations.begin()->second.tally();
  EXPECT_LE(std::chrono::abs(from_us(tally.guest_lost_us()) - lost), 10ms);
}

// From seed 94011898 of 0e7fac4. Each load is undone by a regrowth that no throttle can prevent.
TEST(Allowance, HoldsThroughLoadsThatFollowOneAnotherOnALongPath) {
  constexpr Duration kLoad = 500ms;
  constexpr Duration kRoundTrip = 50ms;
  constexpr int kLoads = 9;
  Alone alone{.link = Rate{10e6}};
  alone.network.delay = kRoundTrip / 2;
  alone.settings.set_deadline_ms(30'000);
  alone.spec = parse<v1::VmSpec>(R"(
      memory_bytes: 200000
      devices { count: 3 model: "a1" initial_bytes: 40000 can_regrow: true
                behaviour { load_ms: 500 regrow { bytes: 20000 on: ACK_IN_FLIGHT chance: 1 times: 6 }
                                         regrow { bytes: 20000 on: PAUSE chance: 1 times: 2 } } })");
  const AloneResult result = migrate_alone(alone);
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.state(), v1::Migration::COMPLETED);
  EXPECT_LE(result.guest_lost, 1s);
  const Duration took = from_ms(result.migration.finished_at() - result.migration.started_at());
  EXPECT_GE(took, kLoads * kLoad);
  EXPECT_LE(took, kLoads * (kLoad + 2 * kRoundTrip) + 1s);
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

// Its pause takes half the budget, and nothing can shrink that.
TEST(Allowance, AGuestThatNoThrottleCanSlowMovesThoughAnEarlierAttemptLostAPause) {
  for (const uint32_t max_throttle : {0, 20}) {
    Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
    scenario.fleet.hosts.resize(2, {.link = Rate{25e6}});
    scenario.fleet.hosts[1].protocol = v1::PROTOCOL_LEGACY;
    scenario.settings.set_deadline_ms(30'000);
    scenario.settings.set_max_throttle_percent(max_throttle);
    scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(R"(
        memory_bytes: 16777216 behaviour { hot_fraction: 0.22 dirty_bytes_per_s: 2e8 }
        devices { count: 1 model: "a1" initial_bytes: 50000 can_regrow: true
                  behaviour { regrow { bytes: 50000 on: PAUSE chance: 1 times: 1 } } })");
    Stage stage(scenario, /*seed=*/1);
    stage.people.migrate(vm_name(0), host_name(1));
    stage.world.run_for(35s);
    stage.expect_completed(1);
    EXPECT_GE(stage.world.records.migrations.begin()->second.attempts(), 2);
  }
}

}  // namespace
}  // namespace baton::simulator
