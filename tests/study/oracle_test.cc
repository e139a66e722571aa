// The oracle, on schedules whose outcome can be worked out by hand. Each has a deadline of a minute.
#include "tests/study/oracle.h"

#include <gtest/gtest.h>

namespace baton::study {
namespace {

class Oracle : public testing::Test {
 protected:
  Oracle() {
    alone.spec.set_memory_bytes((100_MiB).count());
    alone.settings.set_deadline_ms(60'000);
    alone.settings.set_pause_budget_ms(300);
    alone.settings.set_max_throttle_percent(99);
    devices.set_count(4);
    devices.set_initial_bytes(1000);
    devices.mutable_behaviour()->set_load_ms(1000);
  }

  // One of the four devices regrows every 500 ms.
  v1::Regrowth& regrow(v1::Regrowth::Trigger on = v1::Regrowth::TIMER) {
    v1::Regrowth& regrowth = *devices.mutable_behaviour()->add_regrow();
    regrowth.set_on(on);
    regrowth.set_bytes(1000);
    regrowth.set_chance(1);
    regrowth.set_every_ms(2000);
    regrowth.set_stagger_ms(on == v1::Regrowth::TIMER ? 500 : 0);
    regrowth.set_device_driven(true);
    return regrowth;
  }

  std::string_view truth() const { return name_of(truth_of(alone)); }

  simulator::Alone alone{.link = Rate::of(100_MiB, 1s)};
  v1::DeviceGroup& devices = *alone.spec.add_devices();
};

TEST_F(Oracle, ASlowLoadConvergesOnlyIfItTakesUnderHalfTheDeadline) {
  devices.mutable_behaviour()->set_load_ms(29'000);
  EXPECT_EQ(truth(), "converges");
  devices.mutable_behaviour()->set_load_ms(31'000);
  EXPECT_EQ(truth(), "in between");
}

TEST_F(Oracle, DevicesInTurnAreALivelockUnlessTheGuestDrivesThemAndMayBeThrottled) {
  v1::Regrowth& regrowth = regrow();
  EXPECT_EQ(truth(), "livelock");
  regrowth.set_device_driven(false);
  EXPECT_EQ(truth(), "converges throttled");
  alone.settings.set_max_throttle_percent(0);
  EXPECT_EQ(truth(), "livelock");
}

TEST_F(Oracle, ALivelockThatShrinkingMightEndStillCountsUnlessItCompletes) {
  devices.set_initial_bytes((10_MiB).count());
  devices.mutable_behaviour()->set_load_ms(0);
  devices.mutable_behaviour()->set_load_bytes_per_s((1_MiB).real());
  alone.spec.set_memory_bytes((1_MiB).count());
  v1::Regrowth& regrowth = regrow();
  regrowth.set_bytes((2_MiB).count());
  regrowth.set_first_ms(1000);
  EXPECT_EQ(truth(), "livelock");
  devices.mutable_behaviour()->add_shrink()->set_initial(true);
  EXPECT_EQ(truth(), "livelock unless lucky");
}

TEST_F(Oracle, AStormConvergesIfItPassesByHalfTheDeadline) {
  v1::Regrowth& regrowth = regrow();
  regrowth.set_times(14);
  EXPECT_EQ(truth(), "converges");
  regrowth.set_times(20);
  EXPECT_EQ(truth(), "in between");
}

TEST_F(Oracle, AQuietWindowHasSlackIfItIsTwiceAsLongAsALoad) {
  v1::Regrowth& regrowth = regrow();
  regrowth.set_every_ms(1500 + 2100);
  EXPECT_EQ(truth(), "converges");
  regrowth.set_every_ms(1500 + 1500);
  EXPECT_EQ(truth(), "in between");
}

TEST_F(Oracle, RegrowthAtEveryAnswerIsALivelock) {
  regrow(v1::Regrowth::ACK_IN_FLIGHT);
  EXPECT_EQ(truth(), "livelock");
}

TEST_F(Oracle, RegrowthAtEveryPauseIsFatalUnlessThePauseCanWaitForTheLoad) {
  regrow(v1::Regrowth::PAUSE);
  EXPECT_EQ(truth(), "cannot pause");
  devices.mutable_behaviour()->set_load_ms(100);
  EXPECT_EQ(truth(), "converges");
  alone.destination = v1::PROTOCOL_LEGACY;
  EXPECT_EQ(truth(), "cannot pause");
}

TEST_F(Oracle, AGuestThatOutwritesTheLinkNeedsEnoughThrottling) {
  alone.spec.mutable_behaviour()->set_hot_fraction(1);
  alone.spec.mutable_behaviour()->set_dirty_bytes_per_s((400_MiB).real());
  EXPECT_EQ(truth(), "converges throttled");
  alone.settings.set_max_throttle_percent(50);
  EXPECT_EQ(truth(), "livelock");
}

}  // namespace
}  // namespace baton::study
