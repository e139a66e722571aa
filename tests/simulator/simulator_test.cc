// The simulator as CI runs it. docs/testing.md says what to do when a seed fails.
#include <gmock/gmock.h>

#include <sstream>
#include <thread>

#include "tests/simulator/alone.h"
#include "tests/simulator/campaign.h"
#include "tests/simulator/faults.h"

namespace baton::simulator {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Key;

// A run that reaches none of these would hold every promise and prove nothing.
constexpr std::array kRareBranches = {
    "aim/PHASE_SETUP",
    "aim/PHASE_PRECOPY",
    "aim/PHASE_PAUSED",
    "aim/PHASE_HANDOVER",
    "aim/PHASE_CLEANUP",
    "checker/legacy source switched over unready",
    "checker/overtaken copy resumed",
    "controller/attempt_withdrawn",
    "controller/controller_woke",
    "controller/drain_finished",
    "controller/host_back",
    "controller/host_unreachable",
    "controller/vm_reassigned",
    "drain/CANCELLED",
    "drain/PAUSED",
    "failed/REASON_CANCELLED",
    "failed/REASON_DEADLINE",
    "failed/REASON_INCOMPATIBLE",
    "failed/REASON_LEGACY_REGROWTH",
    "failed/REASON_NO_CAPACITY",
    "failed/REASON_PAUSE_BUDGET",
    "failed/REASON_PEER_LOST",
    "failed/REASON_STALLED",
    "fault/host gone for good",
    "host/adopted",
    "host/adopted_given_up",
    "host/checksum_mismatch",
    "host/pause_overran",
    "host/pause_undone",
    "host/process_failed",
    "host/reinstated",
    "host/stale_ack",
    "host/throttled",
    "host/waited_in_pause",
    "record/ARMED to FAILED",
    "record/ASKED to FAILED",
    "record/ASKED to MOVED",
    "record/OPEN to FAILED",
    "record/removed",
    "run/checkpoint",
    "run/replay",
    "run/resume",
};

TEST(Simulator, EveryPromiseHoldsThroughFaultsThatReachTheRareBranches) {
  // A sanitizer makes it ten times slower, and needs far fewer to find what it looks for.
  const uint64_t migrations = BATON_SANITIZED ? 1'000 : 20'000;
  const CampaignResult result =
      run_campaign({.migrations = migrations, .threads = std::thread::hardware_concurrency()});
  ASSERT_THAT(result.violations, IsEmpty());
  if (BATON_SANITIZED) return;
  for (const char* branch : kRareBranches) EXPECT_TRUE(result.coverage.contains(branch)) << branch;
  for (const FaultKind& kind : fault_kinds())
    EXPECT_THAT(result.coverage, Contains(Key("fault/" + std::string(kind.name))));
}

std::string trace_of(uint64_t seed) {
  std::ostringstream trace;
  run_trial(seed, {.out = &trace, .messages = true});
  return trace.str();
}

TEST(Simulator, ASeedReplaysExactly) {
  const std::string trace = trace_of(1);
  EXPECT_THAT(trace, testing::HasSubstr("RUNS from migration"));
  EXPECT_TRUE(trace == trace_of(1));
  EXPECT_FALSE(trace == trace_of(2));
}

TEST(Simulator, TracingChangesNothing) {
  std::ostringstream trace;
  EXPECT_EQ(run_trial(3).fingerprint, run_trial(3, {.out = &trace}).fingerprint);
}

TEST(Simulator, TheResultDoesNotDependOnTheThreads) {
  EXPECT_EQ(run_campaign({.migrations = 500, .threads = 1}).fingerprint,
            run_campaign({.migrations = 500, .threads = 3}).fingerprint);
}

Alone with_one_device(double load_ms) {
  Alone alone{.link = Rate::of(100_MiB, 1s)};
  alone.spec.set_memory_bytes((50_MiB).count());
  v1::DeviceGroup& device = *alone.spec.add_devices();
  device.set_count(1);
  device.set_model("a1");
  device.set_initial_bytes((64_KiB).count());
  device.mutable_behaviour()->set_load_ms(load_ms);
  alone.settings.set_deadline_ms(20'000);
  return alone;
}

TEST(Alone, AVmMovesNoFasterThanItsLink) {
  const AloneResult result = migrate_alone(with_one_device(10));
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.state(), v1::Migration::COMPLETED);
  EXPECT_GE(result.migration.finished_at() - result.migration.started_at(), 500);
  EXPECT_GE(result.migration.tally().sent_bytes(), (50_MiB).count());
}

TEST(Alone, ABudgetThatTheDistanceAloneExceedsIsRefusedByHalfTheDeadline) {
  Alone alone = with_one_device(10);
  alone.network.delay = 10ms;
  alone.settings.set_pause_budget_ms(20);
  const AloneResult result = migrate_alone(alone);
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_LE(result.migration.finished_at() - result.migration.started_at(), 10'000);
}

Alone easy_with_loads_back_to_back() {
  Alone alone = with_one_device(600);
  alone.easy = true;
  alone.settings.set_deadline_ms(60'000);
  alone.spec.mutable_devices(0)->set_can_regrow(true);
  v1::Regrowth& regrowth = *alone.spec.mutable_devices(0)->mutable_behaviour()->add_regrow();
  regrowth.set_bytes(1000);
  regrowth.set_on(v1::Regrowth::ACK_IN_FLIGHT);
  regrowth.set_chance(1);
  regrowth.set_times(11);
  return alone;
}

TEST(BoundOnProgress, AllowsForLoadsThatNoServiceCouldOverlap) {
  const AloneResult result = migrate_alone(easy_with_loads_back_to_back());
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_GE(result.migration.finished_at() - result.migration.started_at(), 7'200);
}

TEST(BoundOnProgress, AllowsOnlyASecondMoreThanThose) {
  Alone alone = easy_with_loads_back_to_back();
  alone.link = Rate::of(5_MiB, 1s);
  EXPECT_THAT(migrate_alone(alone).violation.value_or(""), testing::HasSubstr("unfinished after 8.2 s"));
}

TEST(BoundOnProgress, IsSixSecondsForAVmThatLoadsLittle) {
  Alone alone = with_one_device(600);
  alone.easy = true;
  alone.link = Rate::of(8_MiB, 1s);
  EXPECT_THAT(migrate_alone(alone).violation.value_or(""), testing::HasSubstr("unfinished after 6 s"));
}

TEST(Alone, ADeviceThatRegrowsFasterThanItLoadsIsReportedAsStalled) {
  Alone alone = with_one_device(900);
  alone.spec.mutable_devices(0)->set_can_regrow(true);
  v1::Regrowth& regrowth = *alone.spec.mutable_devices(0)->mutable_behaviour()->add_regrow();
  regrowth.set_bytes(1000);
  regrowth.set_chance(1);
  regrowth.set_every_ms(500);
  regrowth.set_device_driven(true);
  const AloneResult result = migrate_alone(alone);
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.failure().reason(), v1::REASON_STALLED);
}

}  // namespace
}  // namespace baton::simulator
