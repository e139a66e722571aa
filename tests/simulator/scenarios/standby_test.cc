// What standby streams do for the hosts of a controller that is lost.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

constexpr size_t kHosts = 24;

class Standby : public testing::Test {
 protected:
  Standby() { stage_.world.run_for(5s); }
  ~Standby() override { stage_.expect_completed(0); }

  static Scenario idle_fleet() {
    Scenario scenario{.fleet = {.racks = kHosts, .controllers = 3, .standby_streams = true}};
    scenario.fleet.hosts.resize(kHosts, {.link = Rate::of(1_MiB, 1s)});
    return scenario;
  }

  Controller& first() { return stage_.world.controllers.front(); }
  size_t sum_of(size_t control::Stats::*count, const Controller* except = nullptr) {
    size_t sum = 0;
    for (Controller& controller : stage_.world.controllers) {
      if (&controller != except) sum += controller.run()->core().stats().*count;
    }
    return sum;
  }
  size_t served_by_first() { return first().run()->core().stats().sessions; }
  size_t reached(const std::string& branch) {
    const auto& coverage = stage_.world.log.coverage();
    return coverage.contains("controller/" + branch) ? coverage.at("controller/" + branch) : 0;
  }

  Stage stage_{idle_fleet(), 1};
};

TEST_F(Standby, ACrashedControllersHostsAreServedOnTheStreamsThatTheyHadAndThenOpenNewOnes) {
  ASSERT_EQ(sum_of(&control::Stats::standby_streams), kHosts);
  const size_t lost = served_by_first();
  const size_t before = reached("hello_on_standby");
  ASSERT_GT(lost, 0);
  first().stop(/*power_lost=*/false);
  stage_.world.run_for(100ms);
  EXPECT_EQ(sum_of(&control::Stats::sessions, &first()), kHosts);
  EXPECT_EQ(reached("hello_on_standby") - before, lost);

  stage_.world.run_for(5s);
  EXPECT_EQ(sum_of(&control::Stats::standby_streams, &first()), kHosts);
  first().start();
  stage_.world.run_for(20s);
  EXPECT_EQ(served_by_first(), lost);
  EXPECT_EQ(sum_of(&control::Stats::standby_streams), kHosts);
  EXPECT_EQ(reached("host_unreachable"), 0);
}

TEST_F(Standby, APausedControllersHostsAreCalledOver) {
  const size_t lost = served_by_first();
  first().executor().hold();
  ASSERT_TRUE(stage_.world.run_until([&] { return sum_of(&control::Stats::sessions, &first()) == kHosts; }, 5s));
  EXPECT_GT(reached("call_over"), 0);
  EXPECT_LE(reached("call_over"), lost);
  first().executor().release();
}

TEST_F(Standby, AHostThatLosesOnlyItsStandbyStreamStaysWhereItIs) {
  const size_t before = reached("hello_on_standby");
  const size_t lost = served_by_first();
  ASSERT_GT(first().run()->core().stats().standby_streams, 0);
  first().stop(/*power_lost=*/true);
  stage_.world.run_for(10s);
  EXPECT_EQ(reached("hello_on_standby") - before, lost);
  EXPECT_EQ(sum_of(&control::Stats::standby_streams, &first()), kHosts);
}

}  // namespace
}  // namespace baton::simulator
