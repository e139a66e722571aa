// One caller's flood delays neither another caller nor the rest of the controller by more than a slice.
#include "control/requests/call_queue.h"

#include <gtest/gtest.h>

namespace baton::control {
namespace {

struct ManualClock : Clock {
  Time now() const override { return time; }
  uint64_t wall_ms() const override { return 0; }
  void wake_at(Time /*time*/) override {}

  Time time;
};

TEST(CallQueue, AFloodOfSlowCallsYieldsTheThreadAndLetsAnotherCallerGoNext) {
  ManualClock clock;
  Timers timers{clock};
  CallQueue queue{timers};
  int flooded = 0;
  for (int i = 0; i < 1000; ++i) {
    queue.add({Caller{"viewer:greedy"}}, [&] {
      clock.time += 2ms;
      ++flooded;
    });
  }
  timers.on_wake();
  EXPECT_EQ(flooded, 3);

  int flooded_before_other = 0;
  queue.add({Caller{"operator:alice"}}, [&] { flooded_before_other = flooded; });
  timers.on_wake();
  EXPECT_EQ(flooded_before_other, 3);

  for (int wake = 0; wake < 1000; ++wake) timers.on_wake();
  EXPECT_EQ(flooded, 1000);
}

}  // namespace
}  // namespace baton::control
