// Final state that the source's link could carry within a pause, and a slow destination's barely or not at all.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"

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

void add_small_vm(Scenario& scenario, uint32_t stop_ms) {
  v1::DeviceGroup& device = *scenario.add_vm(host_name(0), 64_KiB).spec.add_devices();
  device.set_count(1);
  device.set_model("a1");
  device.set_stop_ms(stop_ms);
}

// Small VMs arrive one after another at host-1. Two other hosts send it guests that
// outwrite its link, so they keep taking reservations. Each begins with a whole window, which is large because tenants
// keep queues of 60 ms on those hosts' own links.
TEST(PauseBudget, AGrantDoesNotWaitBehindAWindowThatAnotherSourceSentJustBeforeThePause) {
  constexpr size_t kWriters = 2;
  constexpr size_t kEnd = kWriters + 30;
  Scenario scenario{.fleet = {.racks = 1, .tenant_flows = {{2, 4}, {3, 4}}, .controllers = 1}};
  scenario.fleet.hosts = {{Rate{500e6}}, {Rate{90e6}}, {Rate{500e6}}, {Rate{500e6}}, {Rate{2e9}}};
  scenario.fleet.network.queue = 60ms;
  scenario.settings.set_pause_budget_ms(150);
  scenario.settings.set_max_throttle_percent(0);
  scenario.settings.set_deadline_ms(to_ms(kDeadline));
  for (size_t i = 0; i < kWriters; ++i) {
    v1::VmSpec& spec = scenario.add_vm(host_name(2 + i), 17_MiB).spec;
    spec.mutable_behaviour()->set_hot_fraction(0.8);
    spec.mutable_behaviour()->set_dirty_bytes_per_s(1e9);
  }
  for (size_t i = kWriters; i < kEnd; ++i) add_small_vm(scenario, /*stop_ms=*/80);
  // These teach their hosts how fast their own links are.
  for (size_t i = 0; i < kWriters; ++i) scenario.add_vm(host_name(2 + i), 400_MiB);

  for (uint64_t seed = 1; seed <= (BATON_SANITIZED ? 2 : 60); ++seed) {
    Stage stage(scenario, seed);
    for (size_t i = kEnd; i < scenario.vms.size(); ++i) {
      stage.people.migrate(vm_name(i), host_name(0));
      stage.world.run_for(2s);
    }
    for (size_t i = 0; i < kEnd; ++i) {
      stage.people.migrate(vm_name(i), host_name(1));
      stage.world.run_for(370ms);
    }
    stage.world.run_for(10s);
    ASSERT_EQ(stage.world.log.violation(), std::nullopt) << "seed " << seed;
  }
}

// From seed 94131987 of 0e7fac4, in which another source sent a whole window just ahead of a grant.
TEST(PauseBudget, OtherSourcesSendNothingToTheDestinationOfAPauseThatHasLittleTimeToSpare) {
  Scenario scenario{.fleet = {.hosts = {{kFastLink}, {kFastLink}, {kFastLink}}}};
  scenario.settings.set_pause_budget_ms(150);
  add_small_vm(scenario, /*stop_ms=*/90);
  scenario.add_vm(host_name(2), 300_MiB);
  Stage stage(scenario, /*seed=*/1);
  World& world = stage.world;
  stage.people.migrate(vm_name(1), host_name(1));
  world.run_for(1s);
  stage.people.migrate(vm_name(0), host_name(1));
  const auto state = [&] { return world.hosts[0].vms().find(vm_name(0))->state(); };
  ASSERT_TRUE(world.run_until([&] { return state() != model::Process::State::kRunning; }, 1s));

  const Time& other_sends_until = world.hosts[2].node().sending_until;
  world.run_for(10ms);
  const Time as_it_began = other_sends_until;
  world.run_for(60ms);
  EXPECT_EQ(other_sends_until, as_it_began);
  world.run_for(60ms);
  EXPECT_GT(other_sends_until, as_it_began);
  stage.run_until_migrations_finish(kDeadline);
  stage.expect_completed(2);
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
