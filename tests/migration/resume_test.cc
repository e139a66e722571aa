// The races of an attempt that loses its link, each as a script with its expected transcript.
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class ResumingSource : public testing::Test {
 protected:
  // The device's request is out, and unanswered.
  void reach_precopy(const std::string& accept = "accept { resumable: true }", const std::string& attempt = "") {
    host.vm("found { epoch: 5 }");
    host.attempt_is("OPEN", attempt);
    host.link_up();
    host.peer(accept);
    host.vm("precopying { devices { initial_bytes: 100 } }");
    ASSERT_THAT(host.vm("devices { devices { offset: 100 read: true } }"), ElementsAre("peer request"));
  }

  Script host{"a", /*adopted=*/true};
};

TEST_F(ResumingSource, RepeatsOnlyTheRequestsThatAreUnanswered) {
  reach_precopy();
  EXPECT_THAT(host.link_down(), IsEmpty());
  EXPECT_THAT(host.new_link(), ElementsAre("peer resume", "peer request"));
  host.peer("resumed { number: 1 }");
  host.peer("ack { number: 1 offset: 100 }");
  EXPECT_THAT(host.link_down(), IsEmpty());
  EXPECT_THAT(host.new_link(), ElementsAre("peer resume"));
}

TEST_F(ResumingSource, TakesNoAnswerFromBeforeARegrowthDuringTheBreak) {
  reach_precopy();
  host.link_down();
  host.vm("devices { devices { offset: 160 regrew: true } }");
  host.new_link();
  host.peer("resumed { number: 1 }");
  host.peer("ack { number: 1 offset: 100 }");
  EXPECT_FALSE(host.custody().source()->report({}).devices(0).answered());
  host.peer("ack { number: 2 offset: 160 }");
  EXPECT_TRUE(host.custody().source()->report({}).devices(0).answered());
}

TEST_F(ResumingSource, EndsAtOnceIfItsPeerCannotResume) {
  reach_precopy("accept {}");
  EXPECT_THAT(host.link_down(), Contains("vm renounce"));
}

TEST_F(ResumingSource, WaitsAThirdOfTheDeadlineForItsOnlyDestination) {
  reach_precopy("accept { resumable: true }", "only_destination: true");
  host.link_down();
  EXPECT_THAT(host.wait(19s), IsEmpty());
  EXPECT_THAT(host.link_down(), IsEmpty());
  EXPECT_THAT(host.wait(1s), Contains("vm renounce"));
}

TEST_F(ResumingSource, DoesNotGiveUpWhileNoOtherAttemptCouldBeOpened) {
  reach_precopy();
  host.link_down();
  host.facts().attached = false;
  EXPECT_THAT(host.link_down(), IsEmpty());
  host.facts().attached = true;
  EXPECT_THAT(host.link_down(), Contains("vm renounce"));
}

TEST_F(ResumingSource, GivesUpOnLinksThatComeUpAndCarryNothing) {
  reach_precopy();
  for (int link = 1; link <= 4; ++link) {
    host.flow().sent += 1_MiB;
    host.wait(1s);
    ASSERT_THAT(host.link_down(), IsEmpty());
    host.new_link();
    const Transcript transcript = host.peer("resumed { number: " + std::to_string(link) + " }");
    EXPECT_EQ(std::ranges::count(transcript, "vm renounce"), link == 4 ? 1 : 0);
  }
}

TEST(TimeWorthWaiting, IsWhatStartingAgainWouldCostUnlessTheDeadlineIsNear) {
  EXPECT_EQ(time_worth_waiting({.held = 40s, .whole = 100s, .until_deadline = 1000s}), 40s);
  EXPECT_EQ(time_worth_waiting({.held = 40s, .whole = 100s, .until_deadline = 120s}), 10s);
  EXPECT_EQ(time_worth_waiting({.held = 40s, .whole = 100s, .until_deadline = 90s}), 90s);
}

class ResumingDestination : public testing::Test {
 protected:
  void reach_receiving(const std::string& offer = "offer { resumable: true }") {
    host.attempt_is("OPEN");
    host.link_up();
    host.peer(offer);
    ASSERT_THAT(host.vm("receiving {}"), ElementsAre("peer accept"));
  }

  Script host{"b"};
};

TEST_F(ResumingDestination, IgnoresAResumeThatALaterOneHasPassed) {
  reach_receiving();
  EXPECT_THAT(host.link_down(), IsEmpty());
  EXPECT_THAT(host.peer("resume { number: 2 }"), ElementsAre("peer resumed", "peer loading"));
  EXPECT_FALSE(host.custody().destination()->accepts(parse<peer::Resume>("number: 1")));
  EXPECT_THAT(host.wait(30s), IsEmpty());
}

TEST_F(ResumingDestination, TellsItsProcessThatNoPauseFollowsALostLink) {
  reach_receiving();
  host.peer("turn_request { budget_us: 350000 number: 1 }");
  EXPECT_THAT(host.link_down(), ElementsAre("vm stand_down"));
}

TEST_F(ResumingDestination, TellsItSoIfOnlyTheSourceHasNoticedTheLoss) {
  reach_receiving();
  host.peer("turn_request { budget_us: 350000 number: 1 }");
  EXPECT_THAT(host.peer("resume { number: 1 }"), ElementsAre("vm stand_down", "peer resumed", "peer loading"));
}

TEST_F(ResumingDestination, DropsItsCopyIfNoSourceComesBack) {
  reach_receiving();
  host.link_down();
  EXPECT_THAT(host.wait(19s), IsEmpty());
  EXPECT_THAT(host.wait(1s), Contains("kill"));
}

TEST_F(ResumingDestination, DropsItsCopyAtOnceIfItsPeerCannotResume) {
  reach_receiving("offer {}");
  EXPECT_THAT(host.link_down(), Contains("kill"));
}

TEST_F(ResumingDestination, DropsItsCopyAtOnceIfItNoLongerTrustsTheSource) {
  reach_receiving();
  EXPECT_THAT(host.link_down(LinkFailure::kRefused), Contains("kill"));
}

TEST_F(ResumingDestination, DropsItsCopyAtOnceInThePause) {
  reach_receiving();
  host.peer("finish { seal { step: 9 digest: 42 } stream_ends: 100 }");
  EXPECT_THAT(host.link_down(), Contains("kill"));
}

}  // namespace
}  // namespace baton::migration
