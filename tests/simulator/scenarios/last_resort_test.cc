// VMs that cannot move live leave their hosts in a long pause or by a restart, if their owners allow that.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <thread>

#include "control/state/keys.h"
#include "tests/simulator/campaign.h"
#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

using control::Api;
using testing::ElementsAre;

// Each is the rest of a VM's spec. With two links of 8 MiB/s, none can move within a pause of 300 ms.
constexpr char kOutwritesTheLink[] = R"(
  devices { count: 2 model: 'a1' state_bytes: 8000000 behaviour { dirty_bytes_per_s: 1e11 } })";
constexpr char kResumesSlowly[] = "devices { count: 1 model: 'a1' initial_bytes: 4096 resume_ms: 900 }";
// There is never a moment at which all devices have been answered.
constexpr char kLivelocked[] = R"(
  devices { count: 4 model: 'a1' initial_bytes: 65536 can_regrow: true behaviour { load_ms: 400
    regrow { bytes: 4096 on: TIMER chance: 1 every_ms: 1000 stagger_ms: 250 device_driven: true } } })";
constexpr char kRegrowsFasterThanItLoads[] = R"(
  devices { count: 1 model: 'a1' initial_bytes: 65536 can_regrow: true behaviour { load_ms: 600
    regrow { bytes: 4096 on: TIMER chance: 1 every_ms: 400 device_driven: true } } })";
constexpr char kRegrowsAtEachPause[] = R"(
  devices { count: 1 model: 'a1' initial_bytes: 65536 can_regrow: true behaviour { load_ms: 500
    regrow { bytes: 4096 on: PAUSE chance: 1 } } })";

constexpr char kPause[] = "when_stuck: PAUSE longest_pause_ms: 10000";
constexpr char kRestart[] = "when_stuck: RESTART";

class Drained {
 public:
  Drained(const std::string& spec, const std::string& policy, v1::Protocol destinations = v1::PROTOCOL_REUSABLE)
      : stage(scenario_of(spec, policy, destinations), /*seed=*/1) {}

  void start(const std::string& more = "settings { deadline_ms: 30000 }") {
    client.change(&Api::start_drain, parse<v1::StartDrainRequest>("selector { hosts: 'host-0' } " + more));
  }
  void set_policy(const std::string& policy) {
    auto request = parse<v1::SetVmPolicyRequest>(
        "name: 'vm-0' fields: ['when_stuck', 'longest_pause_ms', 'restart_notice_ms'] policy {" + policy + "}");
    client.get(&Api::get_vm, "vm-0", [this, request](const absl::StatusOr<v1::Vm>& vm) mutable {
      request.set_etag(vm->etag());
      client.change(&Api::set_vm_policy, request);
    });
  }
  v1::Drain finish() {
    const auto& drains = world.records.drains;
    const auto is_over = [&] {
      return !drains.empty() && drains.begin()->second.drain().state() != v1::Drain::RUNNING;
    };
    EXPECT_TRUE(world.run_until(is_over, 10min));
    EXPECT_EQ(world.log.violation(), std::nullopt);
    return drains.begin()->second.drain();
  }
  void await_long_pause() {
    const auto is_paused = [&] { return record().attempt().long_pause() && !runs_on(); };
    ASSERT_TRUE(world.run_until(is_paused, 2min));
  }
  const cluster::VmRecord& record() const { return world.records.vms.at("vm-0"); }
  std::optional<HostName> runs_on() const { return stage.checkers.copies.running_on(vm_name(0)); }
  // Such as "METHOD_LIVE FAILED", oldest first.
  std::vector<std::string> moves() const {
    std::vector<std::string> all;
    for (const auto& [name, each] : world.records.migrations)
      all.push_back(v1::MoveMethod_Name(each.method()) + " " + v1::Migration::State_Name(each.state()));
    return all;
  }
  const v1::Migration& last() const { return world.records.migrations.rbegin()->second; }

  Stage stage;
  World& world = stage.world;
  Client client{world, "owner"};

 private:
  static Scenario scenario_of(const std::string& spec, const std::string& policy, v1::Protocol destinations) {
    Scenario scenario{.fleet = {.controllers = 2}};
    scenario.fleet.hosts.resize(4, {.link = Rate::of(8_MiB, 1s), .protocol = destinations});
    scenario.fleet.hosts[0].protocol = v1::PROTOCOL_REUSABLE;
    Scenario::Vm& vm = scenario.add_vm(host_name(0), 1_MiB);
    vm.spec.MergeFrom(parse<v1::VmSpec>(spec));
    vm.policy = parse<v1::VmPolicy>(policy);
    return scenario;
  }
};

class StuckVm : public testing::TestWithParam<const char*> {};

TEST_P(StuckVm, IsLeftBehindByDefault) {
  Drained drained(GetParam(), "");
  drained.start();
  EXPECT_EQ(drained.finish().hosts_emptied(), 0);
  EXPECT_THAT(drained.moves(), ElementsAre("METHOD_LIVE FAILED"));
}

TEST_P(StuckVm, LeavesInOneLongPause) {
  Drained drained(GetParam(), kPause);
  drained.start();
  const v1::Drain drain = drained.finish();
  EXPECT_THAT(drained.moves(), ElementsAre("METHOD_LIVE FAILED", "METHOD_LONG_PAUSE COMPLETED"));
  EXPECT_EQ(drained.last().tally().pauses_undone(), 0);
  EXPECT_EQ(drain.hosts_emptied(), 1);
  EXPECT_EQ(drain.vms_paused_long(), 1);
}

TEST_P(StuckVm, IsRestartedElsewhere) {
  Drained drained(GetParam(), kRestart);
  drained.start();
  EXPECT_EQ(drained.finish().vms_restarted(), 1);
  EXPECT_THAT(drained.moves(), ElementsAre("METHOD_LIVE FAILED", "METHOD_RESTART RELOCATED"));
  EXPECT_EQ(drained.runs_on(), HostName{drained.last().destination()});
}

// The live migration would otherwise go on for a minute before it gave up.
TEST_P(StuckVm, LeavesWithinTheDrainsTimeLimit) {
  for (const char* policy : {kPause, "when_stuck: RESTART restart_notice_ms: 20000"}) {
    Drained drained(GetParam(), policy);
    drained.start("limits { time_limit_ms: 40000 }");
    EXPECT_EQ(drained.finish().state(), v1::Drain::FINISHED) << policy;
  }
}

INSTANTIATE_TEST_SUITE_P(EachCause, StuckVm,
                         testing::Values(kOutwritesTheLink, kResumesSlowly, kLivelocked, kRegrowsFasterThanItLoads,
                                         kRegrowsAtEachPause),
                         [](const auto& each) { return std::to_string(each.index); });

TEST(LongPause, AsksALegacyDestinationOnlyOnceNoDeviceCanRegrow) {
  Drained drained(kRegrowsAtEachPause, kPause, v1::PROTOCOL_LEGACY);
  drained.start();
  EXPECT_EQ(drained.finish().vms_paused_long(), 1);
  EXPECT_EQ(drained.last().attempts(), 1);
}

// Expected to fail: by the time that it could pause, too many batches wait to be loaded (journal/last-resorts.md).
TEST(LongPause, MovesAVmWhoseDeviceRegrowsManyTimesFasterThanItLoads) {
  Drained drained(R"(
    devices { count: 1 model: 'a1' initial_bytes: 65536 can_regrow: true behaviour { load_ms: 600
      regrow { bytes: 4096 on: TIMER chance: 1 every_ms: 100 device_driven: true } } })",
                  kPause);
  drained.start();
  const v1::Drain drain = drained.finish();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drain.vms_paused_long(), 1), "vms_paused_long");
}

TEST(LongPause, SendsNoRoundThatCannotShortenIt) {
  Drained drained(kOutwritesTheLink, kPause);
  drained.start();
  drained.finish();
  drained.world.run_for(1s);
  EXPECT_LT(drained.last().tally().sent_bytes(), 2.2 * 17e6);
}

// The first round takes 15 s and leaves 7 s of state, so a second looks worth trying.
constexpr char kOutwritesTheLinkInPart[] = R"(memory_bytes: 67108864
  devices { count: 2 model: 'a1' state_bytes: 30000000 behaviour { dirty_bytes_per_s: 1e11 } })";

TEST(LongPause, FollowsItsLastRoundAtOnce) {
  Drained drained(kOutwritesTheLinkInPart, "when_stuck: PAUSE longest_pause_ms: 20000");
  drained.start();
  ASSERT_TRUE(drained.world.run_until([&] { return drained.record().attempt().long_pause(); }, 2min));
  const Time began = drained.world.now();
  EXPECT_EQ(drained.finish().vms_paused_long(), 1);
  const Duration took = drained.world.now() - began;
  drained.world.run_for(1s);
  const Bytes sent{drained.last().tally().sent_bytes()};
  EXPECT_LT(took, Rate::of(8_MiB, 1s).time_for(sent) + 1s);
}

TEST(LongPause, SendsNoRoundThatWouldLeaveNoTimeForIt) {
  Drained drained(kOutwritesTheLinkInPart, "when_stuck: PAUSE longest_pause_ms: 20000");
  drained.start("settings { deadline_ms: 8000 }");
  EXPECT_EQ(drained.finish().vms_paused_long(), 1);
}

TEST(LongPause, ThatCannotFitItsLimitIsNeverBegun) {
  Drained drained(kResumesSlowly, "when_stuck: PAUSE longest_pause_ms: 1000");
  drained.start("overrides { budget: true }");
  const v1::Drain drain = drained.finish();
  EXPECT_THAT(drained.moves(), ElementsAre("METHOD_LIVE FAILED", "METHOD_LONG_PAUSE FAILED"));
  EXPECT_EQ(drained.last().tally().guest_lost_us(), 0);
  EXPECT_THAT(drain.blockers(0).failure().advice(), testing::HasSubstr("--longest-pause"));
}

// The first copy takes over 2 s, and the pause 2 s more. The deadline is 1 s and the limit of 3 s.
TEST(LongPause, ThatItsDeadlineWouldCutShortIsNeverBegun) {
  Drained drained(kOutwritesTheLink, "when_stuck: PAUSE longest_pause_ms: 3000");
  drained.start("settings { deadline_ms: 1000 }");
  drained.finish();
  EXPECT_EQ(drained.last().tally().guest_lost_us(), 0);
  EXPECT_EQ(drained.moves().back(), "METHOD_LONG_PAUSE FAILED");
  EXPECT_EQ(drained.last().failure().reason(), v1::REASON_DEADLINE);
  EXPECT_THAT(drained.last().failure().detail(), testing::HasSubstr("too little of its deadline"));
}

TEST(LongPause, DoesNotWaitForAnAnswerThatWouldComeAfterItsDeadline) {
  constexpr char kSpec[] = R"(
    devices { count: 1 model: 'a1' initial_bytes: 65536 can_regrow: true behaviour { load_ms: 3000
      regrow { bytes: 4096 on: PAUSE chance: 1 } } })";
  Drained drained(kSpec, "when_stuck: PAUSE longest_pause_ms: 4500");
  drained.start("settings { deadline_ms: 1000 }");
  drained.finish();
  EXPECT_EQ(drained.moves().back(), "METHOD_LONG_PAUSE FAILED");
  EXPECT_LT(drained.last().tally().guest_lost_us(), 100'000);
}

TEST(LongPause, EndsWithinItsLimitIfItsDestinationDiesAndIsTriedOnceMore) {
  Drained drained(kOutwritesTheLink, kPause);
  drained.start();
  drained.await_long_pause();
  const HostName destination{drained.record().attempt().destination()};
  drained.world.faults.begin(destination);
  drained.world.host(destination).crash(/*power_lost=*/true);
  EXPECT_TRUE(drained.world.run_until([&] { return drained.runs_on() == HostName{"host-0"}; }, 10s));
  drained.world.host(destination).start_agent();
  EXPECT_EQ(drained.finish().state(), v1::Drain::FINISHED);
  EXPECT_THAT(drained.moves(),
              ElementsAre("METHOD_LIVE FAILED", "METHOD_LONG_PAUSE FAILED", "METHOD_LONG_PAUSE COMPLETED"));
}

TEST(LongPause, IsUndoneAtOnceIfItsOwnerWithdrawsIt) {
  Drained drained(kOutwritesTheLink, kPause);
  drained.start();
  drained.await_long_pause();
  drained.set_policy("");
  EXPECT_TRUE(drained.world.run_until([&] { return drained.runs_on() == HostName{"host-0"}; }, 200ms));
  EXPECT_EQ(drained.finish().vms_blocked(), 1);
  EXPECT_EQ(drained.last().failure().detail(), "the VM's policy no longer allows it");
}

TEST(LongPause, IsUndoneAtOnceIfItNoLongerFitsItsOwnersLimit) {
  Drained drained(kOutwritesTheLink, kPause);
  drained.start();
  drained.await_long_pause();
  drained.set_policy("when_stuck: PAUSE longest_pause_ms: 1000");
  EXPECT_TRUE(drained.world.run_until([&] { return drained.runs_on() == HostName{"host-0"}; }, 200ms));
  EXPECT_EQ(drained.finish().vms_blocked(), 1);
}

TEST(LongPause, GoesOnIfItStillFitsItsOwnersLowerLimit) {
  Drained drained(kOutwritesTheLink, kPause);
  drained.start();
  drained.await_long_pause();
  drained.set_policy("when_stuck: PAUSE longest_pause_ms: 8000");
  drained.finish();
  EXPECT_THAT(drained.moves(), ElementsAre("METHOD_LIVE FAILED", "METHOD_LONG_PAUSE COMPLETED"));
  EXPECT_EQ(drained.last().tally().pauses_undone(), 0);
}

TEST(LastResort, GoesOnWhenThePlannerIsKilled) {
  for (const char* policy : {kPause, kRestart}) {
    Drained drained(kOutwritesTheLink, policy);
    World& world = drained.world;
    drained.start();
    ASSERT_TRUE(world.run_until([&] { return world.records.migrations.size() == 2; }, 2min));
    world.faults.begin(FaultHistory::kControlPlane);
    for (Controller& controller : world.controllers) {
      if (controller.node().name == world.store.entries().at(control::keys::kPlanner).value)
        controller.stop(/*power_lost=*/false);
    }
    EXPECT_EQ(drained.finish().state(), v1::Drain::FINISHED) << policy;
    EXPECT_EQ(drained.moves().size(), 2) << policy;
  }
}

TEST(Simulator, LastResortsKeepEveryPromiseThroughFaults) {
  const CampaignResult result = run_campaign({.migrations = BATON_SANITIZED ? 100U : 6'000U,
                                              .threads = std::thread::hardware_concurrency(),
                                              .trial = run_last_resort_trial});
  ASSERT_THAT(result.violations, testing::IsEmpty());
  if (BATON_SANITIZED) return;
  for (const std::string branch :
       {"METHOD_LONG_PAUSE COMPLETED", "METHOD_LONG_PAUSE FAILED", "METHOD_RESTART RELOCATED", "METHOD_RESTART FAILED",
        "notice given", "pause called off", "shutdown called off"})
    EXPECT_TRUE(result.coverage.contains("last resort/" + branch)) << branch;
}

}  // namespace
}  // namespace baton::simulator
