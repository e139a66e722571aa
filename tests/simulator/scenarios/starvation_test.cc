// An easy VM must soon move, whatever other VMs, tenants and caps do to its link.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

using control::Api;

constexpr Rate kLink{10e6};
// It writes far faster than the link carries, so it keeps asking for reservations.
constexpr const char* kWriter = "memory_bytes: 16000000 behaviour { hot_fraction: 0.8 dirty_bytes_per_s: 1e11 }";
// A throttle brings this one to an end, after many seconds with a reservation.
constexpr const char* kLongWriter = "memory_bytes: 32000000 behaviour { hot_fraction: 0.8 dirty_bytes_per_s: 1e8 }";

// vm-0 is the easy one. All begin on host-0.
Scenario with_vms(const std::vector<std::string>& specs) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(3, {.link = kLink});
  scenario.settings.set_deadline_ms(120'000);
  scenario.settings.set_max_throttle_percent(0);
  for (const std::string& spec : specs) scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(spec);
  return scenario;
}

Scenario beside_a_tenant(Scenario scenario, size_t from, size_t to) {
  scenario.fleet.tenant_flows = {{from, to}};
  scenario.fleet.network.queue = 50ms;
  return scenario;
}

struct Worst {
  Duration took{};
  uint32_t attempts = 0;
};

// Moves vm-0 to host-1 some time after the others have set off for it. The tenant's queue, the probes and the others'
// reservations each have a cycle, so it tries many moments.
Worst move_easy_vm(const Scenario& scenario, Duration head_start, const std::function<void(Stage&)>& prepare = {}) {
  Worst worst;
  for (int moment = 0; moment < 12; ++moment) {
    Stage stage(scenario, /*seed=*/1);
    if (prepare) prepare(stage);
    for (size_t i = 1; i < scenario.vms.size(); ++i) stage.people.migrate(vm_name(i), host_name(1));
    stage.world.run_for(head_start + moment * 170ms);
    const Time began = stage.world.now();
    const Records& records = stage.world.records;
    stage.people.migrate(vm_name(0), host_name(1));
    stage.world.run_until([&] { return records.vms.at(vm_name(0).value).owner() == host_name(1); }, 30s);
    EXPECT_EQ(stage.world.log.violation(), std::nullopt);
    worst.took = std::max(worst.took, stage.world.now() - began);
    for (const auto& [name, migration] : records.migrations) {
      if (vm_name(0).is(migration.vm())) worst.attempts = std::max(worst.attempts, migration.attempts());
    }
  }
  return worst;
}

TEST(Starvation, AVmDoesNotWaitForTheEndOfAnothersLongReservation) {
  Scenario scenario = with_vms({"memory_bytes: 1000000", kLongWriter});
  scenario.settings.clear_max_throttle_percent();
  scenario.settings.set_max_guest_loss_ms(120'000);
  EXPECT_LT(move_easy_vm(scenario, 5s).took, 1s);
}

TEST(Starvation, AVmDoesNotWaitWhileOthersRegrowInTurn) {
  const std::string livelocked = R"(
      memory_bytes: 4096
      devices { count: 3 model: "a1" initial_bytes: 100000 can_regrow: true
                behaviour { load_ms: 600 regrow { bytes: 100000 chance: 1 every_ms: 400 device_driven: true } } })";
  std::vector<std::string> specs(24, livelocked);
  specs[0] = R"(
      memory_bytes: 100000
      devices { count: 1 model: "a1" initial_bytes: 100000 can_regrow: true
                behaviour { load_ms: 100 regrow { bytes: 100000 on: PAUSE chance: 1 times: 2 } } })";
  EXPECT_LT(move_easy_vm(with_vms(specs), 500ms).took, 1s);
}

TEST(Starvation, AVmWithLittleDeviceStateKeepsItsPlaceAheadOfLaterVms) {
  std::vector<std::string> specs(9, "memory_bytes: 10000000");
  specs[0] = R"(memory_bytes: 10000000 devices { count: 2 model: "a1" initial_bytes: 2000 can_regrow: true })";
  Stage stage(with_vms(specs), /*seed=*/1);
  for (size_t i = 0; i < specs.size(); ++i) {
    stage.people.migrate(vm_name(i), host_name(1));
    stage.world.run_for(20ms);
  }
  stage.world.run_for(3s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  EXPECT_EQ(stage.world.records.vms.at(vm_name(0).value).owner(), host_name(1));
}

TEST(Starvation, AVmIsNotCrowdedOutByItsHostsReservationOnAnotherPath) {
  Scenario scenario = beside_a_tenant(with_vms({"memory_bytes: 1000000", kLongWriter}), 0, 2);
  scenario.settings.clear_max_throttle_percent();
  scenario.settings.set_max_guest_loss_ms(120'000);
  const auto send_the_writer_elsewhere = [](Stage& stage) {
    stage.people.migrate(vm_name(1), host_name(2));
    stage.world.run_for(1s);
  };
  EXPECT_LT(move_easy_vm(scenario, 8s, send_the_writer_elsewhere).took, 2s);
}

TEST(Starvation, AVmBesideATenantIsNotStarvedWhileOtherHostsHoldReservations) {
  Scenario scenario = with_vms({"memory_bytes: 2000000", kWriter, kWriter});
  scenario.fleet.network.queue = 50ms;
  scenario.vms[1].first_host = scenario.vms[2].first_host = host_name(2);
  scenario.fleet.hosts[1].link = scenario.fleet.hosts[2].link = Rate{2 * kLink.bytes_per_s};
  scenario.fleet.hosts.push_back({.link = kLink});
  EXPECT_LT(move_easy_vm(beside_a_tenant(scenario, 0, 3), 3s).took, 3s);
}

TEST(Starvation, AVmOnALongPathIsNotStarvedWhileAnotherHostHoldsReservations) {
  const auto move_beside = [](size_t writers) {
    std::vector<std::string> specs(writers + 1, kLongWriter);
    specs[0] = "memory_bytes: 8000000";
    Scenario scenario = with_vms(specs);
    scenario.fleet.network.delay = 7ms;
    scenario.fleet.hosts.assign(3, {.link = Rate{60e6}});
    for (size_t i = 1; i < specs.size(); ++i) scenario.vms[i].first_host = host_name(2);
    return move_easy_vm(scenario, 3s).took;
  };
  EXPECT_LT(move_beside(0), 1s);
  const Duration beside_writers = move_beside(7);
  EXPECT_LT(beside_writers, 6s);
}

TEST(Starvation, APauseThatQueuesWouldSpoilWaitsForThemToEmpty) {
  Scenario scenario = beside_a_tenant(with_vms({"memory_bytes: 32000", "memory_bytes: 200000000"}), 0, 2);
  scenario.settings.set_pause_budget_ms(150);
  EXPECT_LE(move_easy_vm(scenario, 5s).attempts, 3);
}

// The other VMs' devices load little faster than their guests rewrite them, so a short queue is seldom enough for them.
TEST(Starvation, AVmDoesNotWaitWhileOthersHoldTheReservationInVain) {
  const std::string slow_to_load = R"(
      memory_bytes: 220000
      devices { count: 2 model: "a1" state_bytes: 34000 stop_ms: 30
                behaviour { dirty_bytes_per_s: 26000 bulk_load_bytes_per_s: 48000 } })";
  for (const size_t vms : {5, 12, 20}) {
    std::vector<std::string> specs(vms, slow_to_load);
    specs[0] = "memory_bytes: 500000";
    Scenario scenario = beside_a_tenant(with_vms(specs), 0, 2);
    scenario.settings.set_pause_budget_ms(150);
    for (const Duration queue : {75ms, 90ms}) {
      scenario.fleet.network.queue = queue;
      // Beside the longer queue it can take 4 s by itself.
      for (const Duration head_start : {0s, 6s}) EXPECT_LT(move_easy_vm(scenario, head_start).took, 12s);
    }
  }
}

TEST(Starvation, AQueueThatHasEmptiedDoesNotUndoAPause) {
  Scenario scenario = beside_a_tenant(with_vms({"memory_bytes: 600000", "memory_bytes: 20000000"}), 1, 2);
  scenario.settings.set_pause_budget_ms(150);
  EXPECT_LE(move_easy_vm(scenario, 5s).attempts, 3);
}

TEST(Starvation, AQueueThatAppearsAsThePauseBeginsIsKeptInReserveForTheGrant) {
  // From the pause on, each frame of the source waits for more than half the budget.
  struct Congestion : Witness {
    explicit Congestion(World& world) : world(world) { world.witnesses.add(*this); }
    void on_stop(const Place& /*place*/, const model::Snapshot& /*state*/, AttemptNumber /*attempt*/) override {
      world.repeat([] { return 1ms; },
                   [this, end = world.now() + 200ms] {
                     world.hosts[0].node().sending_until = world.now() + 80ms;
                     return world.now() < end;
                   });
    }
    World& world;
  };
  Scenario scenario = with_vms({"memory_bytes: 4096"});
  scenario.fleet.network.queue = 100ms;
  scenario.settings.set_pause_budget_ms(150);
  Stage stage(scenario, /*seed=*/1);
  Congestion congestion(stage.world);
  stage.people.migrate(vm_name(0));
  stage.world.run_for(1s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
}

TEST(Starvation, AVmDoesNotWaitWhileTheDevicesOfAHeavyPauseStop) {
  for (const size_t source : {0, 2}) {
    Scenario scenario = with_vms({R"(memory_bytes: 1000000 devices { count: 1 model: "a1" final_bytes: 200000 })",
                                  R"(memory_bytes: 100000 devices { count: 1 model: "a1" final_bytes: 10000000 })"});
    scenario.vms[1].spec.mutable_devices(0)->set_stop_ms(10'000);
    scenario.vms[1].first_host = host_name(source);
    const auto pause_the_slow_one = [](Stage& stage) {
      stage.scenario.settings.set_pause_budget_ms(30'000);
      stage.people.migrate(vm_name(1), host_name(1));
      stage.world.run_for(1s);
      stage.scenario.settings.clear_pause_budget_ms();
    };
    const Worst early = move_easy_vm(scenario, 2s, pause_the_slow_one);
    EXPECT_LT(early.took, 1s) << "from host " << source;
    // Some of these meet the end of the stop, and must then wait and not lose a pause.
    const Worst late = move_easy_vm(scenario, 7500ms, pause_the_slow_one);
    EXPECT_EQ(late.attempts, 1) << "from host " << source;
  }
}

// Another host pauses a VM toward the same destination four times a second, for 150 ms each.
Duration move_beside_short_pauses(Duration their_budget, uint64_t seed) {
  std::vector<std::string> specs(41, "memory_bytes: 50000 devices { count: 1 model: 'a1' stop_ms: 150 }");
  specs[0] = "memory_bytes: 12000000";
  Scenario scenario = beside_a_tenant(with_vms(specs), 0, 1);
  for (size_t i = 1; i < specs.size(); ++i) scenario.vms[i].first_host = host_name(2);
  Stage stage(scenario, seed);
  const Time began = stage.world.now();
  stage.people.migrate(vm_name(0), host_name(1));
  stage.scenario.settings.set_pause_budget_ms(to_ms(their_budget));
  const auto has_moved = [&] { return stage.world.records.vms.at(vm_name(0).value).owner() == host_name(1); };
  for (size_t i = 1; i < specs.size() && !has_moved(); ++i) {
    stage.people.migrate(vm_name(i), host_name(1));
    stage.world.run_for(250ms);
  }
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  return stage.world.now() - began;
}

TEST(Starvation, AVmIsNotHeldUpByManyShortSpellsOfQuiet) {
  Duration beside_tight_pauses{};
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_LT(move_beside_short_pauses(/*their_budget=*/2s, seed), 6s);
    beside_tight_pauses = std::max(beside_tight_pauses, move_beside_short_pauses(/*their_budget=*/300ms, seed));
  }
  EXPECT_LT(beside_tight_pauses, 6s);
}

TEST(Quiet, ASourceThatConnectsDuringATightPauseWaitsForItsEnd) {
  Scenario scenario =
      with_vms({"memory_bytes: 50000 devices { count: 1 model: 'a1' stop_ms: 700 }", "memory_bytes: 200000"});
  scenario.vms[1].first_host = host_name(2);
  scenario.settings.set_pause_budget_ms(1000);
  Stage stage(scenario, /*seed=*/1);
  const auto runs_on = [&](size_t vm, size_t host) {
    const model::Process* process = stage.world.hosts[host].vms().find(vm_name(vm));
    return process && process->state() == model::Process::State::kRunning;
  };
  stage.people.migrate(vm_name(0), host_name(1));
  stage.world.run_until([&] { return !runs_on(0, 0); }, 5s);
  stage.people.migrate(vm_name(1), host_name(1));
  stage.world.run_until([&] { return runs_on(0, 1) || !runs_on(1, 2); }, 5s);
  EXPECT_TRUE(runs_on(1, 2));
  stage.run_until_migrations_finish(5s);
  stage.expect_completed(2);
}

void cap_the_source(Stage& stage) {
  Client client(stage.world, "tester");
  client.change(&Api::set_host_bandwidth, parse<v1::SetHostBandwidthRequest>(
                                              "selector { hosts: 'host-0' } bandwidth { cap_bytes_per_s: 5000000 }"));
  stage.world.run_for(2s);
}

// Its pause takes a tenth of a second of the link, and ten seconds of the cap.
Scenario with_large_pauses(size_t count) {
  std::vector<std::string> specs(count + 1,
                                 R"(memory_bytes: 1000000 devices { count: 1 model: "a1" final_bytes: 50000000 })");
  specs[0] = "memory_bytes: 1000000";
  Scenario scenario = with_vms(specs);
  scenario.fleet.hosts.assign(2, {.link = Rate{500e6}});
  return scenario;
}

TEST(Starvation, AVmDoesNotWaitWhileItsHostMakesUpForALargePause) {
  EXPECT_LT(move_easy_vm(with_large_pauses(1), 3s, cap_the_source).took, 1s);
}

TEST(Starvation, AReservationIsMeasuredAlthoughACapKeepsAnyQueueFromForming) {
  Scenario scenario = with_vms({R"(memory_bytes: 1000000 devices { count: 1 model: "a1" final_bytes: 6000000 })"});
  scenario.fleet.hosts.assign(2, {.link = Rate{30e6}});
  EXPECT_LT(move_easy_vm(scenario, 0s, cap_the_source).took, 5s);
}

TEST(Starvation, LargePausesStillKeepToACap) {
  Stage stage(with_large_pauses(4), /*seed=*/1);
  cap_the_source(stage);
  const Time began = stage.world.now();
  for (size_t i = 0; i <= 4; ++i) stage.people.migrate(vm_name(i));
  stage.world.run_for(1s);
  stage.run_until_migrations_finish(120s);
  stage.expect_completed(5);
  // The last has yet to be made up for.
  EXPECT_GE(stage.world.now() - began, 30s);
}

// The last of ten VMs that leave host-0, while each of `others` leaves another host of the rack.
Duration move_under_a_racks_cap(const std::vector<std::string>& others) {
  constexpr size_t kCrowd = 10;
  std::vector<std::string> specs(kCrowd, "memory_bytes: 2000000");
  specs.insert(specs.end(), others.begin(), others.end());
  Scenario scenario = with_vms(specs);
  scenario.fleet.hosts.resize(2 + others.size(), {.link = kLink});
  for (size_t i = 0; i < others.size(); ++i) scenario.vms[kCrowd + i].first_host = host_name(2 + i);
  Stage stage(scenario, /*seed=*/1);
  Client client(stage.world, "tester");
  client.change(&Api::set_rack_bandwidth,
                parse<v1::SetRackBandwidthRequest>("racks: 'rack-0' bandwidth { cap_bytes_per_s: 6250000 }"));
  stage.world.run_for(2s);
  const Time began = stage.world.now();
  for (size_t i = specs.size(); i > 0; --i) {
    stage.people.migrate(vm_name(i - 1), host_name(1));
    stage.world.run_for(20ms);
  }
  stage.world.run_until([&] { return stage.world.records.vms.at(vm_name(0).value).owner() == host_name(1); }, 30s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  return stage.world.now() - began;
}

TEST(Starvation, AVmUnderARacksCapIsNotHeldUpByOtherHostsSmallVms) {
  const std::string resends = R"(
      memory_bytes: 4096
      devices { count: 1 model: "a1" initial_bytes: 200000 can_regrow: true
                behaviour { load_ms: 600 regrow { bytes: 200000 chance: 1 every_ms: 100 device_driven: true } } })";
  const std::string sends_nothing =
      "memory_bytes: 4096 devices { count: 1 model: 'a1' initial_bytes: 2000 behaviour { load_ms: 30000 } }";
  // The simulator allows 6 s, and just over 3 s for one copy of the others' state.
  constexpr Duration kAllowed = 10s;
  EXPECT_LT(move_under_a_racks_cap({}), kAllowed);
  EXPECT_LT(move_under_a_racks_cap(std::vector(8, resends)), kAllowed);
  EXPECT_LT(move_under_a_racks_cap(std::vector(4, sends_nothing)), kAllowed);
  EXPECT_LT(move_under_a_racks_cap(std::vector(12, resends)), kAllowed);
}

// The guest rewrites a hot set that the link carries in 40 ms, and nothing else migrates.
Duration move_a_busy_guest(bool queue_on_the_way_back, int seed) {
  Scenario scenario =
      with_vms({"memory_bytes: 1160000 behaviour { zero_fraction: 0.5 hot_fraction: 0.2 dirty_bytes_per_s: 1.4e6 }"});
  if (queue_on_the_way_back) scenario = beside_a_tenant(scenario, 2, 0);
  scenario.fleet.hosts.assign(3, {.link = Rate{6.25e6}});
  scenario.fleet.hosts[2].link = Rate{12.5e6};
  scenario.fleet.racks = 3;
  scenario.fleet.uplink = Rate{6.25e6};
  scenario.settings.clear_max_throttle_percent();
  scenario.settings.set_deadline_ms(15'000);
  scenario.settings.set_pause_budget_ms(150);
  Stage stage(scenario, seed);
  stage.world.run_for(((seed - 1) % 60 + 1) * 170ms);
  const Time began = stage.world.now();
  stage.people.migrate(vm_name(0), host_name(1));
  stage.world.run_until([&] { return stage.world.records.vms.at(vm_name(0).value).owner() == host_name(1); }, 16s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  return stage.world.now() - began;
}

TEST(Starvation, ABusyGuestMovesAtOnceWhereThereIsNoQueue) {
  for (int seed = 1; seed <= 60; ++seed)
    EXPECT_LT(move_a_busy_guest(/*queue_on_the_way_back=*/false, seed), 1s) << seed;
}

TEST(Starvation, ABusyGuestMovesBesideATenantsQueueThoughItHasLostAPause) {
  for (int seed = 1; seed <= 60; ++seed) EXPECT_LT(move_a_busy_guest(/*queue_on_the_way_back=*/true, seed), 6s) << seed;
}

// Expected to fail: about one such move in 3,500 is late or refused, which is among the README's known issues.
TEST(Starvation, EverySuchGuestMoves) {
  if (BATON_SANITIZED) GTEST_SKIP() << "so many moves would take minutes";
  Duration beside_a_queue{};
  for (int seed = 61; seed <= 30'000 && beside_a_queue < 6s; ++seed)
    beside_a_queue = move_a_busy_guest(/*queue_on_the_way_back=*/true, seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(beside_a_queue, 6s), "beside_a_queue");
}

TEST(Starvation, AtMostOneSuchGuestInThreeHundredIsRefused) {
  int late = 0;
  for (int seed = 1; seed <= 1200; ++seed) late += move_a_busy_guest(/*queue_on_the_way_back=*/true, seed) >= 6s;
  EXPECT_LE(late, 4);
}

// Their pauses fit only just after the tenant has backed off.
void move_a_crowd_past_a_tenant(Duration queue, uint64_t seeds, bool all_must_move) {
  const std::string spec =
      "memory_bytes: 200000 devices { count: 3 model: 'a1' final_bytes: 15000 stop_ms: 3 resume_ms: 10 }";
  Scenario scenario = beside_a_tenant(with_vms(std::vector(17, spec)), 0, 1);
  scenario.fleet.hosts.assign(3, {.link = Rate{5e6}});
  scenario.fleet.network.queue = queue;
  scenario.fleet.device_models = {"a1"};
  scenario.settings.set_deadline_ms(30'000);
  scenario.settings.set_pause_budget_ms(150);
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", with a queue of " << to_string(queue));
    Stage stage(scenario, seed);
    for (size_t i = 0; i < scenario.vms.size(); ++i) stage.people.migrate(vm_name(i), host_name(1));
    stage.world.run_for(35s);
    EXPECT_EQ(stage.world.log.violation(), std::nullopt);
    if (all_must_move) stage.expect_completed(scenario.vms.size());
  }
}

TEST(Starvation, ACrowdWithATightBudgetGetsPastATenantsLongQueue) {
  for (const Duration queue : {60ms, 75ms}) move_a_crowd_past_a_tenant(queue, 20, /*all_must_move=*/true);
}

// This queue may never be short enough for a pause.
TEST(Starvation, AGrantDoesNotWaitBehindItsHostsOtherVmsAsWellAsATenantsQueue) {
  move_a_crowd_past_a_tenant(100ms, 30, /*all_must_move=*/false);
}

}  // namespace
}  // namespace baton::simulator
