// A guest is throttled only while that can lead to a pause, so a passing fault does not use up its allowance.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <regex>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

// The first device needs a short throttle. The second one's load puts that off for two seconds.
constexpr const char* kRegrowing = R"(
    memory_bytes: 4000000
    devices { count: 1 model: "a1" initial_bytes: 100000 can_regrow: true
              behaviour { load_ms: 100 regrow { bytes: 100000 chance: 1 every_ms: 90 } } }
    devices { count: 1 model: "a1" initial_bytes: 100000 behaviour { load_ms: 2000 } })";

enum class From { kStart, kPrecopy, kThrottle };

void expect_to_move_despite(const std::function<Executor&(World&)>& frozen, From from, Duration length) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate{100e6}});
  scenario.settings.set_deadline_ms(40'000);
  scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(kRegrowing);
  Stage stage(scenario, /*seed=*/1);
  World& world = stage.world;
  stage.people.migrate(vm_name(0), host_name(1));
  if (from != From::kStart) world.run_for(500ms);
  const auto is_throttled = [&] {
    const model::Process* process = world.hosts[0].vms().find(vm_name(0));
    return process && process->throttle_percent() > 0;
  };
  ASSERT_TRUE(from != From::kThrottle || world.run_until(is_throttled, 20s));
  frozen(world).hold();
  Duration throttled{};
  for (const Time end = world.now() + length; world.now() < end; world.run_for(10ms))
    throttled += is_throttled() * 10ms;
  EXPECT_LE(throttled, 200ms);
  frozen(world).release();
  stage.run_until_migrations_finish(60s);
  stage.expect_completed(1);
}

TEST(Throttle, WaitsForTheSourcesStorage) {
  const auto mount = [](World& world) -> Executor& { return world.hosts[0].storage().server(); };
  expect_to_move_despite(mount, From::kStart, 8s);
}

TEST(Throttle, WaitsForTheDestinationsStorage) {
  const auto mount = [](World& world) -> Executor& { return world.hosts[1].storage().server(); };
  expect_to_move_despite(mount, From::kPrecopy, 4s);
}

TEST(Throttle, WaitsForTheDestinationsAgent) {
  const auto agent = [](World& world) -> Executor& { return world.hosts[1].agent_executor(); };
  for (const Duration length : {300ms, 1000ms, 2500ms, 4000ms}) {
    SCOPED_TRACE(to_string(length));
    expect_to_move_despite(agent, From::kThrottle, length);
  }
}

TEST(Throttle, WaitsForTheDestinationsProcess) {
  const auto process = [](World& world) -> Executor& { return world.hosts[1].vm_executor(); };
  for (const Duration length : {300ms, 1000ms, 2500ms, 4000ms}) {
    SCOPED_TRACE(to_string(length));
    expect_to_move_despite(process, From::kThrottle, length);
  }
}

// Its devices are ready for over half of the time.
TEST(Throttle, AnOutageUntilHalfTimeIsNotTakenForAStorm) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate{100e6}});
  scenario.settings.set_deadline_ms(16'000);
  scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(R"(
      memory_bytes: 1000000
      devices { count: 2 model: "a1" initial_bytes: 200000 can_regrow: true
                behaviour { load_ms: 700 regrow { bytes: 50000 chance: 1 first_ms: 300 every_ms: 1500 } } })");
  Stage stage(scenario, /*seed=*/1);
  World& world = stage.world;
  stage.people.migrate(vm_name(0), host_name(1));
  world.run_for(1300ms);
  world.hosts[1].agent_executor().hold();
  world.run_for(6700ms);
  world.hosts[1].agent_executor().release();
  stage.run_until_migrations_finish(20s);
  stage.expect_completed(1);
  EXPECT_EQ(world.records.migrations.begin()->second.tally().guest_lost_us(), 0);
}

using Fault = std::function<void(World&)>;

// With 16 MiB, the guest needs over half of the throttling that it may have.
Scenario a_writer(uint64_t mebibytes) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate{25e6}});
  scenario.settings.set_deadline_ms(30'000);
  scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(
      fmt::format("memory_bytes: {} behaviour {{ hot_fraction: 0.55 dirty_bytes_per_s: 1.5e8 }}", mebibytes << 20));
  return scenario;
}

// The fault comes that long after the throttle.
v1::Migration move_a_writer(Duration after, const Fault& fault, uint64_t mebibytes = 16) {
  Stage stage(a_writer(mebibytes), /*seed=*/1);
  World& world = stage.world;
  stage.people.migrate(vm_name(0), host_name(1));
  EXPECT_TRUE(world.run_until([&] { return world.hosts[0].vms().find(vm_name(0))->throttle_percent() > 0; }, 20s));
  world.run_for(after);
  fault(world);
  stage.run_until_migrations_finish(40s);
  EXPECT_EQ(world.log.violation(), std::nullopt);
  return world.records.migrations.begin()->second;
}

Fault frozen_destination(Duration length) {
  return [=](World& world) {
    world.hosts[1].agent_executor().hold();
    world.run_for(length);
    world.hosts[1].agent_executor().release();
  };
}

Fault frozen_source(Duration length) {
  return [=](World& world) {
    world.hosts[0].agent_executor().hold();
    world.run_for(length);
    world.hosts[0].agent_executor().release();
  };
}

// As under heavy loss, where pings get through while the state's connection backs off.
Fault stalled_channel(Duration length) {
  return [=](World& world) { world.hosts[0].stall_channel(1, length); };
}

// The channel's own retransmission comes `channel_lag` after the link is back.
Fault dark_link(Duration length, Duration channel_lag) {
  return [=](World& world) {
    world.network.cut(world.hosts[0].node(), world.hosts[1].node());
    world.hosts[0].stall_channel(1, length + channel_lag);
    world.run_for(length);
    world.network.heal(world.hosts[0].node(), world.hosts[1].node());
  };
}

// Its late answers to pings must not pass for the path's round trip.
TEST(Throttle, ASilenceInItsFirstHalfCostsAWriterOnlyTime) {
  for (const Duration length : {600ms, 1000ms, 2500ms}) {
    for (const Duration after : {0ms, 100ms, 200ms}) {
      SCOPED_TRACE(fmt::format("{} after {}", to_string(length), to_string(after)));
      EXPECT_EQ(move_a_writer(after, frozen_destination(length)).state(), v1::Migration::COMPLETED);
    }
  }
}

TEST(Throttle, WaitsForAChannelThatStaysSilentAfterTheLinkIsBack) {
  for (const Duration lag : {0ms, 400ms, 800ms}) {
    SCOPED_TRACE(to_string(lag));
    EXPECT_EQ(move_a_writer(20ms, dark_link(600ms, lag)).state(), v1::Migration::COMPLETED);
  }
}

std::map<std::string, Fault> faults_of_a_path() {
  return {{"a frozen destination", frozen_destination(1s)},
          {"a dark link", dark_link(1s, 0s)},
          {"a frozen source", frozen_source(600ms)},
          {"a stalled channel", stalled_channel(600ms)}};
}

TEST(Throttle, AnyFaultEarlyInItCostsOnlyTime) {
  for (const auto& [name, fault] : faults_of_a_path()) {
    for (Duration after{}; after <= 150ms; after += 25ms) {
      EXPECT_EQ(move_a_writer(after, fault).state(), v1::Migration::COMPLETED) << name << " after " << to_string(after);
    }
  }
}

TEST(Throttle, NoFaultInItIsHeldAgainstTheGuestOrCostsItMore) {
  for (const auto& [name, fault] : faults_of_a_path()) {
    for (Duration after{}; after <= 450ms; after += 25ms) {
      SCOPED_TRACE(fmt::format("{} after {}", name, to_string(after)));
      const v1::Migration migration = move_a_writer(after, fault);
      EXPECT_THAT(migration.failure().reason(), testing::AnyOf(v1::REASON_NONE, v1::REASON_THROTTLE_WASTED));
      EXPECT_LE(from_us(migration.tally().guest_lost_us()), 1s);
    }
  }
}

TEST(Throttle, ASilenceLateInItCostsOnlyTime) {
  EXPECT_EQ(move_a_writer(300ms, frozen_destination(0s)).state(), v1::Migration::COMPLETED);
  const v1::Migration interrupted = move_a_writer(300ms, frozen_destination(1s));
  // Expected to fail: the bug is open, and among the README's known issues.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(interrupted.state(), v1::Migration::COMPLETED), "interrupted");
}

TEST(Throttle, AGuestThatNeedsFarMoreIsStalledDespiteAFault) {
  for (const auto& [name, fault] : faults_of_a_path())
    EXPECT_EQ(move_a_writer(100ms, fault, /*mebibytes=*/48).failure().reason(), v1::REASON_STALLED) << name;
}

// In MB/s: until the throttle, for the 800 ms that follow, and from then on.
struct Speeds {
  double before, during, after;
};
using SetSpeed = void (*)(World&, Client&, Rate);

void set_link(World& world, Client&, Rate rate) {
  world.hosts[0].node().rate = rate;
}

void set_cap(World&, Client& client, Rate rate) {
  auto request = parse<v1::SetHostBandwidthRequest>("selector { hosts: 'host-0' }");
  request.mutable_bandwidth()->set_cap_bytes_per_s(static_cast<uint64_t>(rate.bytes_per_s));
  client.change(&control::Api::set_host_bandwidth, request);
}

v1::Migration move_a_writer_at(Speeds speeds, uint64_t mebibytes, SetSpeed set_speed = set_link) {
  Stage stage(a_writer(mebibytes), /*seed=*/1);
  World& world = stage.world;
  Client client(world, "capper");
  const auto is_throttled = [&] { return world.hosts[0].vms().find(vm_name(0))->throttle_percent() > 0; };
  set_speed(world, client, Rate{speeds.before * 1e6});
  stage.people.migrate(vm_name(0), host_name(1));
  EXPECT_TRUE(world.run_until(is_throttled, 20s));
  set_speed(world, client, Rate{speeds.during * 1e6});
  world.run_for(800ms);
  set_speed(world, client, Rate{speeds.after * 1e6});
  stage.run_until_migrations_finish(40s);
  EXPECT_EQ(world.log.violation(), std::nullopt);
  return world.records.migrations.begin()->second;
}

// The path never falls below half of the last round's rate, so the throttle stays on. At 25 MB/s the guest moves.
TEST(Throttle, ASlowMomentIsNotHeldAgainstTheGuest) {
  EXPECT_EQ(move_a_writer_at({25, 25, 25}, 24).state(), v1::Migration::COMPLETED);
  for (const Speeds speeds : {Speeds{14, 8, 25}, {8, 8, 25}, {14, 14, 25}, {25, 15, 25}}) {
    SCOPED_TRACE(fmt::format("{} MB/s, then {}", speeds.before, speeds.during));
    const v1::Migration migration = move_a_writer_at(speeds, 24);
    EXPECT_EQ(migration.failure().reason(), v1::REASON_THROTTLE_WASTED);
    EXPECT_LE(from_us(migration.tally().guest_lost_us()), 1s);
  }
}

TEST(Throttle, AGuestIsStalledOnAPathThatStaysSlow) {
  for (const Speeds speeds : {Speeds{16, 16, 16}, {25, 15.5, 15.5}, {25, 8, 8}}) {
    EXPECT_EQ(move_a_writer_at(speeds, 24).failure().reason(), v1::REASON_STALLED)
        << speeds.before << " MB/s, then " << speeds.during;
  }
}

// Its short rounds after the throttle exceed the cap.
TEST(Throttle, AGuestIsStalledUnderACapThatStaysLow) {
  for (const Speeds speeds : {Speeds{14, 14, 14}, {12, 12, 12}, {25, 8, 8}}) {
    EXPECT_EQ(move_a_writer_at(speeds, 24, set_cap).failure().reason(), v1::REASON_STALLED)
        << speeds.before << " MB/s, then " << speeds.during;
  }
}

TEST(Throttle, ADrainTriesAgainAfterAFaultHasWastedIt) {
  Stage stage(a_writer(16), /*seed=*/1);
  World& world = stage.world;
  Client client(world, "drainer");
  client.change(&control::Api::start_drain,
                parse<v1::StartDrainRequest>("selector { hosts: 'host-0' } settings { deadline_ms: 30000 }"));
  for (const Duration after : {250ms, 50ms}) {
    ASSERT_TRUE(world.run_until([&] { return world.hosts[0].vms().find(vm_name(0))->throttle_percent() > 0; }, 20s));
    world.run_for(after);
    dark_link(1s, 0s)(world);
  }
  const auto drain = [&] { return world.records.drains.begin()->second.drain(); };
  ASSERT_TRUE(world.run_until([&] { return drain().state() != v1::Drain::RUNNING; }, 60s));
  EXPECT_EQ(drain().state(), v1::Drain::FINISHED);
  EXPECT_EQ(world.records.migrations.begin()->second.failure().reason(), v1::REASON_THROTTLE_WASTED);
  // Both migrations count.
  EXPECT_GT(from_us(drain().most_guest_loss_us()), 900ms);
}

// The operator allows more once the first ceiling has been tried and given up.
void expect_to_move_once_raised(const char* spec, uint32_t first_ceiling, const char* raised) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate{12.5e6}});
  scenario.settings = parse<v1::Settings>("deadline_ms: 50000 max_guest_loss_ms: 40000");
  scenario.settings.set_max_throttle_percent(first_ceiling);
  scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(spec);
  Stage stage(scenario, /*seed=*/1);
  World& world = stage.world;
  stage.people.migrate(vm_name(0), host_name(1));
  const auto throttle = [&] { return world.hosts[0].vms().find(vm_name(0))->throttle_percent(); };
  ASSERT_TRUE(world.run_until([&] { return throttle() > 0; }, 30s));
  ASSERT_TRUE(world.run_until([&] { return throttle() == 0; }, 30s));
  v1::UpdateMigrationRequest request;
  request.set_name(world.records.migrations.begin()->first);
  *request.mutable_settings() = parse<v1::Settings>(raised);
  Client client(world, "retuner");
  client.change(&control::Api::update_migration, request);
  stage.run_until_migrations_finish(60s);
  stage.expect_completed(1);
}

TEST(Throttle, IsTriedAgainOnAWriterOnceItsCeilingIsRaised) {
  expect_to_move_once_raised("memory_bytes: 16777216 behaviour { hot_fraction: 0.5 dirty_bytes_per_s: 6e7 }", 20,
                             "max_throttle_percent: 99");
}

TEST(Throttle, IsTriedAgainOnAWriterOnceThePauseBudgetIsRaised) {
  expect_to_move_once_raised("memory_bytes: 16777216 behaviour { hot_fraction: 0.9 dirty_bytes_per_s: 1e8 }", 80,
                             "pause_budget_ms: 1100");
}

// The guest outwrites its host's cap, and not its link. Half time is just short of 26 s.
v1::Migration move_under_a_cap(Duration lifted_after) {
  Scenario scenario{.fleet = {.racks = 1, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate{35e6}});
  scenario.settings.set_deadline_ms(54'000);
  scenario.add_vm(host_name(0), {}).spec =
      parse<v1::VmSpec>("memory_bytes: 25165824 behaviour { hot_fraction: 0.7 dirty_bytes_per_s: 1.25e7 }");
  Stage stage(scenario, /*seed=*/1);
  Client client(stage.world, "capper");
  set_cap(stage.world, client, Rate{2.5e6});
  stage.world.run_for(1s);
  stage.people.migrate(vm_name(0), host_name(1));
  stage.world.run_for(lifted_after);
  set_cap(stage.world, client, Rate{});
  stage.run_until_migrations_finish(60s);
  EXPECT_EQ(stage.world.log.violation(), std::nullopt);
  return stage.world.records.migrations.begin()->second;
}

TEST(StallUnderACap, IsForgottenOnceTheCapIsLifted) {
  for (Duration after = 13s; after <= 25s; after += 2s)
    EXPECT_EQ(move_under_a_cap(after).state(), v1::Migration::COMPLETED) << to_string(after);
}

TEST(StallUnderACap, NamesTheCap) {
  const v1::Failure failure = move_under_a_cap(55s).failure();
  EXPECT_EQ(failure.reason(), v1::REASON_STALLED);
  EXPECT_THAT(failure.detail(), testing::HasSubstr("an operator's cap holds its host's migrations to 2.3 MiB/s"));
  EXPECT_THAT(failure.advice(), testing::HasSubstr("raise the cap"));
  // Its figures bear that out: the round went at the cap, and left about as much as it sent, or more.
  std::smatch round;
  ASSERT_TRUE(
      std::regex_search(failure.detail(), round, std::regex{R"(sent (\S+) MiB in (\S+) s, and left (\S+) MiB)"}));
  EXPECT_NEAR(std::stod(round[1]) / std::stod(round[2]), 2.3, 0.2);
  EXPECT_GE(std::stod(round[3]), 0.85 * std::stod(round[1]));
}

}  // namespace
}  // namespace baton::simulator
