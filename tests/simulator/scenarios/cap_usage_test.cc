// What a cap may hold up. The bound on an easy VM's migration grows under one only by what other VMs had to send.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

struct ControllersDeath {
  bool cap_is_the_racks = true;
  bool power_lost = false;
  // Host-0 loses every controller at that moment, so it does not see its stream close.
  bool sender_is_cut_off = false;
  size_t controller = 0;
  uint64_t seed = 1;
};

// A controller dies while host-0 has most of a cap and host-2 the rest. Returns the most that they send in any 3 s, as
// a share of the cap.
double worst_share_of_cap(const ControllersDeath& death) {
  constexpr Rate kCap{8e6};
  Scenario scenario{.fleet = {.racks = 2, .controllers = 2}};
  scenario.fleet.hosts.resize(4, {.link = Rate{50e6}});
  scenario.settings.set_deadline_ms(600'000);
  scenario.add_vm(host_name(0), 400_MiB);
  scenario.add_vm(host_name(2), death.cap_is_the_racks ? 100_MiB : 60_MiB);
  Stage stage(scenario, death.seed);
  World& world = stage.world;
  Client client(world, "capper");
  if (death.cap_is_the_racks) {
    client.change(&control::Api::set_rack_bandwidth,
                  parse<v1::SetRackBandwidthRequest>("racks: 'rack-0' bandwidth { cap_bytes_per_s: 8000000 }"));
    world.run_for(1s);
  }
  auto drain = parse<v1::StartDrainRequest>("selector { racks: 'rack-0' } settings { deadline_ms: 600000 }");
  if (!death.cap_is_the_racks) drain.mutable_limits()->set_cap_bytes_per_s(kCap.in(1s).count());
  client.change(&control::Api::start_drain, drain);
  struct Meter : Witness {
    void on_state_sent(const Place&, Bytes bytes) override { sent += bytes; }
    Bytes sent;
  } meter;
  world.witnesses.add(meter);
  world.run_for(5s);
  constexpr size_t kSteps = 30;
  std::vector<Bytes> sent;
  double worst = 0;
  for (size_t step = 0; step < 5 * kSteps; ++step) {
    if (step == kSteps) {
      world.controllers[death.controller].stop(death.power_lost);
      for (auto& controller : world.controllers) {
        if (!death.sender_is_cut_off) break;
        world.network.cut(controller.node(), world.hosts[0].node());
        world.network.cut(world.hosts[0].node(), controller.node());
      }
    }
    world.run_for(100ms);
    sent.push_back(meter.sent);
    if (step >= kSteps) worst = std::max(worst, (meter.sent - sent[step - kSteps]).real() / kCap.in(3s).real());
  }
  return worst;
}

// Whichever controller it is, on three seeds.
double worst_of_several(ControllersDeath death) {
  double worst = 0;
  for (death.controller = 0; death.controller < 2; ++death.controller) {
    for (death.seed = 1; death.seed <= 3; ++death.seed) worst = std::max(worst, worst_share_of_cap(death));
  }
  return worst;
}

TEST(Cap, HoldsWhenAControllerDies) {
  for (const bool of_rack : {true, false}) {
    for (const bool power_lost : {true, false})
      EXPECT_NEAR(worst_of_several({of_rack, power_lost}), 1, 0.1) << of_rack << power_lost;
  }
}

// Expected to fail (journal/bugs/host-with-no-controller-exceeds-a-cap.md).
TEST(Cap, HoldsIfItsBusiestHostIsCutOffAsItsControllerDies) {
  for (const bool of_rack : {true, false}) {
    const double worst = worst_of_several({.cap_is_the_racks = of_rack, .sender_is_cut_off = true});
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(worst, 1.1), "worst");
  }
}

}  // namespace
}  // namespace baton::simulator
