// The simulator as CI runs it. docs/testing.md says what to do when a seed fails.
#include <gmock/gmock.h>

#include <sstream>
#include <thread>

#include "tests/simulator/actors/faults.h"
#include "tests/simulator/campaign.h"

namespace baton::simulator {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Key;

// A run that reaches none of these would hold every promise and prove nothing.
constexpr std::array kRareBranches = {
    "absence/came back",
    "absence/cut off",
    "absence/powered off",
    "absence/without an agent",
    "aim/PHASE_SETUP",
    "aim/PHASE_PRECOPY",
    "aim/PHASE_PAUSED",
    "aim/PHASE_HANDOVER",
    "aim/PHASE_CLEANUP",
    "checker/host safe to reboot",
    "checker/legacy source switched over unready",
    "checker/overtaken copy resumed",
    "chunk/copy came after the revoke",
    "chunk/copy lost the race",
    "chunk/held back for a pause",
    "controller/attempt_withdrawn",
    "controller/call_over",
    "controller/controller_woke",
    "controller/drain_finished",
    "controller/hello_on_standby",
    "controller/host_back",
    "controller/host_unreachable",
    "controller/vm_reassigned",
    "drain/CANCELLED",
    "drain/INCOMPLETE",
    "drain/PAUSED",
    "failed/REASON_CANCELLED",
    "failed/REASON_DEADLINE",
    "failed/REASON_DEVICE",
    "failed/REASON_INCOMPATIBLE",
    "failed/REASON_LEGACY_REGROWTH",
    "failed/REASON_NO_CAPACITY",
    "failed/REASON_PAUSE_BUDGET",
    "failed/REASON_PEER_LOST",
    "failed/REASON_STALLED",
    "fault/host gone for good",
    "host/adopted",
    "host/adopted_given_up",
    "host/agent_refused",
    "host/checksum_mismatch",
    "host/device_hung",
    "host/pause_overran",
    "host/pause_undone",
    "host/process_failed",
    "host/redialled",
    "host/redialled_given_up",
    "host/reinstated",
    "host/stale_ack",
    "host/throttled",
    "host/transfer_interrupted",
    "host/transfer_resumed",
    "host/waited_in_pause",
    "liar/forged a position",
    "liar/replayed a position",
    "liar/welcomed",
    "operator/changed a cap",
    "operator/removed a host",
    "reader/hedged read",
    "record/ARMED to FAILED",
    "record/ASKED to FAILED",
    "record/ASKED to MOVED",
    "record/OPEN to FAILED",
    "record/reassigned after a failed start",
    "record/removed",
    "run/checkpoint",
    "run/replay",
    "run/resume",
};

constexpr std::array kRareBranchesAfterMistakes = {
    "absence/joined late",
    "controller/store_replaced",
    "controller/store_rolled_back",
    "controller/wrong_store",
    "host/records_forgotten",
    "host/run_unknown",
    "host/unrecorded",
    "mistake/backup restored",
    "mistake/cluster created again",
    "mistake/empty store",
    "mistake/foreign store",
    "mistake/right disks put back",
    "mistake/store rolled back",
    "operator/adopted a VM",
    "operator/ended a copy",
    "operator/recovered a VM",
    "record/adopted",
    "record/claimed by the liar",
};

TEST(Simulator, EveryPromiseHoldsThroughFaultsThatReachTheRareBranches) {
  // A sanitizer makes it ten times slower, and needs far fewer to find what it looks for.
  const uint64_t migrations = BATON_SANITIZED ? 1'000 : 20'000;
  const CampaignResult result =
      run_campaign({.migrations = migrations, .threads = std::thread::hardware_concurrency()});
  ASSERT_THAT(result.violations, IsEmpty());
  if (BATON_SANITIZED) return;
  for (const char* branch : kRareBranches) EXPECT_TRUE(result.coverage.contains(branch)) << branch;
  for (const FaultKind& kind : fault_kinds()) {
    EXPECT_THAT(result.coverage, Contains(Key("fault/" + std::string(kind.name))));
  }
}

TEST(Simulator, NoVmIsDoubledOrLostThroughMistakesWithTheStore) {
  const uint64_t seeds = BATON_SANITIZED ? 10 : 300;
  const CampaignResult result = run_campaign({.store_mistakes = seeds, .threads = std::thread::hardware_concurrency()});
  ASSERT_THAT(result.violations, IsEmpty());
  if (BATON_SANITIZED) return;
  for (const char* branch : kRareBranchesAfterMistakes) EXPECT_TRUE(result.coverage.contains(branch)) << branch;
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

// These are among the README's known issues. A change that shifts the random numbers may hide them from their
// seeds.
TEST(KnownIssue, APausedCopyIsNotAdoptedWhileAHostIsAway) {
  EXPECT_THAT(run_trial(721600970).violation, testing::Optional(testing::HasSubstr("still has a copy")));
}

TEST(KnownIssue, AnEasyVmThatOutwritesItsShareMovesLate) {
  EXPECT_THAT(run_trial(731100828).violation, testing::Optional(testing::HasSubstr("unfinished after 6 s")));
}

TEST(KnownIssue, ADeadDestinationsClaimBrieflyStopsItsSource) {
  EXPECT_THAT(run_trial(731900723).violation, testing::Optional(testing::HasSubstr("was refused the claim")));
}

TEST(Simulator, TracingChangesNothing) {
  std::ostringstream trace;
  EXPECT_EQ(run_trial(3).fingerprint, run_trial(3, {.out = &trace}).fingerprint);
}

TEST(Simulator, TheResultDoesNotDependOnTheThreads) {
  EXPECT_EQ(run_campaign({.migrations = 500, .threads = 1}).fingerprint,
            run_campaign({.migrations = 500, .threads = 3}).fingerprint);
}

}  // namespace
}  // namespace baton::simulator
