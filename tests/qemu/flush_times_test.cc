// What a source tells its agent of its disks.
#include <gtest/gtest.h>

#include "hypervisor/backends.h"
#include "qemu/flush_ahead.h"

namespace baton::qemu {
namespace {

TEST(FlushTimes, AFlushIsExpectedToTakeAsLongAsTheLastUnlessItIsOverdue) {
  EXPECT_EQ(FlushTimes{}.expected(Time{}), hypervisor::kUnknownTime);
  const FlushTimes times{.last = 100ms, .began = Time{}};
  EXPECT_EQ(times.expected(Time{10ms}), 100ms);
  EXPECT_EQ(times.expected(Time{300ms}), 300ms);
  EXPECT_EQ(times.expected(Time{1s}), hypervisor::kUnknownTime);
}

TEST(FlushTimes, APauseIsExpectedToWaitForTheCloseOfTheFlushUnderWay) {
  FlushTimes times{.last = 100ms, .last_in_all = 300ms};
  EXPECT_EQ(times.expected(Time{10ms}), 100ms);
  times.began = Time{};
  EXPECT_EQ(times.expected(Time{10ms}), 300ms);
}

}  // namespace
}  // namespace baton::qemu
