// What waits for a host that is away, and the moments after it comes back.
#include <gtest/gtest.h>

#include "control/state/fleet.h"
#include "tests/simulator/actors/store_mistakes.h"
#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

Scenario one_vm_and_two_hosts() {
  Scenario scenario;
  scenario.fleet.hosts.resize(2, {.link = Rate::of(10_MiB, 1s)});
  scenario.add_vm(host_name(0), 4_KiB);
  return scenario;
}

// Its controller refuses it until the last run's connection has been silent for 2 s, and looks at that twice a second.
TEST(ReturningHost, IsLetInSoonAfterTheConnectionOfItsLastBootIsGivenUp) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage stage(one_vm_and_two_hosts(), seed);
    World& world = stage.world;
    world.run_for(world.random.up_to(500ms));
    const uint64_t run = world.records.hosts.at(host_name(0)).run();
    world.hosts[0].crash(/*power_lost=*/true);
    world.hosts[0].start_agent();
    EXPECT_TRUE(world.run_until([&] { return world.records.hosts.at(host_name(0)).run() == run + 1; }, 3s)) << seed;
  }
}

TEST(ReturningHost, IsWaitedForByAMigrationWithNowhereElseToGoWhenItsOldMachineIsFenced) {
  Stage stage(one_vm_and_two_hosts(), /*seed=*/1);
  World& world = stage.world;
  Host& replaced = world.hosts[1];
  replaced.crash(/*power_lost=*/true);
  replaced.replace_machine();
  replaced.start_agent();
  world.run_for(10s);
  stage.people.migrate(vm_name(0));
  // The planner looks for room four times a second. It must do so before the new machine asks again.
  world.run_for(1s);
  replaced.agent_executor().hold();
  stage.people.fence(replaced.name(), [] {});
  world.run_for(500ms);
  replaced.agent_executor().release();
  stage.run_until_migrations_finish(10s);
  stage.expect_completed(1);
}

class DeletionBesideAnAbsentHost : public testing::Test {
 protected:
  static Scenario one_vm_and_three_hosts() {
    Scenario scenario = one_vm_and_two_hosts();
    scenario.fleet.hosts.push_back(scenario.fleet.hosts.back());
    scenario.settings.set_deadline_ms(120'000);
    return scenario;
  }

  void SetUp() override {
    world.run_for(5s);
    people.keep_vms();
    world.run_for(5s);
    first_id = record().id();
    people.migrate(vm);
    while (!record().has_attempt()) world.run_for(10us);
  }

  void unplug_the_source_once_moved() {
    while (copies.running_on(vm).value_or(world.hosts[0].name()) == world.hosts[0].name()) world.run_for(10us);
    ++world.hosts[0].node().unplugged;
  }

  void delete_once_moved() {
    ASSERT_TRUE(
        world.run_until([&] { return record().owner() != host_name(0) && record().migration().empty(); }, 120s));
    v1::ChangeRequest request;
    request.set_name(vm.value);
    client.change_as_seen([] { return true; }, &control::Api::delete_vm, request);
    world.run_for(5s);
  }

  void expect_nothing_left_once_back(Host& absent) {
    ASSERT_NE(absent.vms().find(vm), nullptr);
    --absent.node().unplugged;
    world.run_for(10s);
    EXPECT_TRUE(is_replaced());
    EXPECT_EQ(absent.vms().find(vm) != nullptr, absent.name().is(record().owner()));
    EXPECT_EQ(world.log.violation(), std::nullopt);
  }

  const cluster::VmRecord& record() const { return world.records.vms.at(vm.value); }
  // The operator creates another VM of that name as soon as it can.
  bool is_replaced() const { return record().id() != first_id && copies.running_on(vm) == HostName{record().owner()}; }

  const Scenario scenario = one_vm_and_three_hosts();
  const VmName vm = vm_name(0);
  World world{scenario.fleet, /*seed=*/1};
  CopyChecker copies{world};
  Operator people{world, scenario};
  Client client{world, "deleter"};
  uint64_t first_id = 0;
};

TEST_F(DeletionBesideAnAbsentHost, KeepsTheNameForOneThatWasOnlyTriedAsADestinationButNoSlotOnItsLastHost) {
  Host& tried = world.host(HostName{record().attempt().destination()});
  while (!tried.vms().find(vm)) world.run_for(10us);
  ++tried.node().unplugged;
  tried.agent_executor().hold();
  delete_once_moved();
  EXPECT_EQ(record().id(), first_id);
  EXPECT_EQ(control::hosts_named(record()), std::vector{tried.name().value});
  tried.agent_executor().release();
  expect_nothing_left_once_back(tried);
}

TEST_F(DeletionBesideAnAbsentHost, KeepsTheNameForOneThatRanTheVmButNoSlotOnItsLastHost) {
  unplug_the_source_once_moved();
  delete_once_moved();
  EXPECT_EQ(control::hosts_named(record()), std::vector{host_name(0)});
  expect_nothing_left_once_back(world.hosts[0]);
}

TEST_F(DeletionBesideAnAbsentHost, DoesNotBringTheVmBackToAHostThatADrainHasEmptied) {
  const DrainChecker drains{world};
  unplug_the_source_once_moved();
  v1::StartDrainRequest drain;
  drain.mutable_selector()->add_hosts(host_name(0));
  client.change(&control::Api::start_drain, drain);
  world.run_for(5s);
  ASSERT_EQ(world.records.drains.begin()->second.drain().state(), v1::Drain::FINISHED);
  delete_once_moved();
  ASSERT_EQ(world.log.violation(), std::nullopt);
  EXPECT_EQ(record().owner(), "");
  --world.hosts[0].node().unplugged;
  world.run_for(10s);
  EXPECT_TRUE(world.records.vms.empty());
}

TEST_F(DeletionBesideAnAbsentHost, FreesTheNameOnceTheOneThatRanTheVmIsFenced) {
  unplug_the_source_once_moved();
  delete_once_moved();
  ASSERT_EQ(record().id(), first_id);
  v1::FenceHostRequest fence;
  fence.set_name(host_name(0));
  fence.set_run(world.records.hosts.at(host_name(0)).run());
  client.change(&control::Api::fence_host, fence);
  world.run_for(10s);
  EXPECT_TRUE(world.records.vms.empty());
}

TEST_F(DeletionBesideAnAbsentHost, IsFinishedByTheNextPlannerIfOneStopsJustAfterTheLastRelease) {
  unplug_the_source_once_moved();
  delete_once_moved();
  --world.hosts[0].node().unplugged;
  while (!record().leftovers().empty()) world.run_for(10us);
  for (Controller& controller : world.controllers) controller.stop(/*power_lost=*/true);
  world.run_for(1s);
  ASSERT_EQ(record().id(), first_id);
  for (Controller& controller : world.controllers) controller.start();
  world.run_for(20s);
  EXPECT_TRUE(is_replaced());
}

TEST_F(DeletionBesideAnAbsentHost, IsFinishedAfterARestoreThoughNoOwnerCanSayThatTheVmIsMissing) {
  StoreMistakes mistakes{world};
  unplug_the_source_once_moved();
  delete_once_moved();
  mistakes.take_backup();
  v1::StartDrainRequest lost_write;
  lost_write.mutable_selector()->add_hosts(host_name(2));
  client.change(&control::Api::start_drain, lost_write);
  world.run_for(5s);
  ASSERT_EQ(record().id(), first_id);
  mistakes.roll_back();
  world.run_for(20s);
  EXPECT_TRUE(world.records.vms.empty());
}

}  // namespace
}  // namespace baton::simulator
