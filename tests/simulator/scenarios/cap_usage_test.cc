// What a cap may hold up. The bound on an easy VM's migration grows under one only by what other VMs had to send.
#include <gmock/gmock.h>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

// Two VMs leave host-0 under its cap of 1 MiB a second, and the second is easy. Returns the promise that was broken.
std::string migrate_under_a_cap(Bytes first, Bytes second) {
  Scenario scenario{.fleet = {.hosts = {2, {.link = Rate::of(100_MiB, 1s)}}}};
  scenario.settings.set_deadline_ms(60'000);
  scenario.add_vm(host_name(0), first);
  scenario.add_vm(host_name(0), second);
  Stage stage(scenario, /*seed=*/1);
  Client client(stage.world, "capper");
  client.change(
      &control::Api::set_host_bandwidth,
      parse<v1::SetHostBandwidthRequest>("selector { hosts: 'host-0' } bandwidth { cap_bytes_per_s: 1048576 }"));
  stage.world.run_for(1s);
  stage.checkers.migrations.expect_to_complete(vm_name(1));
  stage.people.migrate(vm_name(0));
  stage.world.run_for(200ms);
  stage.people.migrate(vm_name(1));
  stage.world.run_for(30s);
  return stage.world.log.violation().value_or("");
}

TEST(BoundOnProgress, AllowsForOtherVmsStateUnderACap) {
  EXPECT_EQ(migrate_under_a_cap(8_MiB, 5_MiB), "");
}

TEST(BoundOnProgress, AllowsForNothingElseUnderACap) {
  EXPECT_THAT(migrate_under_a_cap(2_MiB, 7_MiB), testing::ContainsRegex("unfinished after 7[.0-9]* s"));
}

TEST(Cap, IsNotTakenForTheRateOfADistantLink) {
  Scenario scenario{.fleet = {.hosts = {2, {.link = Rate::of(48_MiB, 1s)}}, .network = {.delay = 10ms}}};
  scenario.settings.set_deadline_ms(40'000);
  scenario.settings.set_pause_budget_ms(300);
  *scenario.add_vm(host_name(0), 16_MiB).spec.add_devices() =
      parse<v1::DeviceGroup>("count: 1 model: 'a1' final_bytes: 4194304");
  Stage stage(scenario, /*seed=*/1);
  Client client(stage.world, "capper");
  client.change(
      &control::Api::set_host_bandwidth,
      parse<v1::SetHostBandwidthRequest>("selector { hosts: 'host-0' } bandwidth { cap_bytes_per_s: 6250000 }"));
  stage.world.run_for(1s);
  stage.people.migrate(vm_name(0));
  stage.world.run_for(41s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  ASSERT_THAT(stage.world.records.migrations, testing::SizeIs(1));
  const v1::Migration& migration = stage.world.records.migrations.begin()->second;
  EXPECT_EQ(migration.state(), v1::Migration::COMPLETED) << migration.failure().detail();
}

TEST(Cap, OfARackFallsToAnEqualPartOnAHostWithNoController) {
  constexpr Rate kCap{8e6};
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(4, {.link = Rate{50e6}});
  scenario.add_vm(host_name(0), 200_MiB);
  Stage stage(scenario, /*seed=*/1);
  World& world = stage.world;
  auto request = parse<v1::SetRackBandwidthRequest>("racks: 'rack-0'");
  request.mutable_bandwidth()->set_cap_bytes_per_s(kCap.in(1s).count());
  Client client(world, "capper");
  client.change(&control::Api::set_rack_bandwidth, request);
  world.run_for(1s);
  stage.people.migrate(vm_name(0));
  struct Meter : Witness {
    void on_state_sent(const Place&, Bytes bytes) override { sent += bytes; }
    Bytes sent;
  } meter;
  world.witnesses.add(meter);
  const auto share_of_cap = [&] {
    world.run_for(4s);
    meter.sent = {};
    world.run_for(3s);
    return meter.sent.real() / kCap.in(3s).real();
  };
  EXPECT_GT(share_of_cap(), 0.85);
  world.network.cut(world.controllers[0].node(), world.hosts[0].node());
  world.network.cut(world.hosts[0].node(), world.controllers[0].node());
  EXPECT_THAT(share_of_cap(), testing::DoubleNear(0.25, 0.03));
}

}  // namespace
}  // namespace baton::simulator
