// The trials of rollouts and policies, as CI runs them; and what a priority does on a link.
#include <gmock/gmock.h>

#include <thread>

#include "tests/simulator/actors/faults.h"
#include "tests/simulator/campaign.h"
#include "tests/simulator/scenarios/stage.h"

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

TEST(Simulator, RolloutsKeepLimitsThatChangeAndTryFailedHostsAgainWithinThem) {
  const CampaignResult result = run_campaign({.migrations = BATON_SANITIZED ? 100U : 2'000U,
                                              .threads = std::thread::hardware_concurrency(),
                                              .trial = run_steered_rollout_trial});
  ASSERT_THAT(result.violations, testing::IsEmpty());
  if (BATON_SANITIZED) return;
  for (const char* branch : {"rollout/limit below what is out", "rollout/tried again", "rollout/HALTED"})
    EXPECT_TRUE(result.coverage.contains(branch)) << branch;
}

// Each VM takes about 2 s of the link. Returns how many of the other four had left when the last to be asked for did.
size_t others_ahead_of_a_vm_with(int32_t priority, bool is_given_later = false) {
  Scenario scenario;
  scenario.fleet.hosts.resize(2, {.link = Rate::of(4_MiB, 1s)});
  for (size_t i = 0; i < 5; ++i) scenario.add_vm(host_name(0), 8_MiB);
  if (!is_given_later) scenario.vms.back().policy.set_priority(priority);
  Stage stage(std::move(scenario), /*seed=*/1);
  for (size_t i = 0; i < 5; ++i, stage.world.run_for(100ms)) stage.people.migrate(vm_name(i));
  Client tenant(stage.world, "tenant");
  if (is_given_later) {
    stage.world.run_for(1s);
    EXPECT_TRUE(stage.world.records.vms.at(vm_name(4).value).has_attempt());
    tenant.get(&control::Api::get_vm, vm_name(4).value, [&](const absl::StatusOr<v1::Vm>& vm) {
      v1::SetVmPolicyRequest request;
      request.set_name(vm->name());
      request.set_etag(vm->etag());
      request.add_fields("priority");
      request.mutable_policy()->set_priority(priority);
      tenant.change(&control::Api::set_vm_policy, request);
    });
  }
  const auto has_left = [](const auto& vm) { return vm.second.owner() == host_name(1); };
  const auto& vms = stage.world.records.vms;
  EXPECT_TRUE(stage.world.run_until([&] { return has_left(*vms.find(vm_name(4).value)); }, 60s));
  const size_t ahead = std::ranges::count_if(vms, has_left) - 1;
  stage.run_until_migrations_finish(60s);
  stage.expect_completed(5);
  return ahead;
}

TEST(Priority, AnUrgentMovePassesThoseThatAreAlreadyOnItsSourcesLink) {
  EXPECT_GE(others_ahead_of_a_vm_with(0), 3);
  EXPECT_LE(others_ahead_of_a_vm_with(1), 1);
}

TEST(Priority, AMoveThatBecomesUrgentPassesThemToo) {
  EXPECT_LE(others_ahead_of_a_vm_with(1, /*is_given_later=*/true), 1);
}

}  // namespace
}  // namespace baton::simulator
