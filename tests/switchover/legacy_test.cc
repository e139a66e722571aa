// What one anonymous acknowledgment can and cannot cover.
#include "switchover/legacy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace baton::switchover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(LegacyMarkers, CoverEveryRegrowthBeforeTheyAreSpent) {
  Ledger ledger(1, 1);
  LegacyMarkers markers;
  ledger.on_initial_read(0, 100);
  ledger.on_regrowth(0);
  EXPECT_FALSE(markers.spend(ledger));

  ledger.on_initial_read(0, 160);
  EXPECT_EQ(markers.spend(ledger).value().at(0).offset, 160);
  EXPECT_EQ(ledger.on_answer(markers.on_acknowledgment().value().at(0)), Verdict::kAccepted);
  EXPECT_THAT(markers.voided_by(ledger), IsEmpty());
}

TEST(LegacyMarkers, AreVoidedByALaterRegrowthAndCannotBeSpentAgain) {
  Ledger ledger(1, 2);
  LegacyMarkers markers;
  ledger.on_initial_read(0, 100);
  ledger.on_initial_read(1, 100);
  markers.spend(ledger);
  ledger.on_regrowth(1);
  ledger.on_initial_read(1, 160);

  EXPECT_THAT(markers.voided_by(ledger), ElementsAre(1));
  EXPECT_EQ(ledger.on_answer(markers.on_acknowledgment().value().at(1)), Verdict::kStale);
  EXPECT_FALSE(markers.spend(ledger));
}

TEST(LegacyMarkers, ExpectNoAcknowledgmentBeforeTheyAreSpent) {
  EXPECT_FALSE(LegacyMarkers{}.on_acknowledgment());
}

TEST(LegacyResponder, AnswersOnceWhenEveryDeviceHasLoadedItsMarker) {
  LegacyResponder responder(2);
  ASSERT_TRUE(responder.on_marker(0, 100));
  responder.on_loaded(0, 100);
  responder.on_loaded(1, 100);
  EXPECT_FALSE(responder.take_acknowledgment());
  ASSERT_TRUE(responder.on_marker(1, 100));
  EXPECT_TRUE(responder.take_acknowledgment());
  EXPECT_FALSE(responder.take_acknowledgment());
  EXPECT_FALSE(responder.on_marker(1, 200));
}

TEST(LegacyResponder, AnswersAtOnceWithNoDevices) {
  EXPECT_TRUE(LegacyResponder(0).take_acknowledgment());
}

TEST(LegacyResponder, NoticesABatchBehindTheMarkerInWhicheverOrderTheyCome) {
  LegacyResponder responder(3);
  responder.on_batch(0, 100);
  for (const uint32_t device : {0, 1, 2}) ASSERT_TRUE(responder.on_marker(device, 100));
  responder.on_batch(1, 99);
  responder.on_batch(2, 400);
  EXPECT_THAT(responder.regrown(), ElementsAre(0, 2));
}

}  // namespace
}  // namespace baton::switchover
