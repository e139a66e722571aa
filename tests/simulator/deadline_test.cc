// Promise 3 while cluster time stands still: the source's clock decides, and the planner must be able to read it.
#include <gtest/gtest.h>

#include "tests/simulator/stage.h"

namespace baton::simulator {
namespace {

constexpr Duration kDeadline = 10s;
constexpr Duration kOutage = 25s;

// Each of the first two hosts has a VM that takes about 2 s to move.
Scenario two_vms() {
  Scenario scenario{.fleet = {.racks = 3, .controllers = 1}};
  scenario.fleet.hosts.resize(3, {.link = Rate::of(1_MiB, 1s)});
  scenario.settings.set_deadline_ms(to_ms(kDeadline));
  for (size_t i = 0; i < 2; ++i) scenario.add_vm(host_name(i), 2_MiB);
  return scenario;
}

class DeadlineTest : public testing::Test {
 protected:
  DeadlineTest() { world.faults.begin(FaultHistory::kControlPlane); }

  const v1::Migration& migration_of(size_t vm) const {
    const auto is_its = [&](const auto& entry) { return vm_name(vm).is(entry.second.vm()); };
    return std::ranges::find_if(world.records.migrations, is_its)->second;
  }
  void start_migration() {
    stage.people.migrate(vm_name(0), host_name(2));
    world.run_for(500ms);
  }
  void restart_source(bool reboot) {
    reboot ? source.crash(/*power_lost=*/true) : source.stop_agent();
    source.start_agent();
  }
  void stop_controller_for(Duration outage, const std::function<void()>& meanwhile) {
    controller.stop(/*power_lost=*/false);
    meanwhile();
    world.run_for(outage);
    controller.start();
  }
  const v1::Migration& expect_failure() {
    stage.run_until_migrations_finish(60s);
    EXPECT_EQ(world.log.violation(), std::nullopt);
    EXPECT_EQ(migration_of(0).state(), v1::Migration::FAILED);
    EXPECT_EQ(world.records.vms.at(vm_name(0).value).owner(), host_name(0));
    return migration_of(0);
  }

  Stage stage{two_vms(), /*seed=*/1};
  World& world = stage.world;
  Controller& controller = world.controllers.front();
  Host& source = world.hosts.front();
};

TEST_F(DeadlineTest, IsKeptThroughAnOutageInWhichTheSourcesAgentRestarts) {
  start_migration();
  stop_controller_for(kOutage, [this] { restart_source(/*reboot=*/false); });
  const v1::Migration& failed = expect_failure();
  EXPECT_NEAR(failed.finished_at() - failed.started_at(), to_ms(kOutage + 1s), 1000);
}

TEST_F(DeadlineTest, IsNotCutShortByABriefOutageInWhichTheSourcesAgentRestarts) {
  start_migration();
  stop_controller_for(3s, [this] { restart_source(/*reboot=*/false); });
  stage.run_until_migrations_finish(kDeadline);
  stage.expect_completed(1);
}

TEST_F(DeadlineTest, IsKeptThroughAnOutageInWhichTheSourceReboots) {
  start_migration();
  stop_controller_for(kOutage, [this] { restart_source(/*reboot=*/true); });
  EXPECT_TRUE(expect_failure().failure().detail().starts_with("host host-0 rebooted"));
}

TEST_F(DeadlineTest, OutlastsARebootOfTheSourceUnderOnePlanner) {
  start_migration();
  restart_source(/*reboot=*/true);
  stage.run_until_migrations_finish(kDeadline);
  stage.expect_completed(1);
}

// The source never hears of the second planner's term, in which the migration is asked for.
TEST_F(DeadlineTest, DoesNotStartUntilTheSourceHasHeardThePlannersClock) {
  world.network.cut(source.node(), controller.node());
  stop_controller_for(0s, [] {});
  world.run_for(1s);
  stage.people.migrate(vm_name(0), host_name(2));
  world.run_for(1s);
  EXPECT_EQ(migration_of(0).state(), v1::Migration::QUEUED);

  stop_controller_for(kOutage, [this] { world.network.heal(source.node(), controller.node()); });
  stage.run_until_migrations_finish(kDeadline);
  stage.expect_completed(1);
}

// The source cannot tell that what it hears is old, and would place the start seconds too late.
TEST_F(DeadlineTest, DoesNotStartByAnEchoThatTookSeconds) {
  source.agent_executor().hold();
  start_migration();
  world.run_for(1200ms);
  source.agent_executor().release();
  const cluster::VmRecord& vm = world.records.vms.at(vm_name(0).value);
  ASSERT_TRUE(world.run_until([&] { return vm.has_attempt(); }, 2s));
  EXPECT_NEAR(vm.attempt().started_on_source_ms(), to_ms(world.now().time_since_epoch()), 1000);
}

TEST_F(DeadlineTest, ASourceThatIsAwayHoldsUpOnlyItsOwnMigrationWhichEndsWithAReason) {
  source.stop_agent();
  stop_controller_for(0s, [] {});
  world.run_for(1s);
  for (size_t i = 0; i < 2; ++i) stage.people.migrate(vm_name(i), host_name(2));
  world.run_for(4s);
  EXPECT_EQ(migration_of(1).state(), v1::Migration::COMPLETED);
  EXPECT_EQ(migration_of(0).state(), v1::Migration::QUEUED);

  const v1::Failure& failure = expect_failure().failure();
  EXPECT_EQ(failure.reason(), v1::REASON_PEER_LOST);
  EXPECT_TRUE(failure.detail().starts_with("no timely heartbeat came from host host-0"));
}

}  // namespace
}  // namespace baton::simulator
