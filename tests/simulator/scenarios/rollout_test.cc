// The trials of rollouts and policies, as CI runs them.
#include <gmock/gmock.h>

#include <thread>

#include "tests/simulator/actors/faults.h"
#include "tests/simulator/campaign.h"

namespace baton::simulator {
namespace {

constexpr std::array kRareBranches = {
    "operator/left a host out",
    "policy/budget overridden",
    "policy/hosts apart",
    "policy/notice given",
    "policy/notice overridden",
    "policy/own budget",
    "policy/racks apart",
    "rollout/FINISHED",
    "rollout/INCOMPLETE",
    "rollout/PAUSED",
    "rollout/done, but down",
    "rollout/lease passed on",
    "step/BLOCKED",
    "step/FAILED",
    "tenant/was refused",
    "worker/died",
    "worker/renewed a lease",
};

TEST(Simulator, RolloutsKeepTheirLimitsAndEveryPolicyThroughFaultsAndTheDeathsOfWorkers) {
  const CampaignResult result = run_campaign({.migrations = BATON_SANITIZED ? 200U : 5'000U,
                                              .threads = std::thread::hardware_concurrency(),
                                              .trial = run_rollout_trial});
  ASSERT_THAT(result.violations, testing::IsEmpty());
  if (BATON_SANITIZED) return;
  for (const char* branch : kRareBranches) EXPECT_TRUE(result.coverage.contains(branch)) << branch;
  for (const FaultKind& kind : fault_kinds())
    EXPECT_TRUE(result.coverage.contains("fault/" + std::string(kind.name))) << kind.name;
}

}  // namespace
}  // namespace baton::simulator
