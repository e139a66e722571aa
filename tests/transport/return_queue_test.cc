// Answers stamped by a clock that is set differently, drifts, and wraps around.
#include "transport/scheduling/return_queue.h"

#include <gtest/gtest.h>

namespace baton::transport {
namespace {

constexpr Duration kWrap = std::chrono::microseconds{uint64_t{1} << 32};

TEST(ReturnQueue, MeasuresAQueueWhateverThePeersClockSays) {
  for (const Duration offset : {Duration{}, Duration{17min}, kWrap - 2ms}) {
    ReturnQueue queue;
    queue.on_answer(Time{} + 1ms, ReturnQueue::stamp(Time{} + offset));
    const Duration measured = queue.on_answer(Time{} + 14ms, ReturnQueue::stamp(Time{} + offset + 10ms));
    EXPECT_NEAR(to_seconds(measured), 0.003, 0.0001);
  }
}

TEST(ReturnQueue, DoesNotTakeDriftForAQueue) {
  for (const double speed : {0.9999, 1.0001}) {
    ReturnQueue queue;
    for (Duration elapsed = 1s; elapsed < 3h; elapsed += 1s) {
      ASSERT_EQ(queue.on_answer(Time{} + elapsed, ReturnQueue::stamp(Time{} + scaled(elapsed, speed))), 0s);
    }
  }
}

}  // namespace
}  // namespace baton::transport
