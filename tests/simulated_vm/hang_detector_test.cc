// Which silences of a device count as a hang.
#include "simulation/vm/device/hang_detector.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>

#include "hypervisor/device_limits.h"

namespace baton::sim {
namespace {

// How long after it was asked the device is called hung, if each sample is on time.
Duration time_to_hang(bool at_work) {
  HangDetector detector(Time{});
  Time now;
  while (!detector.hung()) detector.on_sample(now = detector.next_sample(), at_work);
  return now - Time{};
}

TEST(HangDetector, ADeviceThatIsAtWorkGetsFarLongerThanOneThatIsNot) {
  EXPECT_EQ(time_to_hang(/*at_work=*/false), hypervisor::kDeviceHungAfter);
  EXPECT_EQ(time_to_hang(/*at_work=*/true), HangDetector::kLongestWork);
}

TEST(HangDetector, TimeInWhichTheWholeHostStoodStillDoesNotCount) {
  HangDetector detector(Time{});
  detector.on_sample(Time{} + 1h, /*at_work=*/false);
  EXPECT_FALSE(detector.hung());
}

TEST(HangDetector, ADeviceThatWorksNowAndThenIsNotHung) {
  HangDetector detector(Time{});
  for (int sample = 1; sample < 100; ++sample) detector.on_sample(detector.next_sample(), sample % 10 == 0);
  EXPECT_FALSE(detector.hung());
}

// Whether it is called stuck after half a second in which it had that share of a processor.
bool is_stuck(Bytes writes, double share, bool blocked = false) {
  HangDetector detector(Time{}, writes);
  for (Time now; now < Time{} + 500ms;) {
    now = detector.next_sample();
    detector.on_sample(now, /*at_work=*/true, {blocked, 1h + scaled(now - Time{}, share)});
  }
  return detector.stuck();
}

TEST(HangDetector, ADeviceThatSpinsOrStaysBlockedIsStuck) {
  EXPECT_TRUE(is_stuck(256_KiB, 1));
  EXPECT_TRUE(is_stuck(256_KiB, 0, /*blocked=*/true));
}

TEST(HangDetector, ADeviceThatLacksAProcessorOrHasMuchToWriteIsNotStuck) {
  EXPECT_FALSE(is_stuck(256_KiB, 0.05));
  EXPECT_FALSE(is_stuck(1_GiB, 1));
}

// As time_to_hang, for a device that computes with that share of a processor.
Duration time_to_hang_computing(double share, Bytes writes = {}, Bytes rewritten = {}) {
  HangDetector detector(Time{}, writes);
  detector.allow_rewriting(rewritten);
  Time now;
  while (!detector.hung()) {
    now = detector.next_sample();
    detector.on_sample(now, /*at_work=*/true, {.user_time = 1h + scaled(now - Time{}, share)});
  }
  return now - Time{};
}

TEST(HangDetector, ADeviceThatSpinsIsHungAlmostAsSoonAsOneThatHasStopped) {
  EXPECT_GT(time_to_hang_computing(1), hypervisor::kDeviceHungAfter);
  EXPECT_LT(time_to_hang_computing(1), 2s);
}

TEST(HangDetector, OnlyComputingBeyondWhatTheWorkNeedsCountsAsSpinning) {
  EXPECT_EQ(time_to_hang_computing(0.01), HangDetector::kLongestWork);
  EXPECT_GT(time_to_hang_computing(1, /*writes=*/1_GiB), 10s);
  EXPECT_GT(time_to_hang_computing(1, {}, /*rewritten=*/1_GiB), 10s);
}

TEST(HangDetector, TimeThatAStolenProcessorChargedToTheDeviceIsNoSpinning) {
  HangDetector detector(Time{});
  detector.on_sample(detector.next_sample(), /*at_work=*/true, {.user_time = 1s});
  detector.on_sample(detector.next_sample(), /*at_work=*/true, {.user_time = 20s});
  EXPECT_FALSE(detector.hung());
}

TEST(HangDetector, TheKernelShowsTheTimeThatAProcessHasComputed) {
  const Activity before = activity_of(::getpid());
  Activity after = before;
  while (after.cpu_time - before.cpu_time < 300ms) {
    for (std::atomic<int> turns = 0; turns < 1'000'000;) ++turns;
    after = activity_of(::getpid());
  }
  EXPECT_GT(after.user_time - before.user_time, 50ms);
  EXPECT_LT(after.user_time - before.user_time, after.cpu_time - before.cpu_time + 100ms);
}

TEST(HangDetector, ARunningProcessIsAtWork) {
  EXPECT_TRUE(is_at_work(::getpid()));
}

}  // namespace
}  // namespace baton::sim
