// When a guest is slowed in the hope of a gap between regrowths.
#include "migration/convergence/calming.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/support/text_format.h"

namespace baton::migration {
namespace {

class CalmingTest : public testing::Test {
 protected:
  // The device regrows, and is loaded 50 ms later. Returns the throttle.
  uint32_t regrow_after(Duration lull, bool rest_is_sent) {
    now += lull;
    offset += 100;
    devices.on_status(now, parse<vm::DeviceStatus>(fmt::format("offset: {} regrew: true", offset)));
    const Situation situation{now, now - Time{}, limits, flow, devices};
    const uint32_t throttle = calming.advance(situation, /*in_gap=*/false, rest_is_sent, guest_lost, actions);
    const std::string report = fmt::format("devices {{ taken: {0} loaded: {0} }}", offset);
    EXPECT_TRUE(devices.on_loading(now += 50ms, parse<peer::Loading>(report)));
    return throttle;
  }

  Time now{};
  uint64_t offset = 0;
  Duration guest_lost{};
  Limits limits{.pause_budget = 300ms, .deadline = 320s, .max_throttle_percent = 99};
  Flow flow{.pause_rate = Rate::of(10_MiB, 1s)};
  DeviceWatch devices{parse<v1::VmSpec>("devices { count: 1 can_regrow: true }")};
  Actions actions;
  Calming calming;
};

TEST_F(CalmingTest, AStormThatHasLastedIsThrottledForAMoment) {
  while (now < Time{} + 20s) ASSERT_EQ(regrow_after(0s, /*rest_is_sent=*/true), 0);
  EXPECT_EQ(regrow_after(0s, /*rest_is_sent=*/true), 99);
}

TEST_F(CalmingTest, ALongWaitForTheLinkIsNoStorm) {
  while (now < Time{} + 40s) regrow_after(10s, /*rest_is_sent=*/false);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(regrow_after(0s, /*rest_is_sent=*/true), 0);
}

TEST_F(CalmingTest, AThrottleThatWasOfNoUseIsJudgedAfreshAtAHigherCeiling) {
  // Too much for an early try.
  guest_lost = 1s;
  limits.max_throttle_percent = 50;
  while (!calming.useless() && now < Time{} + limits.deadline) regrow_after(0s, /*rest_is_sent=*/true);
  ASSERT_TRUE(calming.useless());
  limits.max_throttle_percent = 99;
  calming.on_ceiling_raised({now, now - Time{}, limits, flow, devices});
  EXPECT_EQ(regrow_after(0s, /*rest_is_sent=*/true), 99);
  for (int i = 0; i < 10; ++i) regrow_after(0s, /*rest_is_sent=*/true);
  EXPECT_TRUE(calming.useless());
}

}  // namespace
}  // namespace baton::migration
