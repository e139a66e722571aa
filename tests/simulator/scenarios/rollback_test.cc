// The store goes back to an old copy of itself, and nobody says so.
#include <gmock/gmock.h>

#include "tests/simulator/actors/absences.h"
#include "tests/simulator/actors/operator.h"
#include "tests/simulator/actors/store_mistakes.h"
#include "tests/simulator/checkers/journal_checker.h"
#include "tests/simulator/checkers/survival_checker.h"
#include "tests/simulator/world/voters.h"

namespace baton::simulator {
namespace {

using control::Api;
using State = model::Process::State;

// Four hosts, of which the last has yet to join, and one VM on the first.
Scenario one_vm() {
  Scenario scenario{.spare_hosts = 1};
  scenario.fleet.hosts.resize(4, {.link = Rate::of(10_MiB, 1s)});
  scenario.fleet.vms.exit_time = 2s;
  scenario.settings.set_deadline_ms(10'000);
  v1::DeviceGroup& devices = *scenario.add_vm(host_name(0), 4_KiB).spec.add_devices();
  devices.set_count(2);
  devices.set_model("a1");
  return scenario;
}

class Rollback : public testing::Test {
 protected:
  Rollback() {
    absences.hold_back(hosts[3]);
    world.run_for(5s);
    people.keep_vms();
    world.run_for(5s);
    mistakes.take_backup();
  }

  void TearDown() override { EXPECT_EQ(world.log.violation(), std::nullopt); }

  std::optional<State> state_on(size_t host) {
    const model::Process* process = hosts[host].vms().find(vm);
    return process ? std::optional{process->state()} : std::nullopt;
  }
  const cluster::VmRecord& record() const { return world.records.vms.at(vm.value); }

  const Scenario scenario = one_vm();
  const VmName vm = vm_name(0);
  World world{scenario.fleet, /*seed=*/1};
  std::deque<Host>& hosts = world.hosts;
  SurvivalChecker survival{world};
  JournalChecker journals{world};
  Operator people{world, scenario};
  Client client{world, "restorer"};
  Absences absences{world, scenario};
  StoreMistakes mistakes{world};
};

TEST_F(Rollback, AVmOnAHostThatJoinedAfterTheBackupAndCannotBeReachedIsNotStartedAgain) {
  absences.come_back(hosts[3]);
  world.run_for(5s);
  people.migrate(vm, host_name(3));
  world.run_for(5s);
  ASSERT_EQ(state_on(3), State::kRunning);

  // The host that the backup names knows nothing either, and is the first to attach.
  hosts[0].wipe_disk();
  hosts[0].crash(/*power_lost=*/true);
  for (const size_t host : {1, 2, 3}) ++hosts[host].node().unplugged;
  ASSERT_TRUE(mistakes.roll_back());
  hosts[0].start_agent();
  world.run_for(30s);
  EXPECT_EQ(state_on(0), std::nullopt);

  --hosts[1].node().unplugged;
  world.run_for(30s);
  EXPECT_EQ(state_on(0), std::nullopt);
  EXPECT_EQ(record().missing_in(), world.records.generation);

  --hosts[3].node().unplugged;
  world.run_for(30s);
  EXPECT_EQ(record().owner(), host_name(3));
  EXPECT_EQ(state_on(3), State::kRunning);
}

TEST_F(Rollback, AVmThatMovedWhileMostVotersWereCutOffIsNotStartedAgainByAStoreThatOnlyTheyVouchFor) {
  absences.come_back(hosts[3]);
  world.run_for(5s);
  ASSERT_FALSE(voters_in(world.store.entries()).contains(hosts[3].name()));
  for (const size_t host : {1, 2}) ++hosts[host].node().unplugged;
  mistakes.take_backup();
  people.migrate(vm, host_name(3));
  world.run_for(5s);
  ASSERT_EQ(state_on(3), State::kRunning);

  hosts[0].wipe_disk();
  hosts[0].crash(/*power_lost=*/true);
  ++hosts[3].node().unplugged;
  ASSERT_TRUE(mistakes.roll_back());
  for (const size_t host : {1, 2}) --hosts[host].node().unplugged;
  hosts[0].start_agent();
  world.run_for(60s);
  ASSERT_FALSE(awaits_majority(world.store.entries()));
  ASSERT_EQ(record().generation(), world.records.generation);
  EXPECT_EQ(state_on(0), std::nullopt);

  --hosts[3].node().unplugged;
  world.run_for(60s);
  EXPECT_EQ(record().owner(), host_name(3));
  EXPECT_EQ(state_on(3), State::kRunning);
}

TEST_F(Rollback, ADestinationThatHasNotHeardOfItDoesNotTakeANewAttemptForAnOldOneWithTheSameNumber) {
  // The source never hears of the first attempt, so its number comes round again.
  people.migrate(vm, host_name(1));
  while (!record().has_attempt()) world.run_for(10us);
  hosts[0].stop_agent();
  const uint64_t number = record().attempt().number();
  world.run_for(100ms);
  ASSERT_NE(state_on(1), std::nullopt);

  // Controllers go on hearing the destination, but it cannot report, and so is not chosen again until it has heard.
  for (Controller& controller : world.controllers) world.network.cut(controller.node(), hosts[1].node());
  ASSERT_TRUE(mistakes.roll_back());
  hosts[0].start_agent();
  world.run_for(10s);
  people.migrate(vm, host_name(1));
  world.run_for(20s);
  EXPECT_EQ(record().last_attempt() + 1, number);
  EXPECT_EQ(state_on(0), State::kRunning);

  for (Controller& controller : world.controllers) world.network.heal(controller.node(), hosts[1].node());
  world.run_for(20s);
  EXPECT_EQ((state_on(0) == State::kRunning) + (state_on(1) == State::kRunning), 1);
}

TEST_F(Rollback, AGivenUpCopyIsNotAdoptedWhileItIsBeingEnded) {
  people.migrate(vm, host_name(1));
  while (state_on(1) != State::kRunning) world.run_for(10us);
  ++hosts[1].node().unplugged;
  ASSERT_TRUE(mistakes.roll_back());
  world.run_for(20s);
  ASSERT_EQ(state_on(0), State::kGivenUp);

  v1::UnrecordedVmRequest request;
  request.set_name(vm.value);
  request.set_host(host_name(0));
  client.change_as_seen([] { return true; }, &Api::end_unrecorded_vm, request);
  world.run_for(20s);
  EXPECT_EQ(state_on(0), std::nullopt);
  EXPECT_EQ(record().missing_in(), world.records.generation);
}

TEST_F(Rollback, AnAgentSurvivesAVmThatBeginsPrecopyAfterItsRecordWasForgotten) {
  hosts[0].vm_executor().hold();
  people.migrate(vm, host_name(1));
  world.run_for(1s);
  ASSERT_TRUE(mistakes.roll_back());
  ASSERT_TRUE(world.run_until(
      [&] {
        return hosts[0].position().generation() == world.records.generation &&
               record().generation() != world.records.generation;
      },
      10s));
  hosts[0].vm_executor().release();
  world.run_for(10s);
  EXPECT_EQ(record().generation(), world.records.generation);
}

TEST(JournalChecker, FindsAVmThatStartsWithoutAConfirmedWrite) {
  const Scenario scenario = one_vm();
  World world{scenario.fleet, /*seed=*/1};
  JournalChecker checker{world};
  Operator people{world, scenario};
  world.run_for(5s);
  people.keep_vms();
  world.run_for(5s);
  ASSERT_TRUE(world.hosts[0].vms().write(vm_name(0), 7));
  world.run_for(1s);
  std::erase_if(world.files, [](const auto& file) { return file.first.find("/guest-") != std::string::npos; });
  world.hosts[0].kill_vm(vm_name(0));
  world.run_for(5s);
  EXPECT_THAT(world.log.violation(), testing::Optional(testing::HasSubstr("inputs that it confirmed")));
}

}  // namespace
}  // namespace baton::simulator
