// What is left to send while QEMU is parked, and cannot say.
#include "qemu/dirty_estimate.h"

#include <gtest/gtest.h>

namespace baton::qemu {
namespace {

constexpr Time kStart{100s};

TEST(DirtyEstimate, GrowsAtTheRateOfTheLastPassUpToTheSizeOfTheMemory) {
  DirtyEstimate estimate(256_MiB);
  estimate.on_counters({.sent = 200_MiB, .remaining = 56_MiB, .pass_began = kStart});
  estimate.on_counters({.sent = 258_MiB, .remaining = 30_MiB, .pass_began = kStart + 2s});
  estimate.on_read(10_MiB, kStart + 2s);
  EXPECT_EQ(estimate.at(kStart + 2s, kStart + 2s), 20_MiB);
  EXPECT_EQ(estimate.at(kStart + 3s, kStart + 2s), 36_MiB);
  EXPECT_EQ(estimate.at(kStart + 1h, kStart + 2s), 256_MiB);
}

TEST(DirtyEstimate, AnIdleGuestThatHasBeenParkedForLongIsNotTakenToBeClean) {
  DirtyEstimate estimate(256_MiB);
  estimate.on_counters({.sent = 256_MiB, .pass_began = kStart});
  estimate.on_counters({.sent = 256_MiB, .pass_began = kStart + 1s});
  EXPECT_GE(estimate.at(kStart + 11s, kStart + 1s), 10_MiB);
}

TEST(DirtyEstimate, FallsThroughASlowPassOfAnIdleGuestAndGrowsOnceItIsParked) {
  DirtyEstimate estimate(128_MiB);
  estimate.on_counters({.remaining = 128_MiB, .pass_began = kStart});
  for (int second = 1; second <= 100; ++second) estimate.on_read(1_MiB, kStart + second * 1s);
  EXPECT_LT(estimate.at(kStart + 100s, kStart), 64_MiB);
  EXPECT_EQ(estimate.at(kStart + 200s, kStart), 128_MiB);
}

}  // namespace
}  // namespace baton::qemu
