// Who may change a VM's record, and when.
#include "migration/ownership/record.h"

#include "migration/ownership/generations.h"
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

class RecordTest : public testing::Test {
 protected:
  RecordTest() { open_attempt(record, parse<cluster::Attempt>("source_run: 1 destination: 'b' destination_run: 1")); }

  bool change(const std::string& host, const std::string& text, uint64_t run = 1) {
    return apply_change(record, HostName{host}, RunNumber{run}, parse<cluster::Change>(text));
  }

  cluster::VmRecord record = parse<cluster::VmRecord>("owner: 'a' epoch: 5 last_attempt: 2");
};

TEST_F(RecordTest, OnlyARealGuestCanBeReportedAsPoweredOff) {
  record.clear_attempt();
  EXPECT_FALSE(change("a", "kind: POWERED_OFF epoch: 5"));
  record.mutable_spec()->set_backend("qemu");
  EXPECT_TRUE(change("a", "kind: POWERED_OFF epoch: 5"));
}

TEST_F(RecordTest, AClaimMovesTheVmAndLeavesTheSourceToCleanUp) {
  EXPECT_FALSE(change("b", "kind: CLAIM attempt: 3"));
  EXPECT_TRUE(change("a", "kind: ARM attempt: 3"));
  EXPECT_TRUE(change("b", "kind: CLAIM attempt: 3"));
  EXPECT_EQ(record.owner(), "b");
  EXPECT_EQ(record.epoch(), 6);
  EXPECT_TRUE(names_host(record, HostName{"a"}));
  EXPECT_TRUE(change("a", "kind: RELEASE attempt: 3"));
  EXPECT_FALSE(names_host(record, HostName{"a"}));
}

TEST_F(RecordTest, OnlyTheHostThatRunsTheVmSaysWhatItStartedFrom) {
  change("a", "kind: ARM attempt: 3");
  change("b", "kind: CLAIM attempt: 3 started_from: 'migration'");
  EXPECT_TRUE(change("a", "kind: RELEASE attempt: 3 epoch: 6 started_from: 'boot'"));
  EXPECT_EQ(record.started_epoch(), 6);
  EXPECT_EQ(record.started_from(), "migration");

  open_attempt(record, parse<cluster::Attempt>("destination: 'a'"));
  change("a", "kind: REFUSE attempt: 4");
  const cluster::VmRecord refused = record;
  EXPECT_TRUE(change("b", "kind: RELEASE attempt: 4 epoch: 5 started_from: 'resume'"));
  EXPECT_EQ(record.started_from(), "migration");
  record = refused;
  EXPECT_TRUE(change("b", "kind: RELEASE attempt: 4 epoch: 6 started_from: 'resume'"));
  EXPECT_EQ(record.started_from(), "resume");
}

TEST_F(RecordTest, TheDestinationsPauseCountsOnlyIfTheSourceLeavesWithoutATrueOne) {
  change("a", "kind: ARM attempt: 3");
  change("b", "kind: CLAIM attempt: 3 ending { destination_pause_us: 700 longest_possible_pause_us: 300700 }");
  EXPECT_FALSE(record.ending().has_tally());
  const cluster::VmRecord claimed = record;

  EXPECT_TRUE(change("a", "kind: RELEASE attempt: 3 ending { tally { pause_us: 900 } }"));
  EXPECT_EQ(record.ending().tally().pause_us(), 900);

  record = claimed;
  EXPECT_TRUE(change("a", "kind: RELEASE attempt: 3 ending { tally { pause_us: 300701 } }"));
  EXPECT_EQ(record.ending().tally().pause_us(), 700);

  record = claimed;
  EXPECT_TRUE(change("a", "kind: RELEASE attempt: 3", /*run=*/2));
  EXPECT_EQ(record.ending().tally().pause_us(), 700);

  record = claimed;
  EXPECT_TRUE(apply_fence(record, HostName{"a"}));
  EXPECT_EQ(record.ending().tally().pause_us(), 700);
}

TEST_F(RecordTest, AnOversizedExplanationIsNotKeptButItsReasonIs) {
  EXPECT_TRUE(change("b", "kind: REFUSE attempt: 3 ending { retry: true failure { reason: REASON_CHECKSUM detail: '" +
                              std::string(1 << 20, 'x') + "' } }"));
  EXPECT_EQ(record.ending().failure().reason(), v1::REASON_CHECKSUM);
  EXPECT_TRUE(record.ending().retry());
  EXPECT_LT(record.ByteSizeLong(), 1024);
}

TEST_F(RecordTest, AVmIsKnownToBeDownOnlyBetweenAFailedStartAndTheNextTry) {
  withdraw_attempt(record, {});
  ASSERT_TRUE(change("a", "kind: RECOVER epoch: 5"));
  EXPECT_FALSE(change("b", "kind: START_FAILED epoch: 6"));
  EXPECT_FALSE(change("a", "kind: START_FAILED epoch: 6", /*run=*/2));
  EXPECT_TRUE(change("a", "kind: START_FAILED epoch: 6 reason: 'no memory'"));
  EXPECT_TRUE(is_down_after_failed_start(record));
  EXPECT_FALSE(recovered(record, HostName{"a"}, RunNumber{1}, parse<cluster::Change>("kind: RECOVER epoch: 5")));

  ASSERT_TRUE(change("a", "kind: RECOVER epoch: 7"));
  EXPECT_FALSE(change("a", "kind: START_FAILED epoch: 6"));
  EXPECT_FALSE(is_down_after_failed_start(record));
  EXPECT_EQ(owners_start_failure(record)->reason(), "no memory");

  EXPECT_TRUE(change("a", "kind: STARTED epoch: 8"));
  EXPECT_EQ(owners_start_failure(record), nullptr);
  EXPECT_FALSE(change("a", "kind: START_FAILED epoch: 8"));
}

TEST_F(RecordTest, AControllerCannotWithdrawAnArmedAttempt) {
  change("a", "kind: ARM attempt: 3");
  EXPECT_FALSE(withdraw_attempt(record, {}));
}

TEST_F(RecordTest, AnArmThatOutlivesItsAttemptDoesNothing) {
  withdraw_attempt(record, {});
  open_attempt(record, parse<cluster::Attempt>("source_run: 1 destination: 'c'"));
  EXPECT_FALSE(change("a", "kind: ARM attempt: 3"));
}

TEST_F(RecordTest, ASourceThatAskedCanNeitherCloseNorRecover) {
  change("a", "kind: ARM attempt: 3");
  change("a", "kind: ASK attempt: 3");
  EXPECT_FALSE(change("a", "kind: CLOSE attempt: 3"));
  EXPECT_FALSE(change("a", "kind: RECOVER epoch: 5"));
}

TEST_F(RecordTest, AThirdHostChangesNothing) {
  change("a", "kind: ARM attempt: 3");
  for (const std::string kind : {"ARM", "CLOSE", "ASK", "CLAIM", "REFUSE", "RELEASE", "RECOVER"}) {
    EXPECT_FALSE(change("c", "kind: " + kind + " attempt: 3 epoch: 5")) << kind;
  }
}

TEST_F(RecordTest, ARepeatedRecoverRaisesTheEpochOnceAndOnlyForItsOwnRun) {
  withdraw_attempt(record, {});
  const auto recover = parse<cluster::Change>("kind: RECOVER epoch: 5");
  EXPECT_TRUE(change("a", "kind: RECOVER epoch: 5", 2));
  EXPECT_FALSE(change("a", "kind: RECOVER epoch: 5", 2));
  EXPECT_TRUE(recovered(record, HostName{"a"}, RunNumber{2}, recover));
  EXPECT_FALSE(recovered(record, HostName{"a"}, RunNumber{3}, recover));
}

TEST_F(RecordTest, FencingTheSourceOnlyAsksAndFencingTheDestinationRefuses) {
  change("a", "kind: ARM attempt: 3");
  EXPECT_TRUE(apply_fence(record, HostName{"a"}));
  EXPECT_EQ(record.attempt().state(), cluster::Attempt::ASKED);
  EXPECT_FALSE(reassign(record, HostName{"c"}));

  EXPECT_TRUE(apply_fence(record, HostName{"b"}));
  EXPECT_TRUE(record.ending().has_failure());
  EXPECT_TRUE(reassign(record, HostName{"c"}));
}

TEST_F(RecordTest, OnlyAnOperatorAdoptsACopyWhoseNumbersLeaveLittleRoomToCountOn) {
  const auto present = parse<cluster::StorePosition>("generation: 2 timeline: 2");
  auto copy = parse<cluster::Copy>("epoch: 5");
  EXPECT_TRUE(may_adopt(record, present, "c", copy));
  copy.set_newest_attempt(UINT64_MAX / 2 - 1);
  EXPECT_FALSE(may_adopt(record, present, "c", copy));
  choose_copy(record, present, "c");
  EXPECT_TRUE(may_adopt(record, present, "c", copy));
}

}  // namespace
}  // namespace baton::migration
