// Which of the VMs that are coming to a host may pause together.
#include "transport/receiving/pause_turns.h"

#include <gmock/gmock.h>

namespace baton::transport {
namespace {

TEST(PauseTurns, LetShortPausesGoTogetherAndALongOneAlone) {
  PauseTurns turns(2ms);
  const VmName first{"first"};
  const VmName second{"second"};
  const VmName slow{"slow"};
  turns.wish(first, 1, 1ms, 300ms);
  turns.wish(second, 1, 1ms, 300ms);
  turns.wish(slow, 1, 100ms, 300ms);
  EXPECT_EQ(turns.grant(Time{}), (std::vector{first, second}));
  turns.drop(first);
  EXPECT_TRUE(turns.grant(Time{}).empty());
  turns.drop(second);
  EXPECT_EQ(turns.grant(Time{}), std::vector{slow});
}

TEST(PauseTurns, LetOthersPassALongPauseWithLittleToSend) {
  PauseTurns turns(2ms);
  turns.wish(VmName{"slow"}, 1, 20ms, 30s);
  turns.wish(VmName{"easy"}, 1, 20ms, 300ms);
  turns.wish(VmName{"tight"}, 1, 1ms, 50ms);
  EXPECT_THAT(turns.grant(Time{}), testing::ElementsAre(VmName{"slow"}));
  EXPECT_THAT(turns.grant(Time{} + 900ms), testing::IsEmpty());
  EXPECT_THAT(turns.grant(Time{} + 1s), testing::ElementsAre(VmName{"easy"}));
  turns.drop(VmName{"easy"});
  EXPECT_THAT(turns.grant(Time{} + 2s), testing::IsEmpty());
}

TEST(PauseTurns, LetOthersPassAHeavyPauseOnlyIfTheyEndBeforeItsDevicesHaveStopped) {
  PauseTurns turns(2ms);
  turns.wish(VmName{"slow"}, 1, 5s, 30s, /*stop_time=*/10s);
  turns.wish(VmName{"easy"}, 1, 20ms, 300ms);
  EXPECT_THAT(turns.grant(Time{}), testing::ElementsAre(VmName{"slow"}, VmName{"easy"}));
  turns.wish(VmName{"easy"}, 2, 20ms, 300ms);
  EXPECT_THAT(turns.grant(Time{} + 8600ms), testing::ElementsAre(VmName{"easy"}));
  turns.wish(VmName{"easy"}, 3, 20ms, 300ms);
  EXPECT_THAT(turns.grant(Time{} + 8800ms), testing::IsEmpty());
}

TEST(PauseTurns, LetAShortPausePassSlowOnesThatWaitAndDelayNone) {
  PauseTurns turns(2ms);
  for (const char* name : {"first", "second"}) turns.wish(VmName{name}, 1, 100ms, 30s, /*stop_time=*/10s);
  turns.wish(VmName{"easy"}, 1, 100ms, 300ms);
  EXPECT_THAT(turns.grant(Time{}), testing::ElementsAre(VmName{"first"}, VmName{"easy"}));
  // Nothing passes one that waits and would send at once.
  turns.wish(VmName{"quick"}, 1, 20ms, 300ms);
  turns.wish(VmName{"tiny"}, 1, 1us, 300ms);
  EXPECT_THAT(turns.grant(Time{} + 1s), testing::ElementsAre(VmName{"second"}));
  turns.drop(VmName{"easy"});
  EXPECT_THAT(turns.grant(Time{} + 1s), testing::ElementsAre(VmName{"quick"}));
}

TEST(QuietShare, RestsOnlyAfterMuchQuietAndNeverForLong) {
  QuietShare share;
  Time now{1h};
  for (int spell = 0; spell < 100; ++spell) {
    share.advance(now += 300ms, /*silencing=*/true);
    share.advance(now += 300ms, /*silencing=*/false);
    ASSERT_FALSE(share.resting());
  }
  share.advance(now, /*silencing=*/true);
  share.advance(now += 30s, /*silencing=*/false);
  share.advance(now += 1900ms, /*silencing=*/false);
  EXPECT_TRUE(share.resting());
  share.advance(now += 110ms, /*silencing=*/false);
  EXPECT_FALSE(share.resting());
}

}  // namespace
}  // namespace baton::transport
