// The destination's races, each as a script with its expected transcript.
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr auto kFinish = "finish { seal { step: 9 digest: 42 } stream_ends: 100 }";
constexpr auto kGrant = "grant { step: 9 digest: 42 }";

class DestinationTest : public testing::Test {
 protected:
  // Each of these goes on from the one before.
  void reach_receiving(uint32_t version = v1::PROTOCOL_REUSABLE) {
    ASSERT_THAT(host.attempt_is("OPEN"), ElementsAre("launch", "vm receive"));
    ASSERT_THAT(host.link_up(version), IsEmpty());
    ASSERT_THAT(host.vm("receiving {}"), ElementsAre("peer accept"));
  }
  void reach_verifying() {
    reach_receiving();
    host.attempt_is("ARMED");
    ASSERT_THAT(host.peer(kFinish), IsEmpty());
    ASSERT_THAT(host.peer("chunk { device: 0 bytes: 100 }"), ElementsAre("vm load", "vm verify"));
  }
  void reach_prepared() {
    reach_verifying();
    ASSERT_THAT(host.vm("verified { step: 9 digest: 42 }"), ElementsAre("peer prepared"));
  }

  Script host{"b"};
};

TEST_F(DestinationTest, TurnsAwayAVmWhoseBackendItLacks) {
  host.facts().spec.add_backends("other");
  EXPECT_THAT(host.attempt_is("OPEN"), ElementsAre("store REFUSE"));
}

TEST_F(DestinationTest, AnswersWhenTheDeviceHasLoadedAndNotWhenBytesArrive) {
  reach_receiving();
  host.peer("chunk { device: 0 bytes: 100 }");
  EXPECT_THAT(host.peer("request { number: 1 offset: 100 }"), IsEmpty());
  EXPECT_THAT(host.vm("loading { devices { taken: 100 } }"), ElementsAre("peer loading"));
  EXPECT_THAT(host.vm("loading { devices { taken: 100 loaded: 100 } }"), ElementsAre("peer loading", "peer ack"));
}

TEST_F(DestinationTest, LoadsAStreamOnlyUpToItsFirstGap) {
  reach_receiving();
  EXPECT_THAT(host.peer("chunk { device: 0 offset: 60 bytes: 40 }"), IsEmpty());
  EXPECT_THAT(host.peer("chunk { device: 0 offset: 0 bytes: 60 }"), ElementsAre("vm load"));
}

TEST_F(DestinationTest, WakesTheVmForATrickleOnlyOnceATickUnlessARequestIsWaiting) {
  reach_receiving();
  ASSERT_THAT(host.peer("chunk { device: 0 offset: 0 bytes: 10 }"), ElementsAre("vm load"));
  EXPECT_THAT(host.peer("chunk { device: 0 offset: 10 bytes: 10 }"), IsEmpty());
  EXPECT_THAT(host.wait(host.facts().tick), ElementsAre("vm load"));
  EXPECT_THAT(host.peer("chunk { device: 0 offset: 20 bytes: 10 }"), IsEmpty());
  EXPECT_THAT(host.peer("request { number: 1 offset: 30 }"), ElementsAre("vm load"));
}

TEST_F(DestinationTest, DropsItsCopyOnAChunkBeyondTheWindow) {
  reach_receiving();
  EXPECT_THAT(host.peer("chunk { device: 0 offset: 9999999 bytes: 1 }"), ElementsAre("peer abort", "kill"));
}

TEST_F(DestinationTest, RunsOnTheGrantAndOnlyThenClaimsAndAppends) {
  reach_prepared();
  EXPECT_THAT(host.peer(kGrant), ElementsAre("vm run"));
  EXPECT_THAT(host.peer(kGrant), IsEmpty());
  EXPECT_THAT(host.vm("running { epoch: 6 arrived_by: 3 }"), ElementsAre("peer running", "store CLAIM"));
  EXPECT_THAT(host.vm("append { epoch: 6 }"), IsEmpty());
  EXPECT_THAT(host.record_is("owner: 'b' epoch: 6"), ElementsAre("journal"));
}

TEST_F(DestinationTest, ATurnThatNeedsQuietWaitsForOtherSourcesButNotForADeadOne) {
  reach_receiving();
  host.peer("turn_request { budget_us: 350000 needs_quiet: true number: 1 }");
  host.vm("caught_up {}");
  EXPECT_THAT(host.grant_turn(/*queue=*/8ms), IsEmpty());
  EXPECT_TRUE(host.custody().destination()->quiet_until());
  EXPECT_FALSE(host.custody().destination()->in_pause());
  EXPECT_THAT(host.wait(349ms), IsEmpty());
  EXPECT_THAT(host.wait(1ms), ElementsAre("peer turn"));
  host.wait(349ms);
  EXPECT_TRUE(host.custody().destination()->in_pause());
  EXPECT_TRUE(host.custody().destination()->quiet_until());
}

TEST_F(DestinationTest, TellsItsProcessWhenATurnIsGivenBack) {
  reach_receiving();
  host.peer("turn_request { budget_us: 350000 number: 1 }");
  EXPECT_THAT(host.peer("turn_over {}"), ElementsAre("vm stand_down"));
  EXPECT_THAT(host.peer("turn_over {}"), IsEmpty());
}

TEST_F(DestinationTest, TellsItsProcessWhenATurnRunsOutUnused) {
  reach_receiving();
  host.peer("turn_request { budget_us: 300000 number: 1 }");
  host.vm("caught_up {}");
  ASSERT_THAT(host.grant_turn(), ElementsAre("peer turn"));
  EXPECT_THAT(host.wait(299ms), IsEmpty());
  EXPECT_THAT(host.wait(1ms), ElementsAre("vm stand_down"));
}

TEST_F(DestinationTest, AProcessThatWaitsInLineStandsDownAndCatchesUpAgainBeforeTheSourceHearsOfItsTurn) {
  reach_receiving();
  host.peer("turn_request { budget_us: 350000 number: 1 }");
  host.vm("caught_up {}");
  EXPECT_THAT(host.wait(host.facts().tick - 1ms), IsEmpty());
  EXPECT_THAT(host.wait(1ms), ElementsAre("vm stand_down"));
  EXPECT_THAT(host.wait(100ms), IsEmpty());
  EXPECT_THAT(host.grant_turn(), ElementsAre("vm catch_up"));
  EXPECT_TRUE(host.custody().destination()->turn_wish());
  EXPECT_THAT(host.vm("caught_up {}"), ElementsAre("peer turn"));
  EXPECT_THAT(host.wait(300ms), IsEmpty());
}

TEST_F(DestinationTest, AProcessThatIsSlowToCatchUpAgainDoesNotHoldUpTheLine) {
  reach_receiving();
  host.peer("turn_request { budget_us: 350000 number: 1 }");
  host.vm("caught_up {}");
  host.wait(host.facts().tick);
  host.grant_turn();
  EXPECT_THAT(host.wait(350ms), IsEmpty());
  EXPECT_FALSE(host.custody().destination()->turn_wish());
  EXPECT_THAT(host.vm("caught_up {}"), IsEmpty());
  EXPECT_TRUE(host.custody().destination()->turn_wish());
  EXPECT_THAT(host.grant_turn(), ElementsAre("peer turn"));
}

TEST_F(DestinationTest, KeepsOtherSourcesQuietForOneAttemptOnlySoLong) {
  reach_receiving();
  int quiet_turns = 0;
  for (int turn = 1; turn <= 20; ++turn) {
    host.peer("turn_request { budget_us: 350000 needs_quiet: true number: " + std::to_string(turn) + " }");
    host.vm("caught_up {}");
    host.grant_turn();
    quiet_turns += host.custody().destination()->quiet_until() ? 1 : 0;
    host.wait(300ms);
    host.peer("turn_over {}");
    EXPECT_FALSE(host.custody().destination()->quiet_until());
  }
  EXPECT_EQ(quiet_turns, 8);
}

TEST_F(DestinationTest, TakesNoOfferFromAnotherLineage) {
  reach_receiving();
  peer::Offer offer;
  EXPECT_TRUE(host.custody().destination()->accepts(offer));
  offer.set_lineage(host.custody().record().lineage() + 1);
  EXPECT_FALSE(host.custody().destination()->accepts(offer));
}

TEST_F(DestinationTest, IgnoresAGrantForAnotherState) {
  reach_prepared();
  EXPECT_THAT(host.peer("grant { step: 9 digest: 43 }"), IsEmpty());
}

TEST_F(DestinationTest, RefusesStateWhoseChecksumDiffers) {
  reach_verifying();
  EXPECT_THAT(host.vm("verified { step: 9 digest: 43 }"), ElementsAre("peer abort", "kill"));
  EXPECT_THAT(host.vm_exits(), ElementsAre("store REFUSE"));
  EXPECT_EQ(host.ending().failure().reason(), v1::REASON_CHECKSUM);
}

TEST_F(DestinationTest, AskedWithNoGrantRefusesOnlyOnceItsCopyIsGone) {
  reach_prepared();
  EXPECT_THAT(host.attempt_is("ASKED"), ElementsAre("peer abort", "kill"));
  EXPECT_THAT(host.peer(kGrant), IsEmpty());
  EXPECT_THAT(host.vm_exits(), ElementsAre("store REFUSE"));
}

TEST_F(DestinationTest, AskedAfterTheGrantStillClaims) {
  reach_prepared();
  host.peer(kGrant);
  EXPECT_THAT(host.attempt_is("ASKED"), IsEmpty());
  EXPECT_THAT(host.link_down(), IsEmpty());
  EXPECT_THAT(host.vm("running { epoch: 6 arrived_by: 3 }"), ElementsAre("peer running", "store CLAIM"));
}

TEST_F(DestinationTest, RefusesALegacySourceWhoseStateRegrewBehindItsMarker) {
  reach_receiving(v1::PROTOCOL_LEGACY);
  host.peer("marker { offset: 100 }");
  EXPECT_THAT(host.vm("loading { devices { taken: 100 loaded: 100 newest_batch: 0 } }"),
              ElementsAre("peer loading", "peer legacy_ack"));
  EXPECT_THAT(host.vm("loading { devices { taken: 160 loaded: 100 newest_batch: 100 } }"),
              ElementsAre("peer loading", "peer abort", "kill"));
  host.vm_exits();
  EXPECT_EQ(host.ending().failure().reason(), v1::REASON_LEGACY_REGROWTH);
}

TEST_F(DestinationTest, IsInAPauseForNoLongerThanItsTurnEvenIfItHearsNothingMore) {
  reach_receiving();
  host.attempt_is("ARMED");
  host.peer("turn_request { number: 1 budget_us: 300000 }");
  host.vm("caught_up {}");
  const Destination& destination = *host.custody().destination();
  host.grant_turn();
  host.peer(kFinish);
  host.peer("chunk { device: 0 bytes: 100 }");
  ASSERT_THAT(host.vm("verified { step: 9 digest: 42 }"), ElementsAre("peer prepared"));
  host.wait(299ms);
  EXPECT_TRUE(destination.in_pause());
  host.wait(1ms);
  EXPECT_FALSE(destination.in_pause());
  EXPECT_THAT(host.peer(kGrant), ElementsAre("vm run"));
}

TEST_F(DestinationTest, KeepsItsCopyWhenPaddingTrailsTheLastState) {
  reach_prepared();
  EXPECT_THAT(host.peer("chunk { bytes: 100 }"), IsEmpty());
  EXPECT_THAT(host.peer("chunk { bytes: 100 number: 1 }"), IsEmpty());
}

TEST_F(DestinationTest, DropsACopyWhoseProcessDoesNotAnswerForASixthOfTheDeadline) {
  reach_receiving();
  ASSERT_THAT(host.wait(2s), IsEmpty());
  ASSERT_THAT(host.wait(2s), ElementsAre("vm ping"));
  for (int look = 0; look < 4; ++look) ASSERT_THAT(host.wait(2s), IsEmpty());
  EXPECT_THAT(host.wait(2s), ElementsAre("peer abort", "kill"));
  host.vm_exits();
  EXPECT_EQ(host.ending().failure().reason(), v1::REASON_PEER_LOST);
  EXPECT_TRUE(host.ending().retry());
}

TEST_F(DestinationTest, DoesNotTakeStateThatQemuRejectsForALostPeer) {
  reach_receiving();
  host.vm("failed: 'Size mismatch: pc.bios' rejected: true");
  host.vm_exits();
  EXPECT_EQ(host.ending().failure().reason(), v1::REASON_REJECTED);
  EXPECT_THAT(host.ending().failure().detail(), testing::HasSubstr("Size mismatch: pc.bios"));
  EXPECT_TRUE(host.ending().retry());
}

TEST_F(DestinationTest, WaitsForAnyLoadWhileTheProcessAnswersPings) {
  reach_verifying();
  for (int ping = 0; ping < 20; ++ping) {
    ASSERT_THAT(host.wait(2s), IsEmpty());
    ASSERT_THAT(host.wait(2s), ElementsAre("vm ping"));
    host.vm("pong {}");
  }
}

TEST_F(DestinationTest, DoesNotBlameTheProcessForASpellInWhichTheWholeHostStoodStill) {
  reach_receiving();
  host.wait(2s);
  ASSERT_THAT(host.wait(2s), ElementsAre("vm ping"));
  EXPECT_THAT(host.wait(40s), IsEmpty());
}

TEST_F(DestinationTest, ObeysACancelThatItsSourceMayNotHaveHeard) {
  reach_verifying();
  EXPECT_THAT(host.attempt_is("ARMED", "cancel: true"), ElementsAre("peer abort", "kill"));
  EXPECT_THAT(host.vm_exits(), ElementsAre("store REFUSE"));
  EXPECT_EQ(host.ending().failure().reason(), v1::REASON_CANCELLED);
}

TEST_F(DestinationTest, LetsACancelPassOnceTheSourceMayHaveGivenUp) {
  reach_prepared();
  EXPECT_THAT(host.attempt_is("ARMED", "cancel: true"), IsEmpty());
  EXPECT_THAT(host.peer(kGrant), ElementsAre("vm run"));
}

TEST_F(DestinationTest, DoesNotCallItALackOfRoomWhenItsProcessIsKilledInSetup) {
  host.attempt_is("OPEN");
  EXPECT_THAT(host.vm_exits(), ElementsAre("store REFUSE"));
  EXPECT_EQ(host.ending().failure().reason(), v1::REASON_PEER_LOST);
}

TEST_F(DestinationTest, HasTheLastWordOnItsOwnCapacity) {
  host.facts().processes = 1;
  EXPECT_THAT(host.attempt_is("OPEN"), ElementsAre("store REFUSE"));
  EXPECT_EQ(host.ending().failure().reason(), v1::REASON_NO_CAPACITY);
}

TEST(RestartedDestination, RefusesAnAttemptOfItsEarlierRun) {
  Script host("b", /*adopted=*/false, /*run=*/2);
  EXPECT_THAT(host.attempt_is("OPEN"), ElementsAre("store REFUSE"));
}

TEST(RestartedDestination, WaitsForAnAdoptedProcessAndClaimsIfItHasRun) {
  Script host("b", /*adopted=*/true, /*run=*/2);
  EXPECT_THAT(host.attempt_is("ASKED"), IsEmpty());
  EXPECT_THAT(host.vm("found { epoch: 6 arrived_by: 3 }"), ElementsAre("store CLAIM"));
}

TEST(RestartedDestination, NeverRefusesAnArmedAttemptWithTheNumberThatAnUnrecordedCopyArrivedBy) {
  Script host("b", /*adopted=*/true, /*run=*/2);
  host.attempt_is("ARMED");
  ASSERT_THAT(host.vm("found { epoch: 6 arrived_by: 3 identity { lineage: 9 } }"), ElementsAre("store LOOK"));
  cluster::ChangeReply reply;
  *reply.mutable_view()->mutable_record() = host.custody().record();
  reply.mutable_view()->set_revision(100);
  host.custody().on_reply({}, reply);
  EXPECT_THAT(host.wait(1s), ElementsAre("vm describe"));
}

TEST(RestartedDestination, DoesNotClaimOnARecordFromBeforeItsCopyGaveUp) {
  Script host("b", /*adopted=*/true, /*run=*/2);
  host.attempt_is("ARMED");
  EXPECT_THAT(host.vm("found { epoch: 6 arrived_by: 3 gave_up_to: 4 }"), ElementsAre("store LOOK"));
}

}  // namespace
}  // namespace baton::migration
