// What tests/hypervisor/contract cannot see of baton-vm's handover: its history, its priority, signals and files.
#include <csignal>
#include <fstream>
#include <thread>

#include "base/scheduling.h"
#include "tests/simulated_vm/two_hosts.h"

namespace baton::sim::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using vm::Event;

using Handover = TwoHosts;

TEST_F(Handover, AnUndonePauseCarriesOnWithTheSameStreams) {
  Mover mover = begin();
  mover.load_initial_state();
  mover.pause();
  EXPECT_EQ(source.ask_guest("write 1 1"), "error not-running");
  source.send(1, "resume {}");
  EXPECT_FALSE(source.await(Event::kResumed).resumed().attempt_over());
  EXPECT_EQ(events("run").back()["from"], "resume");
  EXPECT_EQ(events("run").back()["digest"], events("stop").back()["digest"]);

  mover.complete();
  EXPECT_EQ(events("loaded").size(), 3);
  EXPECT_EQ(destination.ask_guest("read 1"), "ok 0");
  EXPECT_TRUE(destination.matches_reference(spec));
}

TEST_F(Handover, APauseThatIsUndoneBeforeItsDevicesQuiesceRecordsTheTrueDigest) {
  begin().load_initial_state();
  // With so small a budget, the watchdog fires before any device can answer.
  for (int pause = 0; pause < 10; ++pause) {
    std::this_thread::sleep_for(20ms);
    source.send(1, "pause { budget_us: 1 }");
    source.await(Event::kResumed);
  }
  for (const auto& run : events("run")) {
    EXPECT_EQ(run["digest"], expected_digest(world.history, spec, run["step"], run["sequence"])) << run;
  }
}

bool is_real_time(pid_t pid) {
  return (::sched_getscheduler(pid) & ~SCHED_RESET_ON_FORK) == SCHED_RR;
}

bool may_take_real_time_priority() {
  bool allowed = false;
  std::jthread([&] {
    set_haste(Haste::kWatchdog);
    allowed = is_real_time(0);
  }).join();
  return allowed;
}

TEST_F(Handover, AProcessHasRealTimePriorityForThePauseAlone) {
  if (!may_take_real_time_priority()) GTEST_SKIP() << "this user may not take real-time priority";
  Mover mover = begin();
  mover.load_initial_state();
  EXPECT_FALSE(is_real_time(source.pid()));
  mover.pause();
  EXPECT_TRUE(is_real_time(source.pid()));
  source.lose_agent();
  world.run_until([&] { return !is_real_time(source.pid()); });
  EXPECT_EQ(source.stat()["state"], "running");
}

TEST_F(Handover, ADestinationGivesRealTimePriorityBackIfNoGrantComes) {
  if (!may_take_real_time_priority()) GTEST_SKIP() << "this user may not take real-time priority";
  Mover mover = begin();
  const peer::Seal seal = mover.prepare();
  world.run_until([&] { return is_real_time(destination.pid()); });
  world.run_until([&] { return !is_real_time(destination.pid()); });
  mover.give_up(seal);
  source.await(Event::kGaveUp);
  mover.grant(seal);
  destination.await(Event::kRunning);
}

TEST_F(Handover, ADestinationGivesRealTimePriorityBackAtOnceIfThePauseIsOff) {
  if (!may_take_real_time_priority()) GTEST_SKIP() << "this user may not take real-time priority";
  const Mover mover = begin();
  destination.send(1, "catch_up {}");
  destination.await(Event::kCaughtUp);
  destination.send(1, "stand_down {}");
  // The process changes its priority before it next sleeps, which is before the second answer.
  for (int ping = 0; ping < 2; ++ping) {
    destination.send(1, "ping {}");
    destination.await(Event::kPong);
  }
  EXPECT_FALSE(is_real_time(destination.pid()));
}

TEST_F(Handover, AProcessThatWakesAfterTheBudgetDoesNotGiveUp) {
  Mover mover = begin();
  mover.pause(3s);
  const peer::Seal seal = mover.stop_copy().seal();
  ::kill(-source.pid(), SIGSTOP);
  mover.give_up(seal, 0s);
  world.run_for(3s);
  ::kill(-source.pid(), SIGCONT);
  EXPECT_TRUE(source.await(Event::kResumed).resumed().attempt_over());
  source.send(1, "renounce {}");
  source.await(Event::kRenounced);
  EXPECT_FALSE(source.take(Event::kGaveUp));
}

using LostAgent = TwoHosts;

TEST_F(LostAgent, APausedSourceResumes) {
  Mover mover = begin();
  const peer::Seal seal = mover.prepare();
  source.lose_agent();
  await_events("run", 2);

  source.start_agent();
  EXPECT_EQ(source.await(Event::kFound).found().gave_up_to(), 0);
  mover.give_up(seal);
  source.send(1, "renounce {}");
  source.await(Event::kRenounced);
  EXPECT_EQ(source.ask_guest("write 1 1"), "ok");
  EXPECT_TRUE(source.matches_reference(spec));
}

TEST_F(LostAgent, ADestinationThatHasNotRunExits) {
  begin().prepare();
  destination.lose_agent();
  destination.start_agent();
  destination.await_exit();
  EXPECT_FALSE(destination.take(Event::kFound));
  EXPECT_TRUE(std::filesystem::is_empty(destination.options().run_dir));
}

TEST_F(LostAgent, ADestinationObeysAGrantThatOutlivedItsAgent) {
  Mover mover = begin();
  const peer::Seal seal = mover.prepare();
  const pid_t group = destination.pid();
  ::kill(-group, SIGSTOP);
  mover.grant(seal);
  destination.lose_agent();
  destination.start_agent();
  ::kill(-group, SIGCONT);
  const vm::Standing found = destination.await(Event::kFound).found();
  EXPECT_EQ(found.arrived_by(), 1);
  EXPECT_EQ(found.epoch(), 2);
}

TEST_F(LostAgent, AProcessIsAdoptedEvenIfItHadNotYetNamedItself) {
  source.start(spec);
  const pid_t pid = source.pid();
  const std::filesystem::path lock = source.options().run_dir / kVm.value / "lock";
  source.lose_agent();
  std::filesystem::resize_file(lock, 0);
  EXPECT_THAT(source.start_agent(), ElementsAre(kVm));
  world.run_for(10ms);
  std::ofstream(lock) << pid;
  EXPECT_EQ(source.await(Event::kFound).found().epoch(), 1);
}

using Processes = TwoHosts;

TEST_F(Processes, AreAllGoneOnceAVmHasExitedEvenIfTheyWereStopped) {
  source.start(spec);
  const pid_t group = source.pid();
  ::kill(-group, SIGSTOP);
  source.crash();
  EXPECT_EQ(::kill(-group, 0), -1);
  EXPECT_TRUE(std::filesystem::is_empty(source.options().run_dir));
}

TEST_F(Processes, OfOneNameCannotStartTwiceOnAHost) {
  TestHost second_agent(world, "old");
  source.start(spec);
  second_agent.launch();
  EXPECT_THAT(second_agent.await(Event::kFailed).failed(), HasSubstr("already on this host"));
  EXPECT_TRUE(source.matches_reference(spec));
  source.crash();
}

}  // namespace
}  // namespace baton::sim::testing
