// The handover over a backend that finishes nothing until the test says so, as one behind a monitor socket may.
#include "hypervisor/handover/handover.h"

#include <gmock/gmock.h>

#include "tests/support/text_format.h"

namespace baton::handover {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// It notes, in one list, the work that it is given and the events that it tells.
class SlowBackend : public ::testing::Test, Backend, Sender, Receiver {
 protected:
  using Log = std::vector<std::string>;

  Log send(const std::string& text) {
    handover.on_command(parse<vm::Command>("attempt: 1 " + text));
    return after(0s);
  }
  Log after(Duration time) {
    now_ += time;
    handover.on_time();
    return std::exchange(log_, {});
  }
  Log finish_work() {
    busy_ = starting_ = false;
    return after(0s);
  }
  Log finish_digest() {
    digest_.emplace().set_digest(7);
    return after(0s);
  }
  void begin_precopy() {
    send("start {}");
    finish_work();
    send("begin_precopy {}");
    finish_work();
  }
  void pause() {
    begin_precopy();
    send("pause { budget_us: 300000 }");
    finish_work();
  }

  Handover handover{*this};

 private:
  void work(const std::string& what, bool& unfinished) {
    log_.push_back(what + "()");
    unfinished = true;
  }

  Time now() const override { return now_; }
  void tell_agent(vm::Event event) override {
    log_.push_back(vm::Event::descriptor()->FindFieldByNumber(event.kind_case())->name());
  }
  std::string boot(const vm::Start&, Bytes) override { return work("boot", starting_), "boot"; }
  Receiver& receive(uint64_t, const vm::Receive&, Bytes) override { return work("receive", starting_), *this; }
  void arrive(uint64_t) override { work("arrive", starting_); }
  bool starting() const override { return starting_; }
  Sender& sender() override { return *this; }
  const v1::VmSpec& spec() const override { return v1::VmSpec::default_instance(); }

  bool busy() const override { return busy_; }
  std::vector<uint32_t> hung() const override { return {}; }
  vm::Devices take_statuses() override { return {}; }
  Duration time_to_reach() const override { return {}; }
  Duration time_to_resume() const override { return 5ms; }
  void open(uint64_t, const vm::BeginPrecopy&) override {}
  void close() override { work("close", starting_); }
  void start_streams() override { work("start_streams", busy_); }
  void query() override { work("query", busy_); }
  Time stop() override { return work("stop", busy_), now_; }
  void read(const vm::Read&) override { log_.emplace_back("read()"); }
  void throttle(uint32_t) override {}
  void resume() override { work("resume", starting_); }
  void save() override { log_.emplace_back("save()"); }
  std::optional<vm::Stopped> saved() override {
    if (!digest_) return std::nullopt;
    vm::Stopped stopped;
    *stopped.mutable_seal() = *digest_;
    return stopped;
  }

  void load(const vm::Load&) override {}
  void finish(const peer::Finish&) override {}
  std::optional<peer::Seal> digest() override { return digest_; }

  Time now_{1h};
  bool busy_ = false;
  bool starting_ = false;
  std::optional<peer::Seal> digest_;
  Log log_;
};

TEST_F(SlowBackend, AGuestIsSaidToRunOnlyOnceItDoes) {
  EXPECT_THAT(send("start {}"), ElementsAre("boot()"));
  EXPECT_THAT(send("begin_precopy {}"), IsEmpty());
  EXPECT_THAT(finish_work(), ElementsAre("running", "start_streams()"));
  EXPECT_THAT(finish_work(), ElementsAre("precopying"));
}

TEST_F(SlowBackend, TheWatchdogUndoesAStopThatNeverFinishes) {
  begin_precopy();
  EXPECT_THAT(send("pause { budget_us: 300000 }"), ElementsAre("stop()"));
  EXPECT_THAT(send("stop_copy {}"), IsEmpty());
  EXPECT_THAT(after(249ms), IsEmpty());
  EXPECT_THAT(after(1ms), ElementsAre("resume()"));
  EXPECT_THAT(finish_work(), ElementsAre("resumed"));
}

TEST_F(SlowBackend, ASecondPauseWaitsForTheGuestToRun) {
  pause();
  EXPECT_THAT(send("resume {}"), ElementsAre("resume()"));
  EXPECT_THAT(send("pause { budget_us: 300000 }"), IsEmpty());
  EXPECT_THAT(finish_work(), ElementsAre("resumed", "stop()"));
}

TEST_F(SlowBackend, ReadsGoOnWhileItSaves) {
  pause();
  EXPECT_THAT(send("stop_copy {}"), ElementsAre("save()"));
  EXPECT_THAT(send("read {}"), ElementsAre("read()"));
  EXPECT_THAT(finish_digest(), ElementsAre("stopped"));
  EXPECT_THAT(send("give_up { seal { digest: 7 } }"), ElementsAre("gave_up"));
  EXPECT_THAT(after(1h), IsEmpty());
}

TEST_F(SlowBackend, ItDoesNotGiveUpBeforeItHasSaved) {
  pause();
  send("stop_copy {}");
  EXPECT_THAT(send("give_up { seal {} }"), ElementsAre("close()"));
  EXPECT_THAT(finish_digest(), IsEmpty());
  EXPECT_THAT(finish_work(), ElementsAre("resumed"));
}

TEST_F(SlowBackend, TheNextAgentHearsNothingThatWasMeantForTheLast) {
  pause();
  EXPECT_THAT(send("renounce {}"), ElementsAre("close()"));
  EXPECT_TRUE(handover.on_agent_lost());
  handover.on_new_agent();
  EXPECT_THAT(finish_work(), ElementsAre("found"));
}

TEST_F(SlowBackend, AGrantedGuestOutlivesItsAgentThoughItHasYetToRun) {
  EXPECT_THAT(send("receive {}"), ElementsAre("receive()"));
  EXPECT_THAT(finish_work(), ElementsAre("receiving"));
  EXPECT_THAT(send("verify {}"), IsEmpty());
  EXPECT_THAT(finish_digest(), ElementsAre("verified"));
  EXPECT_THAT(send("run { digest: 7 }"), ElementsAre("arrive()"));
  EXPECT_TRUE(handover.on_agent_lost());
}

TEST_F(SlowBackend, ASuspendedGuestStaysStoppedWhateverBecomesOfItsAgent) {
  begin_precopy();
  EXPECT_THAT(send("suspend: true"), ElementsAre("failed", "close()", "stop()"));
  finish_work();
  EXPECT_TRUE(handover.on_agent_lost());
  handover.on_command(parse<vm::Command>("attempt: 2 begin_precopy {}"));
  handover.on_command(parse<vm::Command>("attempt: 2 renounce {}"));
  EXPECT_THAT(after(1h), ElementsAre("failed", "renounced"));
  EXPECT_TRUE(handover.standing().suspended());
  EXPECT_THAT(send("suspend: false"), ElementsAre("close()"));
}

}  // namespace
}  // namespace baton::handover
