// When a host gives up on its controller.
#include "host/session.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/simulator/world/machine.h"

namespace baton::host {
namespace {

struct Calls final : Controllers, Controllers::Listener {
  void connect(const std::string& address, Controllers::Listener& /*listener*/) override { made.push_back(address); }
  void disconnect() override {}
  void send(cluster::HostMessage /*message*/) override {}
  void on_controller_message(const cluster::ControllerMessage& /*message*/) override {}
  void on_controller_lost(const std::string& /*why*/) override {}

  std::vector<std::string> made;
};

// A host of a large fleet, attached to the first controller that it called, which then falls silent.
struct Abandoned {
  explicit Abandoned(uint64_t instance) : options{.controllers = {"a", "b", "c", "d"}, .instance = instance} {
    session.advance(now);
    cluster::ControllerMessage message;
    message.mutable_welcome()->set_run(1);
    session.on_message(now, message);
    cluster::ControllerHeartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_heartbeat_ms(4000);
    heartbeat.set_silence_ms(6000);
    heartbeat.set_spread_ms(4000);
    heartbeat.set_fallback(fallback());
    session.on_message(now, message);
  }

  std::string fallback() const { return calls.made.front() == "a" ? "b" : "a"; }

  void wait(Duration time) {
    const Time end = now + time;
    while (now < end) now = std::min(session.advance(now), end);
    session.advance(now);
  }

  const Options options;
  Calls calls;
  simulator::Machine machine;
  Session session{options, calls, calls, machine};
  Time now{1h};
};

constexpr uint64_t kHosts = 100;

TEST(Session, CallsTheFallbackAsSoonAsTheSilenceThatItWasToldOfHasPassed) {
  Abandoned host{0};
  host.wait(5900ms);
  EXPECT_TRUE(host.session.attached());
  host.wait(400ms);
  EXPECT_EQ(host.calls.made.back(), host.fallback());
}

TEST(Session, CallsTheControllerThatItLostOnlyAfterEveryOther) {
  for (uint64_t instance = 0; instance < kHosts; ++instance) {
    Abandoned host{instance};
    host.wait(2min);
    const std::vector<std::string>& made = host.calls.made;
    ASSERT_GE(made.size(), 5);
    ASSERT_EQ(std::set(made.begin(), made.begin() + 4).size(), 4);
    ASSERT_EQ(made[4], made[0]);
  }
}

TEST(Session, CallsAnotherPromptlyOnceItHasWaitedOutACall) {
  for (uint64_t instance = 0; instance < kHosts; ++instance) {
    Abandoned host{instance};
    host.wait(6s + 10s + 1s);
    ASSERT_EQ(host.calls.made.size(), 3);
  }
}

TEST(Session, DoublesItsPatienceAfterEachRoundOfSilentControllers) {
  for (const uint32_t processes : {0, 1}) {
    const Options options{.controllers = {"a", "b", "c"}, .instance = 1};
    Calls calls;
    simulator::Machine machine;
    Session session{options, calls, calls, machine, [=](cluster::Hello& hello) { hello.set_processes(processes); }};
    std::vector<int64_t> whole_seconds;
    Time called_at{1h};
    for (Time now = session.advance(called_at); whole_seconds.size() < 14;) {
      const size_t before = calls.made.size();
      const Time next = session.advance(now);
      if (calls.made.size() > before) whole_seconds.push_back((now - std::exchange(called_at, now)) / 1s);
      now = next;
    }
    EXPECT_EQ(whole_seconds, (std::vector<int64_t>{2, 2, 2, 4, 4, 4, 8, 8, 8, 16, 16, 16, 16, 16}));
  }
}

TEST(Session, HoldsItsLockIfItIsWelcomedAfterAChallengeThatItCouldNotMeet) {
  const Options options{.controllers = {"a"}, .instance = 1};
  Calls calls;
  simulator::Machine machine;
  Session session{options, calls, calls, machine};
  const Time now{1h};
  session.advance(now);
  cluster::ControllerMessage message;
  message.mutable_challenge()->set_revision(1);
  message.mutable_challenge()->mutable_machine()->set_boot_id("another machine's");
  session.on_message(now, message);
  session.advance(now);
  ASSERT_FALSE(machine.agents_lock);

  message.mutable_welcome()->set_run(1);
  session.on_message(now, message);
  EXPECT_TRUE(machine.agents_lock);
}

TEST(RestartCheck, TakesOverARunThatTheStoreLacksOnlyOnProof) {
  simulator::Machine machine;
  machine.install("serial");
  cluster::Machine earlier = machine.describe();
  earlier.set_lock_id(7);
  size_t hidden = 1;
  machine.count_others = [&](uint32_t lock_id) { return lock_id == 7 ? hidden : 0; };
  const auto takes_over = [&] { return RestartCheck(machine, /*lock_id=*/1).has_taken_over(RunNumber{5}, earlier); };

  EXPECT_FALSE(takes_over());
  hidden = 0;
  EXPECT_TRUE(takes_over());
  machine.description.set_lock_files(0, "container");
  EXPECT_FALSE(takes_over());
  machine.reboot();
  EXPECT_TRUE(takes_over());
  machine.install("another serial");
  EXPECT_FALSE(takes_over());
}

TEST(RestartCheck, ARebootIsNoProofWhereAContainerCouldHideARunThatTheStoreHasLost) {
  const auto gets_in = [](bool was_isolated, bool is_isolated, bool may_lack_later_run) {
    simulator::Machine machine;
    machine.install("serial");
    machine.description.set_isolated(was_isolated);
    cluster::Challenge challenge;
    challenge.set_revision(1);
    challenge.set_may_lack_later_run(may_lack_later_run);
    *challenge.mutable_machine() = machine.describe();
    machine.reboot();
    machine.description.set_isolated(is_isolated);
    RestartCheck check{machine, /*lock_id=*/1};
    check.examine(challenge);
    return check.obstacle().empty();
  };
  for (const bool in_doubt : {false, true}) {
    EXPECT_TRUE(gets_in(/*was_isolated=*/false, /*is_isolated=*/false, in_doubt));
    EXPECT_FALSE(gets_in(/*was_isolated=*/false, /*is_isolated=*/true, in_doubt));
    EXPECT_EQ(gets_in(/*was_isolated=*/true, /*is_isolated=*/false, in_doubt), !in_doubt);
    EXPECT_EQ(gets_in(/*was_isolated=*/true, /*is_isolated=*/true, in_doubt), !in_doubt);
  }
}

TEST(RestartCheck, AnAgentInAContainerTakesOverFromAnOlderVersionOnceItsLocksAreFree) {
  for (const bool reboots : {false, true}) {
    simulator::Machine machine;
    machine.install("serial");
    machine.description.set_isolated(true);
    cluster::Challenge challenge;
    challenge.set_revision(1);
    *challenge.mutable_machine() = machine.describe();
    challenge.mutable_machine()->clear_isolated();
    if (reboots) machine.reboot();
    size_t others = 1;
    machine.count_others = [&](uint32_t /*lock_id*/) { return others; };
    RestartCheck check{machine, /*lock_id=*/1};
    check.examine(challenge);
    EXPECT_NE(check.obstacle(), "");
    others = 0;
    check.examine(challenge);
    EXPECT_EQ(check.obstacle(), "");
  }
}

}  // namespace
}  // namespace baton::host
