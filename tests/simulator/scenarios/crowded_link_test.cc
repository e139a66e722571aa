// Migrations that share their source's link.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

constexpr int kVms = 8;
constexpr Duration kLongDeadline = 120s;
// Enough for three of the VMs.
constexpr Duration kShortDeadline = 12s;

Scenario crowded_link() {
  Scenario scenario{.fleet = {.racks = 2, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate::of(1_MiB, 1s)});
  for (int i = 0; i < kVms; ++i) scenario.add_vm(host_name(0), 4_MiB);
  return scenario;
}

TEST(CrowdedLink, AShortDeadlineDoesNotWaitBehindOlderMigrationsThatHaveTimeToSpare) {
  Stage stage(crowded_link(), /*seed=*/1);
  stage.scenario.settings.set_deadline_ms(to_ms(kLongDeadline));
  for (int i = 1; i < kVms; ++i) stage.people.migrate(vm_name(i));
  stage.world.run_for(1s);
  stage.scenario.settings.set_deadline_ms(to_ms(kShortDeadline));
  stage.people.migrate(vm_name(0));
  stage.world.run_for(kLongDeadline);
  stage.expect_completed(kVms);
}

TEST(CrowdedLink, MoreMigrationsThanTheLinkCarriesInOneDeadlineWaitInTheQueue) {
  Stage stage(crowded_link(), /*seed=*/1);
  stage.scenario.settings.set_deadline_ms(to_ms(kShortDeadline));
  for (int i = 0; i < kVms; ++i) stage.people.migrate(vm_name(i));
  stage.world.run_for(kLongDeadline);
  stage.expect_completed(kVms);
}

TEST(CrowdedLink, AVmThatNeedsOnlyAMomentDoesNotWaitForItsTurn) {
  Scenario scenario = crowded_link();
  scenario.vms[0].spec.set_memory_bytes((32_KiB).count());
  Stage stage(scenario, /*seed=*/1);
  for (int i = 1; i < kVms; ++i) stage.people.migrate(vm_name(i));
  stage.world.run_for(1s);
  stage.people.migrate(vm_name(0));
  stage.world.run_for(1s);
  EXPECT_EQ(stage.world.records.vms.at(vm_name(0).value).owner(), host_name(1));
}

TEST(CrowdedLink, AHostSendsAtFullSpeedWhileItReceives) {
  const Rate link = Rate::of(6_MiB, 1s);
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts = {{.link = link}, {.link = Rate::of(24_MiB, 1s)}, {.link = link}};
  scenario.add_vm(host_name(0), 24_MiB);
  scenario.add_vm(host_name(1), 240_MiB);
  Stage stage(scenario, /*seed=*/1);
  stage.people.migrate(vm_name(0), host_name(2));
  stage.world.run_for(200ms);
  stage.people.migrate(vm_name(1), host_name(0));
  stage.world.run_for(scaled(link.time_for(24_MiB), 1.2));
  EXPECT_EQ(stage.world.records.vms.at(vm_name(0).value).owner(), host_name(2));
}

TEST(CrowdedLink, AVmThatKeepsRegrowingSoonGoesBehindTheOthers) {
  Scenario scenario = crowded_link();
  // The second device keeps it from ever being ready.
  scenario.vms[0].spec = parse<v1::VmSpec>(R"(
      memory_bytes: 4096
      devices { count: 1 model: "a1" initial_bytes: 64000 can_regrow: true
                behaviour { regrow { bytes: 64000 chance: 1 every_ms: 120 device_driven: true } } }
      devices { count: 1 model: "a1" initial_bytes: 4096 behaviour { load_ms: 60000 } })");
  Stage stage(scenario, /*seed=*/1);
  stage.scenario.settings.set_deadline_ms(to_ms(kLongDeadline));
  stage.people.migrate(vm_name(0));
  stage.world.run_for(1s);
  stage.people.migrate(vm_name(1));
  stage.world.run_for(6s);
  EXPECT_EQ(stage.world.records.vms.at(vm_name(1).value).owner(), host_name(1));
}

TEST(CrowdedLink, ReservationsThatComeToNothingLeaveOtherVmsHalfOfTheLink) {
  Scenario scenario = crowded_link();
  scenario.fleet.hosts.assign(2, {.link = Rate::of(12_MiB, 1s)});
  scenario.settings.set_deadline_ms(to_ms(kLongDeadline));
  scenario.settings.set_max_throttle_percent(0);
  for (int i = 1; i < kVms; ++i)
    scenario.vms[i].spec = parse<v1::VmSpec>(R"(
      memory_bytes: 8000000 behaviour { hot_fraction: 0.8 dirty_bytes_per_s: 1e11 })");
  Stage stage(scenario, /*seed=*/1);
  for (int i = 1; i < kVms; ++i) stage.people.migrate(vm_name(i));
  stage.world.run_for(6s);
  stage.people.migrate(vm_name(0));
  stage.world.run_for(2s);
  EXPECT_EQ(stage.world.records.vms.at(vm_name(0).value).owner(), host_name(1));
}

TEST(CrowdedLink, AGuestThatNothingCanHelpLeavesItsDestinationToOtherHosts) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(3, {.link = Rate::of(6_MiB, 1s)});
  scenario.settings.set_deadline_ms(to_ms(kLongDeadline));
  scenario.settings.set_max_throttle_percent(0);
  scenario.add_vm(host_name(0), 4_MiB);
  // Most of its pages are zero, so its rounds are over sooner than a reservation can be measured.
  scenario.add_vm(host_name(1), 4_MiB).spec = parse<v1::VmSpec>(R"(
      memory_bytes: 4000000 behaviour { hot_fraction: 0.8 dirty_bytes_per_s: 1e11 page_skew: 1 zero_fraction: 0.9 })");
  Stage stage(scenario, /*seed=*/1);
  stage.people.migrate(vm_name(1), host_name(2));
  stage.world.run_for(6s);
  stage.people.migrate(vm_name(0), host_name(2));
  stage.world.run_for(2s);
  EXPECT_EQ(stage.world.records.vms.at(vm_name(0).value).owner(), host_name(2));
}

}  // namespace
}  // namespace baton::simulator
