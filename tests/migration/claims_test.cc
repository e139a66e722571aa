// What a host does, and tells the store, while the shared storage hangs or another host holds the claim.
#include "migration/ownership/record.h"
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Transcript storage_returns(Script& host) {
  host.storage().hung = false;
  return host.wait(1ms);
}

// Host "b" has run the VM, at epoch 6, and claimed alone.
void claim_on_b(Script& host) {
  const storage::ScriptedHost b{host.files(), {.name = "b"}};
  host.files()["vms/vm/1"] = "holders { host: 'b' run: 1 registration: 1 token: 7 epoch: 6 arrived_by: 3 }";
}

Transcript process_ends_on_b(Script& host) {
  host.files()["vms/vm/ended-b-7"] = "";
  return host.wait(1s);
}

void reach_prepared(Script& host) {
  host.attempt_is("OPEN");
  host.link_up();
  host.vm("receiving {}");
  host.attempt_is("ARMED");
  host.storage().hung = true;
  host.peer("finish { seal { step: 9 digest: 42 } stream_ends: 100 }");
  host.peer("chunk { device: 0 bytes: 100 }");
  ASSERT_THAT(host.vm("verified { step: 9 digest: 42 }"), ElementsAre("peer prepared"));
}

TEST(ClaimedHandover, AVmStartsOnlyOnceItsClaimIsFree) {
  Script host{"a"};
  claim_on_b(host);
  ASSERT_THAT(host.record_is("owner: 'a' epoch: 5"), ElementsAre("store RECOVER"));
  EXPECT_THAT(host.recovered(5), IsEmpty());
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("host b holds the claim"));
  EXPECT_THAT(process_ends_on_b(host), ElementsAre("launch", "vm start"));
}

TEST(ClaimedHandover, ANewVmTakesNoEpochWhileTheStorageHangsSoAnyAgentCanGiveItBack) {
  Script host{"a"};
  host.storage().hung = true;
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), IsEmpty());
  host.wait(10s);
  EXPECT_THAT(host.wait(10s), ElementsAre("store RECOVER"));
  EXPECT_THAT(host.recovered(5), ElementsAre("store START_FAILED"));
}

TEST(ClaimedHandover, ARestartWaitsUntilTheEndOfTheProcessCanBeWritten) {
  Script host{"a", /*adopted=*/true};
  host.vm("found { epoch: 5 }");
  host.record_is("owner: 'a' epoch: 5");
  host.storage().hung = true;
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5 restart_epoch: 5"), IsEmpty());
  EXPECT_THAT(host.wait(1s), IsEmpty());
  EXPECT_THAT(storage_returns(host), IsEmpty());
  EXPECT_THAT(host.wait(0s), ElementsAre("kill"));
}

TEST(ClaimedHandover, NoVmStartsFromAJournalThatIsShorterThanItsMark) {
  const auto start_beside = [](const std::string& file, const std::string& content) {
    Script host{"a"};
    host.files()["vms/vm/journal-" + file] = content;
    EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), ElementsAre("store RECOVER"));
    return host.recovered(5).at(0);
  };
  EXPECT_EQ(start_beside("0-0-confirmed", ""), "launch");
  EXPECT_EQ(start_beside("0-0-confirmed", "\n"), "store START_FAILED");
  EXPECT_EQ(start_beside("0-superseded", ""), "store START_FAILED");
  // As 0.3.0 wrote them.
  EXPECT_EQ(start_beside("0-0", "length: 0   "), "launch");
  EXPECT_EQ(start_beside("0-0", "length: 1   "), "store START_FAILED");
}

TEST(ClaimedHandover, ACopyThatHasSuspendedItselfIsNotResumedOnARememberedClaim) {
  Script host{"a", /*adopted=*/true};
  host.vm("found { epoch: 5 }");
  host.record_is("owner: 'a' epoch: 5");
  const storage::ScriptedHost b{host.files(), {.name = "b"}};
  host.files()["vms/vm/2"] = "holders { host: 'b' run: 1 registration: 1 token: 7 epoch: 2 lineage: 9 }";
  EXPECT_THAT(host.vm("running { epoch: 5 suspended: true }"), ElementsAre("store STOPPED"));
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("host b holds the claim"));
}

TEST(ClaimedHandover, AnAdoptedVmWithNoClaimGetsOneBeforeItConfirmsAWrite) {
  Script host{"a", /*adopted=*/true};
  host.storage().hung = true;
  host.vm("found { epoch: 5 }");
  host.record_is("owner: 'a' epoch: 5");
  EXPECT_THAT(host.vm("append { epoch: 5 }"), IsEmpty());
  EXPECT_THAT(storage_returns(host), ElementsAre("journal"));
  EXPECT_TRUE(host.files().contains("vms/vm/1"));
}

TEST(ClaimedHandover, ADestinationWhoseStorageHangsAcceptsNothing) {
  Script host{"b"};
  host.storage().hung = true;
  host.attempt_is("OPEN");
  host.link_up();
  EXPECT_THAT(host.vm("receiving {}"), IsEmpty());
  host.wait(5s);
  EXPECT_THAT(host.wait(0s), ElementsAre("peer abort", "kill"));
  EXPECT_THAT(host.vm_exits(), ElementsAre("store REFUSE"));
}

TEST(ClaimedHandover, ADestinationRunsWithoutTheStorageButIsRecordedOnlyOnceItHasClaimed) {
  Script host{"b"};
  reach_prepared(host);
  EXPECT_THAT(host.peer("grant { step: 9 digest: 42 }"), ElementsAre("vm run"));
  EXPECT_THAT(host.vm("running { epoch: 6 arrived_by: 3 }"), ElementsAre("peer running"));
  EXPECT_THAT(storage_returns(host), ElementsAre("store CLAIM"));
}

// An honest source shares its claim first. One that was taken over can send a copy of a VM that runs on host "c".
TEST(ClaimedHandover, AnArrivalThatTheClaimDoesNotNameNeitherTakesItNorIsRecorded) {
  Script host{"b"};
  const storage::ScriptedHost c{host.files(), {.name = "c"}};
  reach_prepared(host);
  host.files()["vms/vm/1"] = "holders { host: 'c' run: 1 registration: 1 token: 7 epoch: 6 }";
  host.peer("grant { step: 9 digest: 42 }");
  host.vm("running { epoch: 6 arrived_by: 3 }");
  EXPECT_THAT(storage_returns(host), ElementsAre("vm suspend"));
  EXPECT_THAT(host.wait(2s), testing::Not(testing::Contains("store CLAIM")));
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("host c holds the claim"));
  EXPECT_FALSE(host.files().contains("vms/vm/2"));
}

TEST(ClaimedHandover, ARefusalReachesTheStorageBeforeTheStore) {
  Script host{"b"};
  reach_prepared(host);
  host.attempt_is("ASKED");
  EXPECT_THAT(host.vm_exits(), IsEmpty());
  EXPECT_THAT(storage_returns(host), ElementsAre("store REFUSE"));
}

TEST(ClaimedHandover, ARefusalPutsAnEndThatTheStorageWillNotTakeInTheRecord) {
  Script host{"b"};
  reach_prepared(host);
  host.attempt_is("ASKED");
  host.vm_exits();
  ASSERT_THAT(host.wait(5s), ElementsAre("store REFUSE"));
  cluster::VmRecord record = host.custody().record();
  ASSERT_TRUE(apply_change(record, HostName{"b"}, host.facts().run, host.change()));
  storage_returns(host);
  const uint64_t token = record.leftovers().rbegin()->unwritten_end().token();
  EXPECT_TRUE(host.files().contains("vms/vm/ended-b-" + std::to_string(token)));
}

TEST(ClaimedHandover, ANewProcessIsToldItsFirstToken) {
  Script source{"a"};
  source.record_is("owner: 'a' epoch: 5");
  source.recovered(5);
  const uint64_t token = source.command().start().identity().first_token();
  EXPECT_THAT(source.files()["vms/vm/1"], HasSubstr("first_token: " + std::to_string(token)));

  Script destination{"b"};
  destination.attempt_is("OPEN");
  const uint64_t told = destination.command().receive().identity().first_token();
  destination.link_up();
  destination.vm("receiving {}");
  EXPECT_NE(told, 0);
  EXPECT_EQ(destination.frame().accept().claim_token(), told);
}

TEST(ClaimedHandover, APausedCopyResumesOnlyIfTheClaimHasItsFirstToken) {
  for (const std::string token : {"6", "7"}) {
    Script host{"a", /*adopted=*/true};
    host.files()["vms/vm/1"] = "holders { host: 'a' run: 1 registration: 1 token: 6 first_token: 6 epoch: 5 }";
    host.vm("found { epoch: 5 gave_up_to: 3 identity { first_token: " + token + " } }");
    host.record_is("owner: 'a' epoch: 5");
    host.wait(1s);
    EXPECT_EQ(host.command().has_reinstate(), token == "6");
  }
}

TEST(ClaimedHandover, ACopyWhoseDestinationClaimedAloneAndDiedIsDroppedAndTheVmRecovers) {
  Script host{"a", /*adopted=*/true};
  claim_on_b(host);
  host.vm("found { epoch: 5 gave_up_to: 3 }");
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), IsEmpty());
  EXPECT_THAT(process_ends_on_b(host), IsEmpty());
  EXPECT_THAT(host.wait(0s), ElementsAre("kill"));
  EXPECT_THAT(host.vm_exits(), ElementsAre("store RECOVER"));
  EXPECT_THAT(host.recovered(5), ElementsAre("launch", "vm start"));
}

TEST(ClaimedHandover, AFailureThatIsFinalReachesTheStoreWhileTheStorageHangs) {
  Script host{"b"};
  reach_prepared(host);
  host.peer("abort { failure { reason: REASON_DEADLINE } settings { deadline_ms: 5000 } }");
  EXPECT_THAT(host.vm_exits(), ElementsAre("store ABORT"));
  EXPECT_EQ(host.ending().settings().deadline_ms(), 5000);
  host.attempt_is("ARMED", "aborted {}");
  EXPECT_THAT(host.wait(1s), IsEmpty());
  EXPECT_THAT(storage_returns(host), ElementsAre("store REFUSE"));
}

TEST(ClaimedHandover, ARunningCopyIsSuspendedWhileALaterOneHoldsTheClaim) {
  Script host{"a", /*adopted=*/true};
  claim_on_b(host);
  EXPECT_THAT(host.vm("found { epoch: 5 }"), testing::Contains("vm suspend"));
  EXPECT_TRUE(host.command().suspend());
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), ElementsAre("store STOPPED"));
  EXPECT_THAT(process_ends_on_b(host), testing::Contains("vm suspend"));
  EXPECT_FALSE(host.command().suspend());
}

TEST(ClaimedHandover, ASuspendedCopyThatNoRecordNamesDoesNotTakeTheClaimBack) {
  Script host{"a", /*adopted=*/true};
  claim_on_b(host);
  host.vm("found { epoch: 5 suspended: true }");
  EXPECT_THAT(process_ends_on_b(host), ElementsAre("store LOOK"));
  EXPECT_FALSE(host.files().contains("vms/vm/2"));
}

TEST(ClaimedHandover, ACopyIsNotSuspendedForAClaimFromItsOwnPast) {
  for (const std::string standing : {"epoch: 6 arrived_by: 3", "epoch: 8 arrived_by: 5"}) {
    Script host{"a", /*adopted=*/true};
    claim_on_b(host);
    EXPECT_THAT(host.vm("found { " + standing + " }"), ElementsAre("store LOOK"));
    EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("host b holds the claim"));
  }
}

TEST(ClaimedHandover, AVmThatArrivesAsItsMountFailsHasItsWritesTakenOnceThatIsMended) {
  Script host{"b"};
  reach_prepared(host);
  host.peer("grant { step: 9 digest: 42 }");
  host.vm("running { epoch: 6 arrived_by: 3 }");
  host.vm("append { epoch: 6 }");
  host.wait(10s);
  // The journal takes its writes only once the record names it.
  EXPECT_THAT(host.wait(20s), IsEmpty());
  EXPECT_THAT(storage_returns(host), ElementsAre("store CLAIM"));
  EXPECT_THAT(host.record_is("owner: 'b' epoch: 6"), ElementsAre("journal"));
}

}  // namespace
}  // namespace baton::migration
