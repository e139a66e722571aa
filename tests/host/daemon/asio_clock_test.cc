// When a real clock wakes its agent.
#include "host/daemon/asio_clock.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>

namespace baton::host {
namespace {

struct RealClock : ::testing::Test {
  boost::asio::io_context io;
  std::vector<Time> wakes;
  AsioClock clock{io, [this] { wakes.push_back(clock.now()); }};
};

TEST_F(RealClock, WakesOnceAndNoEarlierThanTheLastCallAsked) {
  const Time later = clock.now() + 30ms;
  clock.wake_at(clock.now());
  clock.wake_at(clock.now() + 5ms);
  clock.wake_at(later);
  io.run();
  ASSERT_EQ(wakes.size(), 1);
  EXPECT_GE(wakes[0], later);
}

TEST_F(RealClock, MovesAWakeEarlier) {
  clock.wake_at(clock.now() + 1h);
  clock.wake_at(clock.now() + 1ms);
  io.run_for(1min);
  EXPECT_EQ(wakes.size(), 1);
}

TEST_F(RealClock, HandlesWaitingEventsBeforeAWakeThatIsDue) {
  boost::asio::post(io, [&] { EXPECT_TRUE(wakes.empty()); });
  clock.wake_at(clock.now());
  io.run();
  EXPECT_EQ(wakes.size(), 1);
}

TEST_F(RealClock, ForgetsAWakeThatIsPutOffForEver) {
  clock.wake_at(clock.now() + 1ms);
  clock.wake_at(kNever);
  io.run();
  EXPECT_TRUE(wakes.empty());
}

}  // namespace
}  // namespace baton::host
