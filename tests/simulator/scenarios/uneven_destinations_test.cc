// Drains that start everything at once, before anybody knows how fast the destinations are.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

constexpr size_t kSources = 6;
constexpr size_t kVms = 48;
constexpr Bytes kVmSize = 4_MiB;
constexpr Rate kWide = Rate::of(8_MiB, 1s);
constexpr Rate kThin = Rate::of(1_MiB, 1s);

// The sources share a rack, and so do the two wide destinations, and the two others.
Scenario two_wide_destinations_and_two_of(Rate link) {
  Scenario scenario{.fleet = {.racks = 3}};
  scenario.fleet.hosts.resize(kSources, {.link = kWide, .rack = 0});
  scenario.fleet.hosts.resize(kSources + 2, {.link = kWide, .rack = 1});
  scenario.fleet.hosts.resize(kSources + 4, {.link = link, .rack = 2});
  for (size_t i = 0; i < kVms; ++i) {
    v1::DeviceGroup& device = *scenario.add_vm(host_name(i % kSources), kVmSize).spec.add_devices();
    device.set_count(1);
    device.set_model("a1");
    device.set_initial_bytes((4_KiB).count());
  }
  return scenario;
}

void declare_every_link(Stage& stage, Client& client, Rate capacity) {
  v1::SetHostBandwidthRequest request;
  for (const Host& host : stage.world.hosts) request.mutable_selector()->add_hosts(host.name().value);
  request.mutable_bandwidth()->set_capacity_bytes_per_s(capacity.in(1s).count());
  client.change(&control::Api::set_host_bandwidth, request);
  stage.world.run_for(1s);
}

// Returns how long it took.
Duration drain(Stage& stage, Client& client) {
  v1::StartDrainRequest request;
  request.mutable_selector()->add_racks("rack-0");
  request.mutable_limits()->set_at_once(true);
  request.mutable_settings()->set_deadline_ms(to_ms(120s));
  const Time start = stage.world.now();
  client.change(&control::Api::start_drain, request);
  stage.world.run_for(1s);
  stage.run_until_migrations_finish(120s);
  stage.expect_completed(kVms);
  return stage.world.now() - start;
}

// Left where they were first placed, the VMs would take over four times the least with `kThin`.
Duration limit_with_thin_links(Rate thin = kThin) {
  const Duration least = Rate{2 * (kWide.bytes_per_s + thin.bytes_per_s)}.time_for(kVmSize * kVms);
  return scaled(least, 1.25);
}

TEST(UnevenDestinations, ThinLinksDoNotHoldTheDrainUp) {
  Stage stage(two_wide_destinations_and_two_of(kThin), /*seed=*/1);
  Client client(stage.world, "drainer");
  EXPECT_LT(drain(stage, client), limit_with_thin_links());
}

TEST(UnevenDestinations, NorDoLinksThatAreOverAThirdAsFast) {
  const Rate thin = Rate::of(3_MiB, 1s);
  Stage stage(two_wide_destinations_and_two_of(thin), /*seed=*/1);
  Client client(stage.world, "drainer");
  EXPECT_LT(drain(stage, client), limit_with_thin_links(thin));
}

TEST(UnevenDestinations, NorDoThinLinksThatAreDeclaredToBeWide) {
  Stage stage(two_wide_destinations_and_two_of(kThin), /*seed=*/1);
  Client client(stage.world, "drainer");
  declare_every_link(stage, client, kWide);
  EXPECT_LT(drain(stage, client), limit_with_thin_links());
}

TEST(UnevenDestinations, NoAttemptIsLostBetweenEqualHostsBehindFullUplinks) {
  Scenario scenario = two_wide_destinations_and_two_of(kWide);
  scenario.fleet.uplink = kWide;
  Stage stage(scenario, /*seed=*/1);
  Client client(stage.world, "drainer");
  drain(stage, client);
  for (const auto& [name, migration] : stage.world.records.migrations) EXPECT_EQ(migration.attempts(), 1) << name;
}

// Its attempts leave the queue in one millisecond, so their deadlines do not say which is to go first.
TEST(AllAtOnce, ASourceSendsItsVmsInTheOrderThatTheDrainChose) {
  Scenario scenario{.fleet = {.racks = 2}};
  scenario.fleet.hosts.resize(1, {.link = kWide, .rack = 0});
  scenario.fleet.hosts.resize(5, {.link = kWide, .rack = 1});
  for (size_t i = 0; i < kVms; ++i) scenario.add_vm(host_name(0), kVmSize + 4_KiB * i);
  Stage stage(scenario, /*seed=*/1);
  Client client(stage.world, "drainer");
  drain(stage, client);
  std::map<uint64_t, uint64_t> finished_by_size;
  for (const auto& [name, migration] : stage.world.records.migrations) {
    finished_by_size[migration.tally().sent_bytes()] = migration.finished_at();
  }
  std::vector<uint64_t> finished;
  for (const auto& [size, at] : finished_by_size) finished.push_back(at);
  // The biggest go first, a few at a time.
  ASSERT_EQ(finished.size(), kVms);
  for (size_t i = 0; i + 6 < kVms; ++i) EXPECT_GT(finished[i], finished[i + 6]) << i;
}

}  // namespace
}  // namespace baton::simulator
