// baton-qemu keeps the contract of every VM process, and copes with what only QEMU can do wrong.
#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include <bit>
#include <csignal>

#include "hypervisor/available_memory.h"
#include "hypervisor/ipc/channel.h"
#include "hypervisor/ipc/run_folder.h"
#include "qemu/machine/monitor.h"
#include "qemu/process/launch.h"
#include "tests/hypervisor/contract/contract.h"
#include "tests/qemu/qemu_host.h"
#include "tests/support/text_format.h"

namespace baton::contract {

struct Qemu {
  using World = sim::testing::World;
  using Host = qemu::QemuHost;
  static constexpr bool kThrottles = true;
  static constexpr Duration kTimeToResume = 7ms;
  static std::string obstacle() { return qemu::has_qemu_10() ? "" : "this needs QEMU 10"; }
  static v1::VmSpec spec() {
    return parse<v1::VmSpec>("memory_bytes: 33554432 backend: 'qemu' qemu { kernel: 'guest' }");
  }
};

INSTANTIATE_TYPED_TEST_SUITE_P(Real, Contract, Qemu);

struct QemuWithDevices : Qemu {
  static v1::VmSpec spec() {
    v1::VmSpec spec = Qemu::spec();
    *spec.add_devices() =
        parse<v1::DeviceGroup>("count: 2 model: 'a1' initial_bytes: 65536 state_bytes: 262144 final_bytes: 4096");
    return spec;
  }
};

INSTANTIATE_TYPED_TEST_SUITE_P(RealWithDevices, Contract, QemuWithDevices);

struct QemuNamingPages : Qemu {
  using Host = qemu::PagesHost;
};
struct QemuNamingPagesWithDevices : QemuWithDevices {
  using Host = qemu::PagesHost;
};

INSTANTIATE_TYPED_TEST_SUITE_P(RealByPages, Contract, QemuNamingPages);
INSTANTIATE_TYPED_TEST_SUITE_P(RealByPagesWithDevices, Contract, QemuNamingPagesWithDevices);

namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

using RealGuest = Contract<Qemu>;

TEST_F(RealGuest, MovesBackAndForthWhileItWritesWithUndonePausesOnTheWay) {
  source.start(spec);
  ASSERT_TRUE(source.matches_reference(spec));
  DrivenHost* from = &source;
  DrivenHost* to = &destination;
  for (uint64_t attempt = 1; attempt <= 10; ++attempt, std::swap(from, to)) {
    Mover mover(world, *from, *to, spec, attempt);
    for (int pause = 0; pause < 3; ++pause) {
      for (const uint64_t goal = mover.status(0).offset() + (1_MiB).count(); mover.status(0).offset() < goal;) {
        mover.copy_devices();
      }
      mover.pause();
      from->send(attempt, "resume {}");
      from->await(Event::kResumed);
    }
    mover.complete();
    ASSERT_TRUE(to->matches_reference(spec));
  }
}

TEST_F(RealGuest, APauseThatRunsOutBeforeQemuHasStoppedIsUndoneAndTheAttemptGoesOn) {
  spec = QemuWithDevices::spec();
  Mover mover = begin();
  source.send(1, "pause { budget_us: 1 }");
  EXPECT_FALSE(source.await(Event::kResumed).resumed().attempt_over());
  EXPECT_FALSE(source.take(Event::kPaused));
  EXPECT_TRUE(source.facts().running);
  mover.complete();
  EXPECT_TRUE(destination.matches_reference(spec));
}

TEST_F(RealGuest, AFlippedBitNeverPassesForTheSourcesState) {
  source.start(spec);
  ASSERT_TRUE(source.matches_reference(spec));
  Mover mover = retry(1);
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  mover.corrupt_next_chunk(500'000);
  EXPECT_NE(mover.finish(stopped).digest(), stopped.seal().digest());
}

TEST_F(RealGuest, AStreamThatQemuRejectsIsReportedAsThatWithItsWords) {
  source.start(spec);
  Mover mover = retry(1);
  mover.corrupt_next_chunk(0);
  while (mover.status(0).offset() == 0) mover.copy_devices();
  const Event event = destination.await(Event::kFailed);
  EXPECT_TRUE(event.rejected()) << event.failed();
  EXPECT_THAT(event.failed(), ::testing::HasSubstr("load of migration failed"));
}

TEST_F(RealGuest, AnArrivingQemuThatIsKilledDoesNotCountAsCorrupt) {
  begin().copy_devices();
  ::kill(destination.qemus_pid(), SIGTERM);
  const Event event = destination.await(Event::kFailed);
  EXPECT_FALSE(event.corrupt() || event.rejected()) << event.failed();
}

TEST_F(RealGuest, QemuDiesWithItsWatchdogEvenWithNoAgent) {
  source.start(spec);
  const pid_t watchdog = source.pid();
  source.lose_agent();
  ::kill(watchdog, SIGKILL);
  const hypervisor::RunFolder folder(source.options().run_dir / kVm.value);
  world.run_until([&] { return folder.try_remove(); });
  EXPECT_TRUE(source.start_agent().empty());
}

TEST_F(RealGuest, ADestinationThatNeverRanSaysSoToEveryAgent) {
  begin().prepare();
  for (int restart = 0; restart < 2; ++restart) {
    destination.lose_agent();
    destination.start_agent();
    const vm::Standing standing = destination.await(Event::kNeverRan).never_ran();
    EXPECT_EQ(standing.epoch(), 2);
    EXPECT_EQ(standing.arrived_by(), 1);
  }
}

TEST_F(RealGuest, AQemuThatHangsEndsOneAttemptAndThenCountsAsAHungDevice) {
  begin();
  ::kill(source.qemus_pid(), SIGSTOP);
  world.run_until([&] { return source.vcpu_state() == 'T'; });
  source.send(1, "query {}");
  EXPECT_THAT(source.await(Event::kFailed).failed(), HasSubstr("QEMU has not answered"));
  source.send(2, "begin_precopy {}");
  while (source.await(Event::kHung).attempt() != 2) continue;
  ::kill(source.qemus_pid(), SIGCONT);
  EXPECT_TRUE(source.matches_reference(spec));
}

TEST_F(RealGuest, AQemuThatHangsInAPauseEndsTheAttemptAndIsStillFoundByTheNextAgent) {
  begin().pause();
  ::kill(source.qemus_pid(), SIGSTOP);
  world.run_until([&] { return source.vcpu_state() == 'T'; });
  source.send(1, "renounce {}");
  source.await(Event::kRenounced);
  source.lose_agent();
  source.start_agent();
  EXPECT_EQ(source.await(Event::kFound).found().gave_up_to(), 0);
  ::kill(source.qemus_pid(), SIGCONT);
  EXPECT_TRUE(source.matches_reference(spec));
}

TEST_F(RealGuest, ThePowerButtonNeverCutsThePowerOfAQemuThatHangs) {
  source.start(spec);
  ::kill(source.qemus_pid(), SIGSTOP);
  for (int press = 0; press < 1000; ++press) {
    source.send(0, "shut_down {}");
    source.send(0, "describe {}");
    source.await(Event::kDescribed);
  }
  ::kill(source.qemus_pid(), SIGCONT);
  EXPECT_TRUE(source.matches_reference(spec));
}

TEST_F(RealGuest, AShortageOfDescriptorsEndsOnlyTheAttempt) {
  if (BATON_SANITIZED) GTEST_SKIP() << "UBSan itself needs two descriptors to check a virtual call";
  source.start(spec);
  uint64_t attempt = 0;
  for (const pid_t process : {source.qemus_pid(), source.pid()}) {
    rlimit before{};
    ASSERT_EQ(::prlimit(process, RLIMIT_NOFILE, nullptr, &before), 0);
    rlimit none_free{0, before.rlim_max};
    const std::filesystem::path descriptors = "/proc/" + std::to_string(process) + "/fd";
    while (is_symlink(descriptors / std::to_string(none_free.rlim_cur))) ++none_free.rlim_cur;
    ASSERT_EQ(::prlimit(process, RLIMIT_NOFILE, &none_free, nullptr), 0);
    source.send(++attempt, "begin_precopy {}");
    source.await(Event::kFailed);
    ASSERT_EQ(::prlimit(process, RLIMIT_NOFILE, &before, nullptr), 0);
    ASSERT_TRUE(source.matches_reference(spec));
  }
}

TEST_F(RealGuest, QemuIsConfined) {
  if (!qemu::can_confine_files()) GTEST_SKIP() << "this needs Landlock";
  qemu::CommandLine command = qemu::bare_qemu(/*kvm=*/false);
  command.add("-readconfig", world.folder / "images/guest");
  qemu::Process process(command);
  EXPECT_THAT(process.describe_exit(), HasSubstr("Permission denied"));
}

TEST_F(RealGuest, ManyVcpusCountInItsPause) {
  spec.mutable_qemu()->set_vcpus(8);
  EXPECT_GT(from_us(begin().status(0).stop_us()), 20ms);
}

TEST_F(RealGuest, ComparingItsMemoryCountsInItsPause) {
  spec.set_memory_bytes((2_GiB).count());
  spec.mutable_qemu()->set_compare_memory(true);
  // No core reads and hashes 40 GB a second, and both hosts do it in turn.
  EXPECT_GT(from_us(begin().status(0).stop_us()), 100ms);
}

TEST_F(RealGuest, UntouchedMemoryThatQemuHasReadForItsStreamIsGivenBackOnBothHosts) {
  spec.set_memory_bytes((512_MiB).count());
  Mover mover = begin();
  const peer::Seal seal = mover.prepare();
  world.run_until([&] { return source.allocated_memory() < 64_MiB; });
  mover.give_up(seal);
  mover.grant(seal);
  world.run_until([&] { return destination.allocated_memory() < 64_MiB; });
  EXPECT_TRUE(destination.matches_reference(spec));
}

TEST_F(RealGuest, ASpecCanNameOnlyAnImageOfTheHosts) {
  std::filesystem::create_symlink(BATON_TEST_GUEST, world.folder / "images/link");
  const std::pair<const char*, const char*> refusals[] = {{"missing", "there is no image"},
                                                          {"../images/guest", "cannot name an image"},
                                                          {BATON_TEST_GUEST, "cannot name an image"},
                                                          {"guest,guest", "cannot name an image"},
                                                          {"link", "leads out of"}};
  for (const auto& [kernel, why] : refusals) {
    spec.mutable_qemu()->set_kernel(kernel);
    EXPECT_THAT([&] { source.start(spec); }, ThrowsMessage<std::runtime_error>(HasSubstr(why)));
  }
}

TEST_F(RealGuest, NeitherBootsNorArrivesWhereThereIsNoMemoryForIt) {
  spec.set_memory_bytes(std::bit_ceil(4 * hypervisor::available_memory().machine.value_or(1_GiB).count()));
  const auto is_refused = ThrowsMessage<std::runtime_error>(HasSubstr("since the host has"));
  EXPECT_THAT([&] { source.start(spec); }, is_refused);
  EXPECT_THAT([&] { retry(1); }, is_refused);
}

TEST_F(RealGuest, AThrottledGuestsVcpuIsHeldAndLetGo) {
  Mover mover = begin();
  const auto is_held = [&] { return source.vcpu_state() == 't'; };
  source.send(1, "throttle: 99");
  world.run_until(is_held);
  // The pause needs the vCPU's thread.
  mover.pause();
  source.send(1, "resume {}");
  source.await(Event::kResumed);
  world.run_until(is_held);
  source.lose_agent();
  world.run_until(std::not_fn(is_held));
  EXPECT_TRUE(source.matches_reference(spec));
}

// The emulator can lose track only of a page that the guest was writing during the copy.
TEST_F(RealGuest, AWriteThatTheEmulatorMissedIsAddedToQemusOwnStream) {
  spec.mutable_qemu()->set_compare_memory(true);
  source.start(spec);
  ASSERT_TRUE(source.matches_reference(spec));
  Mover mover = retry(1);
  const auto send_a_round = [&] {
    source.send(1, "query {}");
    while (source.await(Event::kDevices).devices().devices(0).read()) continue;
    do {
      mover.copy_devices();
    } while (mover.status(0).dirty_bytes() > 0);
  };
  send_a_round();
  ASSERT_TRUE(source.matches_reference(spec));
  source.have_guest_write_one_page();
  // As the guest's memory was sent, so that only the later write differs.
  source.withdraw_request();
  send_a_round();
  send_a_round();
  source.write_behind_qemus_back(8_MiB + 4_KiB);
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  EXPECT_EQ(mover.finish(stopped).digest(), stopped.seal().digest());
}

// Expected to fail. It stands for a source of 0.3.0, which hashes no page again, as this one does not for a page that
// it has sent only once (journal/bugs/emulator-loses-track-of-a-page.md).
TEST_F(RealGuest, AWriteThatTheEmulatorMissedReachesAHostOfTheLastRelease) {
  spec.mutable_qemu()->set_compare_memory(true);
  source.start(spec);
  source.have_guest_write_one_page();
  Mover mover = retry(1);
  do {
    mover.copy_devices();
  } while (mover.status(0).dirty_bytes() > 0);
  source.write_behind_qemus_back(8_MiB + 4_KiB);
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  vm::QemuHandover handover;
  ASSERT_TRUE(handover.ParseFromString(stopped.machine_state()));
  handover.clear_memory();
  vm::Stopped without_summary = stopped;
  without_summary.set_machine_state(handover.SerializeAsString());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(mover.finish(without_summary).digest(), stopped.seal().digest()), "digest");
}

// The guest has moved once, and is on its way back.
class MissedWrite : public RealGuest {
 protected:
  void SetUp() override {
    RealGuest::SetUp();
    if (IsSkipped()) return;
    spec.mutable_qemu()->set_compare_memory(true);
    source.start(spec);
    ASSERT_TRUE(source.matches_reference(spec));
    retry(1).complete();

    mover.emplace(world, destination, source, spec, 2);
    // To the end of the first round.
    do {
      mover->copy_devices();
    } while (mover->status(0).dirty_bytes() > 0);
    destination.write_behind_qemus_back(20_MiB);
    mover->pause();
    stopped = mover->stop_copy();
  }

  std::optional<Mover> mover;
  vm::Stopped stopped;
};

TEST_F(MissedWrite, IsFoundByTheFullComparisonWhichNamesItsPage) {
  mover->send_rest(stopped);
  const Event event = source.await(Event::kFailed);
  EXPECT_TRUE(event.corrupt());
  EXPECT_TRUE(event.failed().ends_with("differs from the source's in the page at 0x1400000")) << event.failed();
  EXPECT_NE(event.remedy().find("did not track"), std::string::npos) << event.remedy();
}

TEST_F(MissedWrite, ChangesTheDigestOfASourceThatSendsNoSummary) {
  vm::QemuHandover handover;
  ASSERT_TRUE(handover.ParseFromString(stopped.machine_state()));
  handover.clear_memory();
  stopped.set_machine_state(handover.SerializeAsString());
  const peer::Seal verified = mover->finish(stopped);
  EXPECT_EQ(verified.step(), stopped.seal().step());
  EXPECT_NE(verified.digest(), stopped.seal().digest());
}

class ByPages : public Contract<QemuNamingPages> {
 protected:
  // As an agent does at the end of a round.
  static void send_round(Mover& mover, DrivenHost& from, uint64_t attempt) {
    from.send(attempt, "query {}");
    while (from.await(Event::kDevices).devices().devices(0).read()) continue;
    mover.copy_devices();
    mover.copy_memory();
  }
};

TEST_F(ByPages, AGuestMovesBackAndForthWithUndonePausesAndNoPageDiffers) {
  spec.mutable_qemu()->set_compare_memory(true);
  source.start(spec);
  ASSERT_TRUE(source.matches_reference(spec));
  DrivenHost* from = &source;
  DrivenHost* to = &destination;
  for (uint64_t attempt = 1; attempt <= 10; ++attempt, std::swap(from, to)) {
    Mover mover(world, *from, *to, spec, attempt);
    for (int pause = 0; pause < 3; ++pause) {
      send_round(mover, *from, attempt);
      mover.pause();
      from->send(attempt, "resume {}");
      EXPECT_FALSE(from->await(Event::kResumed).resumed().attempt_over());
    }
    mover.complete();
    EXPECT_GT(mover.memory_sent(), 1_MiB);
    ASSERT_TRUE(to->matches_reference(spec));
  }
}

TEST_F(ByPages, MemoryThatTheGuestNeverTouchedStaysUnallocatedOnBothHosts) {
  spec.set_memory_bytes((512_MiB).count());
  Mover mover = begin();
  send_round(mover, source, 1);
  mover.prepare();
  EXPECT_LT(source.allocated_memory(), 32_MiB);
  EXPECT_LT(destination.allocated_memory(), 32_MiB);
}

TEST_F(ByPages, AFlippedBitInAPageIsFoundBeforeQemuLoadsItsDevices) {
  source.start(spec);
  ASSERT_TRUE(source.matches_reference(spec));
  Mover mover = retry(1);
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  mover.corrupt_next_chunk(4000);
  mover.send_rest(stopped);
  const Event event = destination.await(Event::kFailed);
  EXPECT_TRUE(event.corrupt());
  EXPECT_THAT(event.failed(), HasSubstr("memory was damaged"));
}

TEST_F(ByPages, AFlippedBitInTheStreamNeverPassesForTheSourcesState) {
  Mover mover = begin();
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  mover.copy_memory();
  // This is in the firmware.
  mover.corrupt_next_chunk(100'000);
  EXPECT_NE(mover.finish(stopped).digest(), stopped.seal().digest());
}

TEST_F(ByPages, AWriteThatQemuMissedIsFoundByTheFullComparison) {
  spec.mutable_qemu()->set_compare_memory(true);
  Mover mover = begin();
  send_round(mover, source, 1);
  source.write_behind_qemus_back(20_MiB);
  mover.pause();
  mover.send_rest(mover.stop_copy());
  EXPECT_THAT(destination.await(Event::kFailed).failed(),
              HasSubstr("differs from the source's in the page at 0x1400000"));
}

// No later reading of the log would find anything, and so none would make the vCPU watch that page again.
TEST_F(ByPages, TheEmulatorWatchesAPageThatWasBeingWrittenAsItFirstReadItsLog) {
  spec.mutable_qemu()->set_compare_memory(true);
  source.start(spec);
  source.have_guest_write_one_page();
  Mover undone = retry(1);
  undone.pause();
  undone.stop_copy();
  source.send(1, "resume {}");
  source.await(Event::kResumed);
  destination.crash();

  Mover mover = retry(2);
  send_round(mover, source, 2);
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  EXPECT_EQ(mover.finish(stopped).digest(), stopped.seal().digest());
}

// The guest leaves this page alone. It has been hashed, and is written before it is sent.
class WriteBeforeSending : public ByPages {
 protected:
  Event failure() {
    source.start(spec);
    source.write_behind_qemus_back(20_MiB);
    Mover mover = retry(1);
    source.send(1, "query {}");
    while (source.await(Event::kDevices).devices().devices(0).read()) continue;
    source.write_behind_qemus_back(20_MiB + 1_KiB);
    mover.pause();
    mover.send_rest(mover.stop_copy());
    return destination.await(Event::kFailed);
  }
};

TEST_F(WriteBeforeSending, IsBlamedOnTheSourceByTheFullComparison) {
  spec.mutable_qemu()->set_compare_memory(true);
  const Event event = failure();
  EXPECT_TRUE(event.corrupt());
  EXPECT_EQ(event.failed(), "the guest's memory was written on the source without QEMU's tracking it");
}

TEST_F(WriteBeforeSending, IsOtherwiseNamedAsOneOfTwoCauses) {
  const Event event = failure();
  EXPECT_THAT(event.failed(), HasSubstr("without QEMU's tracking it"));
  EXPECT_THAT(event.remedy(), HasSubstr("--compare-memory"));
}

TEST_F(ByPages, TheFullComparisonBlamesThePathForAFlippedBit) {
  spec.mutable_qemu()->set_compare_memory(true);
  source.start(spec);
  ASSERT_TRUE(source.matches_reference(spec));
  Mover mover = retry(1);
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  mover.corrupt_next_chunk(4000);
  mover.send_rest(stopped);
  EXPECT_THAT(destination.await(Event::kFailed).failed(), HasSubstr("damaged on its way here, in the page at"));
}

TEST_F(ByPages, AStoppedGuestSaysWhenItsLastWritesHaveBeenFound) {
  Mover mover = begin();
  send_round(mover, source, 1);
  EXPECT_FALSE(mover.status(0).awaits_last_writes());
  mover.pause();
  EXPECT_TRUE(mover.status(0).awaits_last_writes());
  source.send(1, "stop_copy {}");
  EXPECT_FALSE(source.await(Event::kDevices).devices().devices(0).awaits_last_writes());
}

TEST_F(ByPages, AttemptsThatEndAtOnceLeaveQemuAbleToMigrate) {
  source.start(spec);
  constexpr uint64_t kAttempts = 40;
  for (uint64_t attempt = 1; attempt <= kAttempts; ++attempt) {
    source.send(attempt, "begin_precopy {}");
    if (attempt % 4 != 0) source.await(Event::kPrecopying);
    world.run_for(attempt % 3 * 1ms);
    source.send(attempt, "renounce {}");
    source.await(Event::kRenounced);
    source.take(Event::kPrecopying);
  }
  retry(kAttempts + 1).complete();
  EXPECT_TRUE(destination.matches_reference(spec));
}

TEST_F(ByPages, AGuestOfAnOldMachineTypeMoves) {
  spec.mutable_qemu()->set_machine_type("pc-q35-7.2");
  Mover mover = begin();
  send_round(mover, source, 1);
  mover.complete();
  EXPECT_GT(mover.memory_sent(), Bytes{});
  EXPECT_TRUE(destination.matches_reference(spec));
}

class MonitorTest : public ::testing::Test {
 protected:
  void qemu_says(const std::string& text) {
    ASSERT_EQ(::write(ends.second.get(), text.data(), text.size()), text.size());
    monitor.on_readable();
  }

  std::pair<Descriptor, Descriptor> ends = hypervisor::socket_pair();
  std::vector<std::string> heard;
  qemu::Monitor monitor{std::move(ends.first), [this](const std::string& name, const auto&) { heard.push_back(name); }};
};

TEST_F(MonitorTest, MatchesAnswersToCommandsAmongEventsAndBrokenLines) {
  monitor.post({.name = "cont", .on_error = [this](const std::string& why) { heard.push_back(why); }});
  qemu_says("{\"return\": {}}\r\n{\"event\": \"STOP\"}\r\n{\"error\": {\"de");
  EXPECT_FALSE(monitor.idle());
  qemu_says("sc\": \"not yet\"}}\r\n");
  EXPECT_TRUE(monitor.idle());
  EXPECT_THAT(heard, ElementsAre("STOP", "not yet"));
}

TEST_F(MonitorTest, SaysThatAQemuIsTooOldOrHasGone) {
  EXPECT_THAT([&] { qemu_says("{\"QMP\": {\"version\": {\"qemu\": {\"major\": 7, \"minor\": 2, \"micro\": 1}}}}\n"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("QEMU 7.2.1; install version 10")));
  ends.second = {};
  EXPECT_THAT([&] { monitor.on_readable(); }, ThrowsMessage<std::runtime_error>(HasSubstr("QEMU has exited")));
}

}  // namespace
}  // namespace baton::contract
