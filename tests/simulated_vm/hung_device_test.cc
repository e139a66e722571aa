// A VM's process goes on serving its guest and its agent, whenever one of its devices hangs or its channel closes.
#include <sys/socket.h>

#include <csignal>
#include <fstream>

#include "hypervisor/ipc/run_folder.h"
#include "tests/simulated_vm/two_hosts.h"

namespace baton::sim::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using vm::Event;

// The kernel lists a process's children in the order in which it started them.
pid_t first_device_of(const TestHost& host) {
  const std::string pid = std::to_string(host.pid());
  pid_t device = 0;
  std::ifstream("/proc/" + pid + "/task/" + pid + "/children") >> device;
  if (device == 0) throw std::runtime_error("the VM's process has no device");
  return device;
}

class HungDevice : public TwoHosts {
 protected:
  static void hang(const TestHost& host) { ::kill(first_device_of(host), SIGSTOP); }

  // The guest works without the device. Once that wakes, the VM is as it should be, and can move.
  void expect_recovery(TestHost& host, TestHost& other) {
    EXPECT_EQ(host.ask_guest("write 1 7"), "ok");
    EXPECT_THAT(host.ask_guest("audit"), HasSubstr("a device does not answer"));
    ::kill(first_device_of(host), SIGCONT);
    EXPECT_TRUE(host.matches_reference(spec));
    other.crash();
    Mover(world, host, other, spec, 2).complete();
    EXPECT_EQ(other.ask_guest("read 1"), "ok 7");
    EXPECT_TRUE(other.matches_reference(spec));
  }

  void expect_attempt_to_end() {
    Event hung;
    do {
      hung = source.await(Event::kHung);
    } while (hung.attempt() != 1);
    EXPECT_THAT(hung.faulty_devices(), ElementsAre(0));
    EXPECT_EQ(source.stat()["tracking"], false);
    EXPECT_EQ(source.stat()["throttle_percent"], 0);
    expect_recovery(source, destination);
  }
};

TEST_F(HungDevice, EndsAnAttemptAsItBegins) {
  source.start(spec);
  hang(source);
  source.send(1, "begin_precopy {}");
  expect_attempt_to_end();
}

TEST_F(HungDevice, EndsAThrottledPrecopyWithoutPausingTheGuest) {
  begin().load_initial_state();
  source.send(1, "throttle: 50");
  hang(source);
  source.send(1, "query {}");
  source.send(1, "pause { budget_us: 300000 }");
  world.run_until([&] { return !source.stat()["hung_devices"].empty(); });
  EXPECT_TRUE(events("stop").empty());
  expect_attempt_to_end();
}

TEST_F(HungDevice, DoesNotHoldUpARenunciation) {
  begin();
  hang(source);
  source.send(1, "query {}");
  source.send(1, "renounce {}");
  source.await(Event::kRenounced);
  expect_recovery(source, destination);
}

TEST_F(HungDevice, DoesNotKeepTheWatchdogFromResumingAVmThatCannotQuiesce) {
  // An idle device is asked nothing before the pause, so it is the request to quiesce that goes unanswered.
  spec.mutable_devices(0)->mutable_behaviour()->Clear();
  begin().load_initial_state();
  hang(source);
  source.send(1, "pause { budget_us: 100000 }");
  EXPECT_FALSE(source.await(Event::kResumed).resumed().attempt_over());
  EXPECT_FALSE(source.take(Event::kPaused));
  EXPECT_GE(events("run").back()["late_devices"], 1);
  EXPECT_EQ(events("run").back()["digest"], events("stop").back()["digest"]);
  expect_attempt_to_end();
}

TEST_F(HungDevice, EndsAPauseThatHasReachedStopCopy) {
  Mover mover = begin();
  mover.pause();
  hang(source);
  mover.stop_copy();
  EXPECT_TRUE(source.await(Event::kResumed).resumed().attempt_over());
  expect_attempt_to_end();
}

TEST_F(HungDevice, DoesNotResumeAVmThatHasGivenUpNorHoldUpItsReinstatement) {
  Mover mover = begin();
  const peer::Seal seal = mover.prepare();
  hang(source);
  mover.give_up(seal);
  source.await(Event::kHung);
  EXPECT_EQ(source.stat()["state"], "paused");
  source.send(1, "reinstate {}");
  source.await(Event::kRunning);
  expect_recovery(source, destination);
}

TEST_F(HungDevice, PutsOffACheckpoint) {
  source.start(spec);
  hang(source);
  source.send(0, "checkpoint { bytes: 1000000000 }");
  EXPECT_THAT(source.await(Event::kCheckpointed).checkpointed(), HasSubstr("device"));
  expect_recovery(source, destination);
}

TEST_F(HungDevice, EndsADestinationThatIsLoading) {
  Mover mover = begin();
  hang(destination);
  mover.copy_devices();
  EXPECT_THAT(destination.await(Event::kFailed).faulty_devices(), ElementsAre(0));
  destination.await_exit();
}

TEST_F(HungDevice, DoesNotKeepADestinationFromObeyingItsGrant) {
  Mover mover = begin();
  const peer::Seal seal = mover.prepare();
  mover.give_up(seal);
  hang(destination);
  ++world.epoch;
  mover.grant(seal);
  destination.await(Event::kRunning);
  EXPECT_EQ(events("run").back()["digest"], events("stop").back()["digest"]);
  expect_recovery(destination, source);
}

TEST_F(HungDevice, ThatDiesIsNamed) {
  begin();
  ::kill(first_device_of(source), SIGKILL);
  const Event failed = source.await(Event::kFailed);
  EXPECT_EQ(failed.attempt(), 1);
  EXPECT_THAT(failed.faulty_devices(), ElementsAre(0));
}

using Channels = TwoHosts;

Descriptor dial(const TestHost& host) {
  return hypervisor::RunFolder(host.options().run_dir / kVm.value).connect(hypervisor::kAgentSocket);
}

// A command that the process cannot buffer makes it close the channel, and the agent does nothing of its own.
void close_channel(TestHost& host) {
  vm::Command oversized;
  oversized.mutable_begin_precopy()->set_migration(std::string((17_MiB).count(), 'x'));
  host.send(oversized);
}

TEST_F(Channels, AStrayConnectionDisturbsNoAttempt) {
  Mover mover = begin();
  const Descriptor lingering = dial(source);
  dial(source);
  dial(destination);
  mover.complete();
  EXPECT_FALSE(source.take(Event::kFound));
  EXPECT_TRUE(destination.matches_reference(spec));
}

TEST_F(Channels, StrayConnectionsDoNotKeepTheNextAgentOut) {
  source.start(spec);
  source.lose_agent();
  std::vector<Descriptor> strays(30);
  for (Descriptor& stray : strays) stray = dial(source);
  ::send(strays.back().get(), "\0\0\0\0garbage", 11, MSG_NOSIGNAL);
  source.start_agent();
  source.await(Event::kFound);
  EXPECT_EQ(source.ask_guest("write 1 1"), "ok");
}

TEST_F(Channels, APausedSourceResumesAndIsDialledAgain) {
  begin().prepare();
  close_channel(source);
  EXPECT_EQ(source.await(Event::kFound).found().gave_up_to(), 0);
  EXPECT_EQ(source.ask_guest("write 1 1"), "ok");
  EXPECT_TRUE(source.matches_reference(spec));
}

TEST_F(Channels, ASourceThatHasGivenUpSaysSoOnItsNewChannel) {
  Mover mover = begin();
  mover.give_up(mover.prepare());
  close_channel(source);
  EXPECT_EQ(source.await(Event::kFound).found().gave_up_to(), 1);
  EXPECT_EQ(source.stat()["state"], "paused");
}

TEST_F(Channels, ADestinationThatHasNotRunExits) {
  begin().prepare();
  close_channel(destination);
  destination.await_exit();
  EXPECT_EQ(events("run").size(), 1);
}

}  // namespace
}  // namespace baton::sim::testing
