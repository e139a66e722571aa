// A slow flush delays a pause at once, and counts against the migration only if it lasts.
#include <gtest/gtest.h>

#include "qemu/flush_ahead.h"

namespace baton::qemu {
namespace {

TEST(FlushTimes, ACostIsADelayUntilItHasLastedAndOneQuickFlushEndsIt) {
  FlushTimes times;
  Time now{};
  const auto flush = [&](Duration cost) {
    times.on_begun(now);
    times.on_ended(now += cost, cost);
  };
  EXPECT_EQ(times.delay(now), 0s);
  flush(1s);
  EXPECT_EQ(times.lasting(), 0s);
  EXPECT_EQ(times.delay(now), 1s);
  for (int more = 0; more < 5; ++more) flush(1s);
  EXPECT_EQ(times.lasting(), 1s);
  EXPECT_EQ(times.delay(now), 0s);
  flush(1ms);
  EXPECT_EQ(times.lasting(), 1ms);
  times.on_begun(now);
  EXPECT_GT(times.delay(now + 1min), 59s);
  EXPECT_EQ(times.lasting(), 1ms);
}

TEST(FlushTimes, NoPauseFitsBeforeTheFirstFlushHasEnded) {
  FlushTimes times;
  times.on_begun(Time{});
  EXPECT_GT(times.delay(Time{}), 1h);
}

}  // namespace
}  // namespace baton::qemu
