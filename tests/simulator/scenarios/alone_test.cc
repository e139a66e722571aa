// One migration with no fault: how long it may take, and when it must be refused.
#include "tests/simulator/alone.h"

#include <gmock/gmock.h>

namespace baton::simulator {
namespace {

Alone with_one_device(double load_ms) {
  Alone alone{.link = Rate::of(100_MiB, 1s)};
  alone.spec.set_memory_bytes((50_MiB).count());
  v1::DeviceGroup& device = *alone.spec.add_devices();
  device.set_count(1);
  device.set_model("a1");
  device.set_initial_bytes((64_KiB).count());
  device.mutable_behaviour()->set_load_ms(load_ms);
  alone.settings.set_deadline_ms(20'000);
  return alone;
}

// A small one, which fires whenever it is due.
v1::Regrowth& add_regrowth(v1::DeviceGroup& group) {
  group.set_can_regrow(true);
  v1::Regrowth& regrowth = *group.mutable_behaviour()->add_regrow();
  regrowth.set_bytes(1000);
  regrowth.set_chance(1);
  return regrowth;
}

TEST(Alone, AVmMovesNoFasterThanItsLink) {
  const AloneResult result = migrate_alone(with_one_device(10));
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.state(), v1::Migration::COMPLETED);
  EXPECT_GE(result.migration.finished_at() - result.migration.started_at(), 500);
  EXPECT_GE(result.migration.tally().sent_bytes(), (50_MiB).count());
}

TEST(Alone, ABudgetThatTheDistanceAloneExceedsIsRefusedByHalfTheDeadline) {
  Alone alone = with_one_device(10);
  alone.network.delay = 10ms;
  alone.settings.set_pause_budget_ms(20);
  const AloneResult result = migrate_alone(alone);
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_LE(result.migration.finished_at() - result.migration.started_at(), 10'000);
}

Alone easy_with_loads_back_to_back() {
  Alone alone = with_one_device(600);
  alone.easy = true;
  alone.settings.set_deadline_ms(60'000);
  v1::Regrowth& regrowth = add_regrowth(*alone.spec.mutable_devices(0));
  regrowth.set_on(v1::Regrowth::ACK_IN_FLIGHT);
  regrowth.set_times(11);
  return alone;
}

TEST(BoundOnProgress, AllowsForLoadsThatNoServiceCouldOverlap) {
  const AloneResult result = migrate_alone(easy_with_loads_back_to_back());
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_GE(result.migration.finished_at() - result.migration.started_at(), 7'200);
}

TEST(BoundOnProgress, AllowsOnlyASecondMoreThanThose) {
  Alone alone = easy_with_loads_back_to_back();
  alone.link = Rate::of(5_MiB, 1s);
  EXPECT_THAT(migrate_alone(alone).violation.value_or(""), testing::HasSubstr("unfinished after 8.2 s"));
}

TEST(BoundOnProgress, IsSixSecondsForAVmThatLoadsLittle) {
  Alone alone = with_one_device(600);
  alone.easy = true;
  alone.link = Rate::of(8_MiB, 1s);
  EXPECT_THAT(migrate_alone(alone).violation.value_or(""), testing::HasSubstr("unfinished after 6 s"));
}

TEST(Alone, AShortStormIsNoLivelockJustBecauseItSpansHalfTheDeadline) {
  Alone alone = with_one_device(500);
  alone.link = Rate::of(14_MiB, 1s);
  alone.settings.set_deadline_ms(10'000);
  alone.settings.set_max_throttle_percent(0);
  v1::Regrowth& regrowth = add_regrowth(*alone.spec.mutable_devices(0));
  regrowth.set_first_ms(3300);
  regrowth.set_every_ms(450);
  regrowth.set_times(4);
  regrowth.set_device_driven(true);
  const AloneResult result = migrate_alone(alone);
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.state(), v1::Migration::COMPLETED) << result.migration.failure().detail();
  EXPECT_GE(result.migration.finished_at() - result.migration.started_at(), 5'000);
}

TEST(Alone, ADeviceThatRegrowsFasterThanItLoadsIsReportedAsStalled) {
  Alone alone = with_one_device(900);
  v1::Regrowth& regrowth = add_regrowth(*alone.spec.mutable_devices(0));
  regrowth.set_every_ms(500);
  regrowth.set_device_driven(true);
  const AloneResult result = migrate_alone(alone);
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.failure().reason(), v1::REASON_STALLED);
}

v1::Regrowth& add_turns(v1::DeviceGroup& group, double stagger_ms) {
  v1::Regrowth& regrowth = add_regrowth(group);
  regrowth.set_first_ms(stagger_ms);
  regrowth.set_stagger_ms(stagger_ms);
  regrowth.set_every_ms(stagger_ms * group.count());
  return regrowth;
}

TEST(Alone, GapsTooShortToPauseInDoNotHideALivelock) {
  int stalled = 0;
  for (int tenths_of_a_ms = 0; tenths_of_a_ms <= 30; ++tenths_of_a_ms) {
    SCOPED_TRACE(tenths_of_a_ms);
    Alone alone = with_one_device(100);
    alone.spec.mutable_devices(0)->set_count(4);
    add_turns(*alone.spec.mutable_devices(0), 100 + tenths_of_a_ms / 10.0).set_device_driven(true);
    const AloneResult result = migrate_alone(alone);
    ASSERT_EQ(result.violation, std::nullopt);
    EXPECT_LE(result.migration.finished_at() - result.migration.started_at(), 10'000);
    stalled += result.migration.failure().reason() == v1::REASON_STALLED;
  }
  EXPECT_GT(stalled, 0);
}

TEST(Alone, RegrowthsThatLeaveGapsDoNotGetAGuestThrottledDuringASlowLoad) {
  Alone alone = with_one_device(4'500);
  add_turns(*alone.spec.mutable_devices(0), 1000).set_times(1);
  v1::DeviceGroup& quick = *alone.spec.add_devices() = with_one_device(50).spec.devices(0);
  add_turns(quick, 1000);
  const AloneResult result = migrate_alone(alone);
  ASSERT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.migration.state(), v1::Migration::COMPLETED);
  EXPECT_LT(result.guest_lost, 100ms);
}

}  // namespace
}  // namespace baton::simulator
