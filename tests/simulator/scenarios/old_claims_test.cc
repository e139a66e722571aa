// The files that a VM's moves leave on the shared storage.
#include <gtest/gtest.h>

#include "storage/claim_files.h"
#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

TEST(OldClaims, DoNotPileUpWhileVmsMove) {
  constexpr size_t kVms = 4;
  constexpr size_t kRounds = 250;
  Scenario scenario;
  scenario.fleet.hosts.resize(3, {.link = Rate::of(100_MiB, 1s)});
  for (size_t vm = 0; vm < kVms; ++vm) scenario.add_vm(host_name(0), 4_KiB);
  Stage stage(scenario, /*seed=*/1);
  size_t most_files = 0;
  for (size_t round = 0; round < kRounds; ++round) {
    for (size_t vm = 0; vm < kVms; ++vm) stage.people.migrate(vm_name(vm));
    stage.world.run_for(1s);
    most_files = std::max(most_files, stage.world.files.size());
  }
  stage.expect_completed(kVms * kRounds);
  // Those up to the seal, and one batch.
  EXPECT_LT(most_files, kVms * (2 * storage::kClaimsPerDeletion + 20));
}

// The one way to leave a host behind with a claim under way is a fence that is false.
TEST(OldClaims, AStartWhoseClaimLandsAfterItsNumberWasFreedDoesNotRun) {
  Scenario scenario;
  scenario.fleet.hosts.resize(5, {.link = Rate::of(100_MiB, 1s)});
  scenario.fleet.claims_per_deletion = 2;
  scenario.add_vm(host_name(0), 4_KiB);
  World world(scenario.fleet, /*seed=*/1);
  Operator people(world, scenario);
  const VmName vm = vm_name(0);
  const auto move_to = [&](std::initializer_list<size_t> hosts) {
    for (const size_t host : hosts) {
      people.migrate(vm, host_name(host));
      world.run_for(2s);
    }
  };
  world.run_for(5s);
  people.keep_vms();
  world.run_for(5s);
  move_to({1, 2, 1, 0});

  Host& late = world.hosts[0];
  const storage::MemorySeries claims(world.files, storage::claims_folder(vm));
  const uint64_t newest = claims.newest_claim(0).number;
  late.storage().hangs_at_next_claim = true;
  late.kill_vm(vm);
  world.run_for(1s);
  ++late.node().unplugged;
  world.run_for(10s);
  people.fence(late.name(), [] {});
  world.run_for(10s);
  move_to({1, 2, 1, 2, 1});
  const std::string hole = storage::numbered(storage::claims_folder(vm), newest + 1);
  ASSERT_FALSE(world.files.contains(hole));

  late.storage().server().release();
  world.run_for(5s);
  EXPECT_TRUE(world.files.contains(hole));
  EXPECT_EQ(late.vms().find(vm), nullptr);
}

// The claims are forged: host-0 runs the VM under the first, and resumes it under the third, once the others have gone.
std::optional<std::string> verdict_on_a_resume(size_t second_holder) {
  Scenario scenario;
  scenario.fleet.hosts.resize(2, {.link = Rate::of(100_MiB, 1s)});
  World world(scenario.fleet, /*seed=*/1);
  ClaimChecker checker(world);
  const Place place{HostName{host_name(0)}, vm_name(0)};
  const std::string folder = storage::claims_folder(place.vm);
  const auto write_claim = [&](uint64_t number, size_t holder) {
    claims::Claim claim;
    claim.add_holders()->set_host(host_name(holder));
    world.files[storage::numbered(folder, number)] = storage::to_text(claim);
  };
  write_claim(1, 0);
  world.witnesses.tell(&Witness::on_run, place, model::Snapshot{}, "boot");
  write_claim(2, second_holder);
  write_claim(3, 0);
  world.files[folder + '/' + storage::kFloorName].resize(1);
  world.hosts[0].storage().delete_claims_before(folder, 3);
  world.run_for(1s);
  EXPECT_FALSE(world.files.contains(storage::numbered(folder, 2)));
  world.witnesses.tell(&Witness::on_run, place, model::Snapshot{}, "resume");
  return world.log.violation();
}

TEST(OldClaims, ThatHaveBeenDeletedStillCountAgainstAResume) {
  EXPECT_EQ(verdict_on_a_resume(/*second_holder=*/0), std::nullopt);
  EXPECT_TRUE(verdict_on_a_resume(/*second_holder=*/1).value_or("").ends_with("though claim 2 leaves it out"));
}

}  // namespace
}  // namespace baton::simulator
