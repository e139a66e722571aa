// What a source tells its agent of its disks.
#include "qemu/disk/flush_times.h"

#include <gtest/gtest.h>

#include "hypervisor/backends.h"

namespace baton::qemu {
namespace {

class FlushTimesTest : public testing::Test {
 protected:
  void flush(Duration takes, bool had_writes = true) {
    times.on_began(now = std::max(now, times.next_due()));
    times.on_ended(now += takes, had_writes);
  }
  void fail() {
    times.on_began(now = std::max(now, times.next_due()));
    times.on_failed(now);
  }

  FlushTimes times;
  Time now{};
};

TEST_F(FlushTimesTest, APauseWaitsForTheFlushUnderWayAndForItsOwnUnlessThatIsOverdue) {
  EXPECT_EQ(times.expected(now), hypervisor::kUnknownTime);
  flush(100ms);
  EXPECT_EQ(times.expected(now), 100ms);
  times.on_began(now);
  EXPECT_EQ(times.expected(now + 10ms), 200ms);
  EXPECT_EQ(times.expected(now + 300ms), 400ms);
  EXPECT_EQ(times.expected(now + 1s), hypervisor::kUnknownTime);
}

TEST_F(FlushTimesTest, WhatTheGuestHadLeftUnsyncedCountsOnlyUntilTheNextFlush) {
  flush(10s);
  EXPECT_LE(times.next_due() - now, 100ms);
  flush(1ms, /*had_writes=*/false);
  EXPECT_EQ(times.expected(now), 0s);
}

TEST_F(FlushTimesTest, AGuestThatHasJustWrittenIsExpectedToWriteAgain) {
  flush(200ms);
  flush(200ms);
  for (const Time wrote = now; now < wrote + 2s; flush(1ms, /*had_writes=*/false))
    EXPECT_EQ(times.expected(now), 200ms);
  for (const Time later = now + 2s; now < later;) flush(1ms, /*had_writes=*/false);
  EXPECT_EQ(times.expected(now), 0s);
}

TEST_F(FlushTimesTest, SlowFlushesLeaveTheGuestItsDiskMostOfTheTime) {
  for (int count = 0; count < 3; ++count) flush(2s);
  EXPECT_GE(times.next_due() - now, 6s);
}

TEST_F(FlushTimesTest, AFailureHoldsThePauseBackAndOnlyALastingOneIsTrouble) {
  flush(1ms);
  fail();
  EXPECT_EQ(times.expected(now), hypervisor::kUnknownTime);
  EXPECT_FALSE(times.keeps_failing());
  for (const Time later = now + 6s; now < later;) fail();
  EXPECT_TRUE(times.keeps_failing());
  flush(1ms);
  EXPECT_FALSE(times.keeps_failing());
  EXPECT_EQ(times.expected(now), 1ms);
}

}  // namespace
}  // namespace baton::qemu
