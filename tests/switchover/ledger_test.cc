// Each race of the acknowledgment protocol, played between a ledger and a responder.
#include "switchover/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "switchover/responder.h"

namespace baton::switchover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kAttempt = 7;

TEST(Ledger, OpensOnlyWhenEveryDeviceIsAnswered) {
  Ledger ledger(kAttempt, 2);
  const Request first = ledger.on_initial_read(0, 100).value();
  EXPECT_EQ(ledger.on_answer(first), Verdict::kAccepted);
  EXPECT_FALSE(ledger.all_answered());

  const Request second = ledger.on_initial_read(1, 50).value();
  EXPECT_FALSE(ledger.all_answered());
  EXPECT_EQ(ledger.on_answer(second), Verdict::kAccepted);
  EXPECT_TRUE(ledger.all_answered());
}

TEST(Ledger, IsOpenAtOnceWithNoDevices) {
  EXPECT_TRUE(Ledger(kAttempt, 0).all_answered());
}

TEST(Ledger, IgnoresAnAnswerThatWasInFlightWhenTheDeviceRegrew) {
  Ledger ledger(kAttempt, 1);
  const Request old = ledger.on_initial_read(0, 100).value();
  ledger.on_regrowth(0);
  EXPECT_EQ(ledger.on_answer(old), Verdict::kStale);
  EXPECT_FALSE(ledger.all_answered());

  EXPECT_EQ(ledger.on_answer(ledger.on_initial_read(0, 160).value()), Verdict::kAccepted);
  EXPECT_TRUE(ledger.all_answered());
}

TEST(Ledger, ClosesAsSoonAsADeviceRegrowsBeforeAnyOfItIsRead) {
  Ledger ledger(kAttempt, 1);
  ledger.on_answer(ledger.on_initial_read(0, 100).value());
  ledger.on_regrowth(0);
  EXPECT_FALSE(ledger.all_answered());
}

TEST(Ledger, DoesNotCountARepeatedAnswerForAnotherDevice) {
  Ledger ledger(kAttempt, 2);
  const Request request = ledger.on_initial_read(0, 100).value();
  ledger.on_initial_read(1, 100);
  EXPECT_EQ(ledger.on_answer(request), Verdict::kAccepted);
  EXPECT_EQ(ledger.on_answer(request), Verdict::kStale);
  EXPECT_FALSE(ledger.all_answered());
}

TEST(Ledger, StaysOpenWhenAnOlderAnswerArrivesAfterTheLatest) {
  Ledger ledger(kAttempt, 1);
  const Request old = ledger.on_initial_read(0, 100).value();
  ledger.on_regrowth(0);
  EXPECT_EQ(ledger.on_answer(ledger.on_initial_read(0, 160).value()), Verdict::kAccepted);
  EXPECT_EQ(ledger.on_answer(old), Verdict::kStale);
  EXPECT_TRUE(ledger.all_answered());
}

TEST(Ledger, IgnoresAnAnswerFromAnEarlierAttemptThoughAllElseMatches) {
  const Request earlier = Ledger(kAttempt - 1, 1).on_initial_read(0, 100).value();
  Ledger ledger(kAttempt, 1);
  ledger.on_initial_read(0, 100);
  EXPECT_EQ(ledger.on_answer(earlier), Verdict::kStale);
  EXPECT_FALSE(ledger.all_answered());
}

TEST(Ledger, CallsAnAnswerToNoRequestAProtocolError) {
  Ledger ledger(kAttempt, 2);
  ledger.on_initial_read(0, 100);
  EXPECT_EQ(ledger.on_answer({kAttempt, 0, 2, 100}), Verdict::kNeverAsked);
  EXPECT_EQ(ledger.on_answer({kAttempt, 0, 1, 99}), Verdict::kNeverAsked);
  EXPECT_EQ(ledger.on_answer({kAttempt, 1, 1, 0}), Verdict::kNeverAsked);
  EXPECT_EQ(ledger.on_answer({kAttempt, 2, 1, 100}), Verdict::kNeverAsked);
  EXPECT_EQ(ledger.on_answer({kAttempt + 1, 0, 1, 100}), Verdict::kNeverAsked);
  EXPECT_FALSE(ledger.answered(0));
}

TEST(Ledger, AsksOnceForEachRegrowth) {
  Ledger ledger(kAttempt, 1);
  EXPECT_TRUE(ledger.on_initial_read(0, 100));
  EXPECT_FALSE(ledger.on_initial_read(0, 900));
}

TEST(Protocol, AnswersRegrownStateThatShrankToNothingWithoutAnyMoreBytes) {
  Ledger ledger(kAttempt, 1);
  Responder responder(kAttempt, 1);
  ledger.on_initial_read(0, 100);
  responder.on_loaded(0, 100);
  ledger.on_regrowth(0);

  ASSERT_TRUE(responder.on_request(ledger.on_initial_read(0, 100).value()));
  EXPECT_EQ(ledger.on_answer(responder.take_answers().at(0)), Verdict::kAccepted);
  EXPECT_TRUE(ledger.all_answered());
}

TEST(Responder, AnswersOnlyOnceTheDeviceHasLoadedThatFar) {
  Responder responder(kAttempt, 2);
  const Request request{kAttempt, 1, 1, 100};
  ASSERT_TRUE(responder.on_request(request));
  responder.on_loaded(0, 500);
  responder.on_loaded(1, 99);
  EXPECT_THAT(responder.take_answers(), IsEmpty());
  responder.on_loaded(1, 100);
  EXPECT_THAT(responder.take_answers(), ElementsAre(request));
  EXPECT_THAT(responder.take_answers(), IsEmpty());
}

TEST(Responder, KeepsTheLatestRequestHoweverManyOlderOnesFollowIt) {
  Responder responder(kAttempt, 1);
  for (uint64_t number = 100; number > 0; --number) ASSERT_TRUE(responder.on_request({kAttempt, 0, number, number}));
  responder.on_loaded(0, 100);
  const auto answers = responder.take_answers();
  EXPECT_EQ(answers.size(), Responder::kMaxWaiting);
  EXPECT_EQ(answers.back().number, 100);
}

TEST(Responder, RefusesARequestOfAnotherAttemptOrAnUnknownDevice) {
  Responder responder(kAttempt, 1);
  EXPECT_FALSE(responder.on_request({kAttempt - 1, 0, 1, 0}));
  EXPECT_FALSE(responder.on_request({kAttempt, 1, 1, 0}));
}

}  // namespace
}  // namespace baton::switchover
