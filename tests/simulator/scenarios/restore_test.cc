// What happens when controllers have started again, or the store was restored, and some host is away.
#include <gtest/gtest.h>

#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

// Three hosts, and one VM on the first.
Scenario one_vm() {
  Scenario scenario;
  scenario.fleet.hosts.resize(3, {.link = Rate::of(10_MiB, 1s)});
  scenario.settings.set_deadline_ms(10'000);
  scenario.add_vm(host_name(0), 4_KiB);
  return scenario;
}

class NewTimeline : public testing::Test {
 protected:
  // Begins a new timeline, in which no host has attached.
  void restart_controller() {
    world.controllers[0].stop(/*power_lost=*/false);
    world.controllers[0].start();
    world.run_for(10s);
  }

  std::optional<HostName> running_on() const { return stage.checkers.copies.running_on(vm_name(0)); }

  Stage stage{one_vm(), /*seed=*/1};
  World& world = stage.world;
  std::deque<Host>& hosts = world.hosts;
};

TEST_F(NewTimeline, AFenceCountsAlthoughACloneWithNoVmsWasJustRefused) {
  hosts[2].start_clone();
  world.run_for(1s);
  ASSERT_TRUE(world.log.coverage().contains("controller/agent_refused"));
  hosts[2].stop_clone();
  hosts[2].crash(/*power_lost=*/true);
  bool fenced = false;
  stage.people.fence(hosts[2].name(), [&] { fenced = true; });
  ASSERT_TRUE(world.run_until([&] { return fenced; }, 30s));
  world.run_for(1s);

  hosts[0].crash(/*power_lost=*/false);
  hosts[0].start_agent();
  restart_controller();
  EXPECT_EQ(running_on(), hosts[0].name());
}

TEST_F(NewTimeline, AVmStartsAgainAlthoughAnUnrelatedHostIsAway) {
  hosts[2].stop_agent();
  hosts[0].crash(/*power_lost=*/false);
  hosts[0].start_agent();
  restart_controller();
  EXPECT_EQ(running_on(), hosts[0].name());
}

TEST_F(NewTimeline, AMigrationWaitsInTheQueueUntilItsVmMayStart) {
  hosts[1].stop_agent();
  hosts[2].stop_agent();
  hosts[0].crash(/*power_lost=*/false);
  hosts[0].start_agent();
  restart_controller();
  ASSERT_EQ(running_on(), std::nullopt);

  stage.people.migrate(vm_name(0));
  world.run_for(20s);
  hosts[2].start_agent();
  stage.run_until_migrations_finish(10s);
  stage.expect_completed(1);
}

TEST_F(NewTimeline, AVmThatLeftDuringItsHostsReportAndCameBackIsNotHeldBack) {
  hosts[2].stop_agent();
  stage.people.migrate(vm_name(0), host_name(1));
  // The source has given the VM up, and the store does not know it yet.
  while (running_on() != hosts[1].name()) world.run_for(10us);
  hosts[1].stop_agent();
  restart_controller();
  hosts[1].start_agent();
  world.run_for(5s);

  for (const size_t destination : {0, 1}) {
    stage.people.migrate(vm_name(0), host_name(destination));
    world.run_for(5s);
  }
  stage.expect_completed(3);
}

TEST(NewGeneration, RestartsNoAgentAndDecidesNoMigrationAgain) {
  Scenario scenario;
  scenario.fleet.hosts.resize(4, {.link = Rate::of(1_MiB, 1s)});
  scenario.settings.set_deadline_ms(120'000);
  for (size_t i = 0; i < 2; ++i) scenario.add_vm(host_name(i), 20_MiB);
  Stage stage(scenario, /*seed=*/1);
  for (size_t i = 0; i < 2; ++i) stage.people.migrate(vm_name(i), host_name(2 + i));
  stage.world.run_for(3s);
  const auto before = stage.world.records.hosts;

  const store::Entry entry = stage.world.store.entries().at(control::keys::kCluster);
  const cluster::ClusterRecord record = control::without_generation(control::parse_cluster_record(entry));
  const size_t fault = stage.world.faults.begin(FaultHistory::kControlPlane, stage.world.now());
  stage.world.witnesses.tell(&Witness::on_writes_lost);
  stage.world.store.write(control::begin_timeline(record, entry.revision, /*timeline=*/1));
  stage.world.run_for(3s);
  stage.world.faults.end(fault, stage.world.now());
  EXPECT_EQ(stage.world.log.coverage().at("host/records_forgotten"), 4);
  for (size_t i = 0; i < 2; ++i) {
    EXPECT_EQ(stage.world.records.vms.at(vm_name(i).value).owner(), host_name(i));
    stage.people.migrate(vm_name(i), host_name(2 + i));
  }
  stage.world.run_for(1s);
  stage.run_until_migrations_finish(120s);
  std::map<v1::Migration::State, int> outcomes;
  for (const auto& [name, migration] : stage.world.records.migrations) ++outcomes[migration.state()];
  EXPECT_EQ(outcomes, (decltype(outcomes){{v1::Migration::COMPLETED, 2}, {v1::Migration::OUTCOME_LOST, 2}}));
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  for (const auto& [name, host] : stage.world.records.hosts) EXPECT_EQ(host.run(), before.at(name).run()) << name;
}

}  // namespace
}  // namespace baton::simulator
