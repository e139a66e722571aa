// What the core thread does first, and when it says that it is overloaded.
#include <gtest/gtest.h>

#include <thread>

#include "control/server/background_queue.h"

namespace baton::control {
namespace {

TEST(CoreThread, WorkThatComesLaterGoesAheadOfMostOfTheBackgroundQueueWhichKeepsItsOrder) {
  constexpr int kItems = 100;
  CoreThread core{[] {}};
  BackgroundQueue queue{core};
  int done = 0;
  for (int i = 0; i < kItems; ++i) {
    queue.add([&, i] {
      EXPECT_EQ(done++, i);
      std::this_thread::sleep_for(2ms);
    });
  }
  int done_before = kItems;
  core.run([&] { done_before = done; });
  core.io().run();
  EXPECT_LT(done_before, kItems / 2);
  EXPECT_EQ(done, kItems);
  EXPECT_EQ(queue.longest_wait(), 0s);
}

TEST(CoreThread, IsOverloadedOnlyByMuchWorkThatHasWaitedLong) {
  CoreThread core{[] {}};
  core.run([] {});
  std::this_thread::sleep_for(600ms);
  EXPECT_FALSE(core.overloaded());
  for (int i = 0; i < 1000; ++i) core.run([] {});
  EXPECT_TRUE(core.overloaded());
  core.io().run();
  EXPECT_FALSE(core.overloaded());
}

}  // namespace
}  // namespace baton::control
