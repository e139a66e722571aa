// Which silences of a device count as a hang.
#include "sim/hang_detector.h"

#include <gtest/gtest.h>
#include <unistd.h>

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

TEST(HangDetector, ARunningProcessIsAtWork) {
  EXPECT_TRUE(is_at_work(::getpid()));
}

}  // namespace
}  // namespace baton::sim
