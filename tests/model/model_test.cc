// Byte-free VMs, driven by hand as an agent would drive them.
#include <gmock/gmock.h>

#include "hypervisor/shape.h"
#include "simulation/model/event_queue.h"
#include "simulation/model/hypervisor.h"
#include "tests/support/text_format.h"

namespace baton::model {
namespace {

using State = Process::State;
using testing::ElementsAre;
using testing::IsEmpty;

const VmName kVm{"vm"};

// A host, and what its agent and its observer have heard.
struct Host : hypervisor::Hypervisor::Listener, Observer {
  explicit Host(EventQueue& queue) : queue(queue), vms(queue, *this) { vms.adopt(*this); }

  void on_vm_event(const VmName&, const vm::Event& event) override { last[event.kind_case()] = event; }
  void on_vm_exit(const VmName&) override {}
  void on_declare(const VmName&, uint32_t, uint64_t generation) override { declared.push_back(generation); }
  void on_loaded(const VmName&, AttemptNumber, uint32_t, uint64_t generation) override { loaded.push_back(generation); }
  void on_confirmed(const VmName&, uint64_t sequence) override { confirmed = sequence; }
  void on_misuse(const VmName&, std::string_view what) override { misuses.emplace_back(what); }

  void send(const std::string& command, int attempt = 1) {
    vms.send(kVm, parse<vm::Command>("attempt: " + std::to_string(attempt) + " " + command));
    queue.run_until(queue.now() + 1ms);
  }
  void launch(const std::string& command) {
    vms.launch(kVm, "simulated");
    queue.run_until(queue.now() + 10ms);
    send(command);
  }
  State state() const { return vms.find(kVm)->state(); }

  EventQueue& queue;
  Hypervisor vms;
  std::map<vm::Event::KindCase, vm::Event> last;
  std::vector<uint64_t> declared;
  std::vector<uint64_t> loaded;
  uint64_t confirmed = 0;
  std::vector<std::string> misuses;
};

class ModelTest : public testing::Test {
 protected:
  struct Sent {
    peer::Chunk chunk;
    Payload payload;
  };

  void begin(const std::string& device_behaviour = "") {
    const std::string spec =
        "spec { memory_bytes: 4194304 behaviour { dirty_bytes_per_s: 1e6 hot_fraction: 0.5 }"
        " devices { count: 1 initial_bytes: 1000 state_bytes: 20000 final_bytes: 100 behaviour {" +
        device_behaviour + "} } }";
    source.launch("start { claim: 1 " + spec + " epoch: 1 first_boot: true }");
    destination.launch("receive { " + spec + " epoch: 2 }");
    source.send("begin_precopy { migration: 'm' }");
  }

  void wait(Duration time) { queue.run_until(queue.now() + time); }

  std::vector<Sent> take_round() {
    std::vector<Sent> round;
    hypervisor::DirtyLog& log = source.vms.dirty_log(kVm);
    log.begin_round();
    while (!log.round_left().none()) {
      peer::Chunk chunk;
      log.take(1_MiB, chunk);
      if (chunk.bytes() > 0) round.push_back({chunk, source.vms.payload(kVm, chunk)});
    }
    return round;
  }

  void land(const std::vector<Sent>& chunks) {
    for (const Sent& sent : chunks) destination.vms.land(kVm, sent.chunk, sent.payload);
  }

  void copy_device() {
    source.send("read { devices { limit: 65536 } }");
    peer::Chunk chunk;
    chunk.set_device(0);
    chunk.set_offset(copied);
    chunk.set_bytes(source.last[vm::Event::kDevices].devices().devices(0).offset() - copied);
    land({{chunk, source.vms.payload(kVm, chunk)}});
    copied += chunk.bytes();
    destination.send("load { devices { offset: " + std::to_string(copied) + " } }");
  }

  void stop() {
    source.send("pause { budget_us: 300000 }");
    source.send("stop_copy {}");
  }

  std::string seal() { return source.last[vm::Event::kStopped].stopped().seal().ShortDebugString(); }

  // Sends the rest, and says whether the destination's digest is the source's.
  bool finishes_intact() {
    stop();
    land(take_round());
    copy_device();
    peer::Finish finish;
    finish.add_stream_ends(copied);
    finish.set_machine_state(source.last[vm::Event::kStopped].stopped().machine_state());
    destination.send("verify { " + finish.ShortDebugString() + " }");
    EXPECT_TRUE(destination.last.contains(vm::Event::kVerified));
    return destination.last[vm::Event::kVerified].verified().ShortDebugString() == seal();
  }

  EventQueue queue;
  Host source{queue};
  Host destination{queue};
  uint64_t copied = 0;
};

TEST_F(ModelTest, MovesWhenEveryChunkLandsOnce) {
  begin();
  land(take_round());
  wait(1s);
  ASSERT_TRUE(finishes_intact());
  source.send("give_up { seal { " + seal() + " } }");
  destination.send("run { " + seal() + " }");
  EXPECT_EQ(source.state(), State::kGivenUp);
  EXPECT_EQ(destination.last[vm::Event::kRunning].running().arrived_by(), 1);
  EXPECT_THAT(destination.misuses, IsEmpty());
}

TEST_F(ModelTest, NoticesALostChunk) {
  begin();
  auto round = take_round();
  round.pop_back();
  land(round);
  EXPECT_FALSE(finishes_intact());
}

TEST_F(ModelTest, NoticesARepeatedChunk) {
  begin();
  auto round = take_round();
  round.push_back(round.front());
  land(round);
  EXPECT_FALSE(finishes_intact());
}

TEST_F(ModelTest, NoticesARoundThatOvertakesTheOneBefore) {
  begin();
  const auto first = take_round();
  wait(1s);
  land(take_round());
  land(first);
  EXPECT_FALSE(finishes_intact());
}

TEST_F(ModelTest, DirtiesNoMoreThanItsHotSetAndLessWhenThrottled) {
  begin();
  hypervisor::DirtyLog& log = source.vms.dirty_log(kVm);
  wait(60s);
  EXPECT_EQ(log.dirtied(), 2_MiB);
  source.send("throttle: 99");
  log.begin_round();
  wait(10s);
  EXPECT_NEAR(log.dirtied().real(), 1e5, 1e4);
}

TEST_F(ModelTest, AGuestThatWorksInPhasesDirtiesNothingWhileItRests) {
  source.launch(
      "start { claim: 1 epoch: 1 first_boot: true spec { memory_bytes: 4000000000 "
      "behaviour { dirty_bytes_per_s: 1e6 hot_fraction: 1 period_ms: 4000 busy_share: 0.25 } } }");
  source.send("begin_precopy { migration: 'm' }");
  hypervisor::DirtyLog& log = source.vms.dirty_log(kVm);
  wait(1s);
  EXPECT_NEAR(log.dirtied().real(), 4e6, 5e4);
  log.begin_round();
  wait(2900ms);
  EXPECT_EQ(log.dirtied(), Bytes{});
  wait(600ms);
  EXPECT_NEAR(log.dirtied().real(), 2e6, 1e5);
}

TEST_F(ModelTest, TakesNothingMoreWhileItLoadsABatch) {
  begin("load_ms: 500");
  copy_device();
  const auto busy = destination.last[vm::Event::kLoading].loading().devices(0);
  EXPECT_TRUE(busy.has_newest_batch());
  EXPECT_LT(busy.taken(), 2000);
  EXPECT_EQ(busy.loaded(), 0);
  wait(500ms);
  EXPECT_EQ(destination.last[vm::Event::kLoading].loading().devices(0).loaded(), copied);
  EXPECT_THAT(destination.loaded, ElementsAre(0));
}

TEST_F(ModelTest, ARetryKeepsTheScheduleAndSkipsWhatFellBetweenAttempts) {
  begin("regrow { bytes: 10 chance: 1 first_ms: 100 every_ms: 1000 times: 2 }");
  wait(200ms);
  source.send("renounce {}");
  wait(3s);
  source.send("begin_precopy { migration: 'm' }", 2);
  EXPECT_THAT(source.declared, ElementsAre(0, 1, 1));
  wait(10s);
  EXPECT_THAT(source.declared, ElementsAre(0, 1, 1, 2));
}

TEST_F(ModelTest, ThrottlingSlowsAGuestDrivenTimer) {
  begin("regrow { bytes: 10 chance: 1 first_ms: 1000 every_ms: 1000 }");
  source.send("throttle: 75");
  wait(9s);
  EXPECT_THAT(source.declared, ElementsAre(0, 1, 2));
}

TEST_F(ModelTest, TheWatchdogResumesWithinTheBudgetAndEndsTheAttempt) {
  begin();
  stop();
  wait(295ms);
  EXPECT_TRUE(source.last[vm::Event::kResumed].resumed().attempt_over());
  source.send("give_up { seal { " + seal() + " } }");
  EXPECT_EQ(source.state(), State::kRunning);
}

TEST_F(ModelTest, AHungDeviceEndsTheAttemptAndEachAgentHearsOfItUntilItWakes) {
  begin();
  const auto wake = source.vms.hang_device(kVm, 0);
  source.send("pause { budget_us: 300000 }");
  wait(300ms);
  EXPECT_EQ(source.state(), State::kRunning);
  EXPECT_FALSE(source.last.contains(vm::Event::kPaused));
  wait(2s);
  EXPECT_EQ(source.last[vm::Event::kHung].attempt(), 1);
  EXPECT_EQ(source.vms.find(kVm)->attempt().value, 0);

  source.last.clear();
  source.vms.lose_agent();
  source.vms.adopt(source);
  wait(1ms);
  EXPECT_THAT(source.last[vm::Event::kHung].faulty_devices(), ElementsAre(0));
  wake();
  wait(1ms);
  EXPECT_THAT(source.last[vm::Event::kHung].faulty_devices(), IsEmpty());
}

TEST_F(ModelTest, WithoutAnAgentOneThatGaveUpStaysPausedAndOneThatNeverRanExits) {
  begin();
  stop();
  source.send("give_up { seal { " + seal() + " } }");
  source.vms.lose_agent();
  destination.vms.lose_agent();
  wait(1s);
  EXPECT_THAT(destination.vms.adopt(destination), IsEmpty());
  EXPECT_THAT(source.vms.adopt(source), ElementsAre(kVm));
  wait(1ms);
  EXPECT_EQ(source.last[vm::Event::kFound].found().gave_up_to(), 1);
}

TEST_F(ModelTest, ConfirmsAWriteOnlyOnceTheJournalHasItAndThenIdlesWithNoTimer) {
  begin();
  source.vms.write(kVm, 7);
  // The append has been answered, but not the look that follows it.
  wait(Options{}.storage_delay * 3 / 2);
  EXPECT_EQ(source.confirmed, 0);
  wait(Options{}.storage_delay);
  EXPECT_EQ(source.confirmed, 1);
  wait(1s);
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace baton::model
