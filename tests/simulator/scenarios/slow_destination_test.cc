// One VM is on its way to one of three equal hosts, when something turns slow.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

constexpr Rate kLink = Rate::of(24_MiB, 1s);
constexpr Duration kFloor = 10s;

class SlowDestination : public testing::Test {
 protected:
  static Scenario one_vm() {
    Scenario scenario{.fleet = {.racks = 2}};
    scenario.fleet.hosts.resize(1, {.link = kLink, .rack = 0});
    scenario.fleet.hosts.resize(4, {.link = kLink, .rack = 1});
    scenario.add_vm(host_name(0), kLink.in(kFloor));
    return scenario;
  }
  void drain_for(Duration time) {
    v1::StartDrainRequest request;
    request.mutable_selector()->add_racks("rack-0");
    request.mutable_settings()->set_deadline_ms(to_ms(300s));
    client.change(&control::Api::start_drain, request);
    world.run_for(time);
  }
  const cluster::Attempt& attempt() const { return world.records.vms.begin()->second.attempt(); }
  Host& destination() { return world.host(HostName{attempt().destination()}); }
  static void slow_link_of(Host& host, double times) { host.node().rate = {kLink.bytes_per_s / times}; }
  void expect_done(uint32_t attempts, Duration within) {
    stage.run_until_migrations_finish(300s);
    stage.expect_completed(1);
    const v1::Migration& migration = world.records.migrations.begin()->second;
    EXPECT_EQ(migration.attempts(), attempts);
    EXPECT_LT(migration.finished_at() - migration.started_at(), to_ms(within));
  }

  Stage stage{one_vm(), /*seed=*/1};
  World& world = stage.world;
  Client client{world, "drainer"};
};

TEST_F(SlowDestination, ItsLinkIsLeftInMidCopy) {
  drain_for(4s);
  slow_link_of(destination(), 50);
  expect_done(/*attempts=*/2, 4s + 4s + kFloor);
}

TEST_F(SlowDestination, ItsLinkIsLeftThoughTheAttemptIsArmed) {
  drain_for(9s);
  ASSERT_TRUE(world.run_until([&] { return attempt().state() == cluster::Attempt::ARMED; }, 2s));
  slow_link_of(destination(), 200);
  expect_done(/*attempts=*/2, kFloor + 6s + kFloor);
}

TEST_F(SlowDestination, ItIsNotLeftIfTheRestTakesLessThanStartingAgain) {
  drain_for(8s);
  slow_link_of(destination(), 5);
  expect_done(/*attempts=*/1, 8s + 11s);
}

TEST_F(SlowDestination, ItIsNotLeftForAMomentsSlowness) {
  drain_for(6s);
  slow_link_of(destination(), 50);
  world.run_for(2s);
  slow_link_of(destination(), 1);
  expect_done(/*attempts=*/1, kFloor + 3s);
}

TEST_F(SlowDestination, ItIsNotLeftIfItIsTheSourceThatHasTurnedSlow) {
  drain_for(4s);
  slow_link_of(world.hosts[0], 20);
  expect_done(/*attempts=*/1, 4s + 20 * 6200ms);
}

TEST_F(SlowDestination, AHostThatIsStarvedOfProcessorsIsLeft) {
  drain_for(2s);
  Executor& agent = destination().agent_executor();
  agent.hold();
  const auto run_briefly = [&] {
    agent.release();
    agent.hold();
    return true;
  };
  world.repeat([] { return 150ms; }, run_briefly);
  expect_done(/*attempts=*/2, 2s + 4s + kFloor);
}

}  // namespace
}  // namespace baton::simulator
