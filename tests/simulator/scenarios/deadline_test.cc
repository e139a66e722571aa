// Promise 3 while cluster time stands still: the source's clock decides, and the planner must be able to read it.
#include <gtest/gtest.h>

#include "control/state/keys.h"
#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

constexpr Duration kDeadline = 10s;
constexpr Duration kOutage = 25s;

// Each of the first two hosts has a VM that takes about 2 s to move.
Scenario two_vms(uint32_t controllers) {
  Scenario scenario{.fleet = {.racks = 3, .controllers = controllers}};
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

  Stage stage{two_vms(/*controllers=*/1), /*seed=*/1};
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

// The source reported to the first planner. It never hears of the second, which is asked for the migration.
TEST(Deadline, DoesNotStartUntilTheSourceHasHeardThePlannersClock) {
  Stage stage(two_vms(/*controllers=*/2), /*seed=*/1);
  World& world = stage.world;
  world.faults.begin(FaultHistory::kControlPlane);
  Node& source = world.hosts.front().node();
  const std::string planner = world.store.entries().at(control::keys::kPlanner).value;
  const size_t first = world.controllers[0].node().name == planner ? 0 : 1;
  for (Controller& controller : world.controllers) world.network.cut(source, controller.node());
  for (Controller& controller : world.controllers) world.network.cut(controller.node(), source);
  world.controllers[first].stop(/*power_lost=*/false);
  stage.people.migrate(vm_name(0), host_name(2));
  world.run_for(3s);
  ASSERT_NE(world.store.entries().at(control::keys::kPlanner).value, planner);
  ASSERT_EQ(world.records.migrations.size(), 1);

  world.controllers[1 - first].stop(/*power_lost=*/true);
  world.run_for(kOutage);
  for (Controller& controller : world.controllers) {
    world.network.heal(source, controller.node());
    world.network.heal(controller.node(), source);
    controller.start();
  }
  stage.run_until_migrations_finish(kDeadline);
  stage.expect_completed(1);
}

// The source cannot tell that what it hears is old, and would place the start seconds too late.
TEST_F(DeadlineTest, DoesNotStartByAnEchoThatTookSeconds) {
  source.agent_executor().hold();
  world.run_for(500ms);
  start_migration();
  world.run_for(800ms);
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
