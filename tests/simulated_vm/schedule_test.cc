// Regrowth and shrinking happen when docs/workloads.md says, and throttling slows the guest's clock.
#include "simulation/vm/state/schedule.h"

#include <gmock/gmock.h>

#include "simulation/vm/state/guest_clock.h"
#include "tests/simulated_vm/specs.h"

namespace baton::sim::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class Timers : public ::testing::Test {
 protected:
  // The milliseconds at which a device's timers fire, in the first `until` of them.
  std::vector<int> firings(uint32_t device, int until, double guest_speed = 1) const {
    Schedule schedule(spec, 1);
    std::vector<int> times;
    for (int ms = 0; ms < until; ++ms) {
      for (const wire::Input& input : schedule.fire_timers({1ms * ms, scaled(1ms * ms, guest_speed) + 1ns})) {
        if (input.target() == device) times.push_back(ms);
      }
    }
    return times;
  }

  v1::VmSpec spec = busy_vm();
  v1::Regrowth& rule = add_regrowth(spec, 1_KiB);
};

TEST_F(Timers, AreStaggeredAndLimitedForEachDevice) {
  rule.set_first_ms(100);
  rule.set_stagger_ms(30);
  rule.set_times(3);
  EXPECT_THAT(firings(0, 9000), ElementsAre(100, 1100, 2100));
  EXPECT_THAT(firings(2, 9000), ElementsAre(160, 1160, 2160));
}

TEST_F(Timers, WaitForADeviceThatIsStillChangingAndThenFireOnce) {
  rule.set_times(0);
  rule.set_every_ms(1);
  Schedule schedule(spec, 1);
  const auto all = [](uint32_t) { return true; };
  EXPECT_THAT(schedule.fire_timers({1s, 1s}, all), IsEmpty());
  EXPECT_EQ(schedule.next_due(all).guest, Duration::max());
  EXPECT_THAT(schedule.fire_timers({2s, 2s}, [](uint32_t device) { return device != 0; }), SizeIs(1));
}

TEST_F(Timers, JitterDoesNotAddUp) {
  rule.set_times(0);
  rule.set_every_ms(100);
  rule.set_jitter_ms(40);
  const std::vector<int> times = firings(0, 10'000);
  ASSERT_THAT(times, SizeIs(100));
  for (int turn = 0; turn < 100; ++turn) EXPECT_NEAR(times[turn], turn * 100 + 20, 20);
  EXPECT_NE(times, firings(1, 10'000));
}

TEST_F(Timers, AMissedChanceDoesNotCountAsATime) {
  rule.set_every_ms(10);
  rule.set_chance(0.25);
  rule.set_times(250);
  const std::vector<int> times = firings(0, 20'000);
  ASSERT_THAT(times, SizeIs(250));
  EXPECT_NEAR(times.back(), 10'000, 2000);
}

TEST_F(Timers, SlowDownWithTheGuestUnlessTheDeviceDrivesThem) {
  rule.set_times(0);
  EXPECT_THAT(firings(0, 2500, 0.5), ElementsAre(0, 2000));
  rule.set_device_driven(true);
  EXPECT_THAT(firings(0, 2500, 0.5), ElementsAre(0, 1000, 2000));
}

TEST_F(Timers, SkipWhatFellDueBetweenAttempts) {
  Schedule schedule(spec, 1);
  schedule.skip_to({2500ms, 2500ms});
  EXPECT_EQ(schedule.next_due().guest, 3s);
  EXPECT_EQ(schedule.next_due().host, Duration::max());
}

TEST_F(Timers, DoNotFireRulesWithAnotherTrigger) {
  rule.set_on(v1::Regrowth::PAUSE);
  rule.set_times(2);
  EXPECT_THAT(firings(0, 3000), IsEmpty());
  Schedule schedule(spec, 1);
  EXPECT_THAT(schedule.fire(v1::Regrowth::ACK_IN_FLIGHT, 1, {}), IsEmpty());
  for (const int expected : {1, 1, 0}) EXPECT_THAT(schedule.fire(v1::Regrowth::PAUSE, 1, {}), SizeIs(expected));
}

TEST(GuestClock, LosesItsShareToAThrottleAndStandsStillInAPause) {
  GuestClock clock(1h);
  const Time start;
  clock.start(start);
  clock.throttle(75);
  clock.tick(start + 100ms);
  EXPECT_EQ(clock.step(), 25);
  EXPECT_EQ(clock.take_lost(), 75ms);
  EXPECT_NEAR(to_seconds(clock.when(50ms) - start), 0.2, 1e-5);

  clock.stop();
  clock.tick(start + 5s);
  EXPECT_EQ(clock.step(), 25);
  EXPECT_EQ(clock.when(50ms), kNever);
}

}  // namespace
}  // namespace baton::sim::testing
