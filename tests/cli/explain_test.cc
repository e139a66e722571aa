// What `baton migration explain` says in each situation.
#include "cli/output/explain.h"

#include <gmock/gmock.h>

#include "tests/support/text_format.h"

namespace baton::cli {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

std::string explained(const std::string& fields) {
  const std::string common = R"(name: "m1" vm: "web" source: "old" destination: "new"
                                settings { pause_budget_ms: 300 deadline_ms: 120000 })";
  return explain(parse<v1::Migration>(common + fields)).text();
}

TEST(Explain, NamesOnlyTheDevicesThatAreUnanswered) {
  EXPECT_THAT(explained("state: RUNNING progress { devices { request: 1 answered: true } devices { request: 4 } }"),
              AllOf(HasSubstr("device 1 has no answer to request 4"), Not(HasSubstr("device 0"))));
}

TEST(Explain, TellsALoadThatIsUnderWayFromOneThatHasFinished) {
  EXPECT_THAT(explained("state: RUNNING progress { devices { loading_for_us: 5000000 } }"),
              AllOf(HasSubstr("has been loading for 5 s"), Not(HasSubstr("took"))));
  EXPECT_THAT(explained("state: RUNNING progress { devices { load_us: 5000000 } }"),
              AllOf(HasSubstr("last load took 5 s"), Not(HasSubstr("loading for"))));
}

TEST(Explain, DoesNotTakeTheRateThatAPauseWouldGetForThePresentRate) {
  EXPECT_THAT(explained("state: RUNNING progress { bytes_per_s: 1048576 }"), Not(HasSubstr("MiB/s")));
}

TEST(Explain, SuggestsALargerBudgetOnlyIfThePauseWouldNotFit) {
  EXPECT_THAT(explained("state: RUNNING progress { predicted_pause_us: 800000 }"),
              AllOf(HasSubstr("would take 800 ms"), HasSubstr("baton migration set m1 --pause-budget")));
  EXPECT_THAT(explained("state: RUNNING progress { predicted_pause_us: 8000 }"), Not(HasSubstr("--pause-budget")));
}

TEST(Explain, GivesAllThatTheGuestLost) {
  EXPECT_THAT(explained("state: COMPLETED attempts: 1 tally { pause_us: 100000 guest_lost_us: 4800000 }"),
              HasSubstr("the guest lost 4.9 s in all, of which 4.8 s to throttling"));
  EXPECT_THAT(explained("state: FAILED tally { guest_lost_us: 600000 }"), HasSubstr("lost 600 ms to throttling"));
  EXPECT_THAT(explained("state: COMPLETED tally { pause_us: 100000 }"), Not(HasSubstr("lost")));
}

TEST(Explain, AdvisesNoSettingForAPathThatCarriesNothing) {
  EXPECT_THAT(explained(R"(state: RUNNING waiting_for: "nothing arrives. What would help: check the MTU"
                           progress { path_is_blocked: true predicted_pause_us: 800000 })"),
              testing::EndsWith("What would help:\n  - check the MTU\n"));
}

TEST(Explain, AFailureGivesItsReasonWhereTheVmIsAndWhatWouldHelp) {
  EXPECT_EQ(explained(R"(state: FAILED failure { reason: REASON_STALLED detail: "it regrows" advice: "calm it" })"),
            "This migration did not move web from old.\n"
            "  - stalled: it regrows\n"
            "What would help:\n"
            "  - calm it\n");
}

TEST(Explain, ASuccessSaysHowLongItTook) {
  EXPECT_EQ(explained("state: COMPLETED started_at: 1800000000000 finished_at: 1800000002500"),
            "web moved from old to new in 2.5 s.\n");
}

TEST(Explain, AHandoverInDoubtSaysWhomItWaitsFor) {
  EXPECT_THAT(explained("state: RUNNING in_doubt: true waiting_for: 'waiting for new'"),
              AllOf(HasSubstr("is in doubt"), HasSubstr("waiting for new"), HasSubstr("fence")));
}

}  // namespace
}  // namespace baton::cli
