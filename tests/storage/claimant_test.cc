// The rule of claims, on hosts that are told whatever a wrong record might say.
#include "storage/claimant.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/storage/scripted_host.h"

namespace baton::storage {
namespace {

using Need = Claimant::Need;
using testing::HasSubstr;

claims::Holder copy_of(uint64_t epoch, uint64_t lineage = 1) {
  claims::Holder holder;
  holder.set_lineage(lineage);
  holder.set_epoch(epoch);
  return holder;
}

// One run of a host, with a process of the VM "db".
struct Host {
  Host(MemoryStorage::Files& files, const ScriptedHost::Setup& setup, uint64_t epoch, uint64_t first_token = 0)
      : storage(files, setup), claimant(storage.registry(), VmName{"db"}, !setup.adopted.empty()) {
    claims::Holder process = copy_of(epoch);
    process.set_first_token(first_token);
    claimant.on_process(process);
  }

  // Lets a few seconds pass. Returns whether the process is then named alone.
  bool try_to(Need need, const claims::Holder& successor = {}) {
    for (int second = 0; second < 3; ++second, now += 1s) {
      do {
        storage.registry().advance(now);
        claimant.advance(now, need, successor);
      } while (storage.answer_one());
    }
    return claimant.holds_alone();
  }
  void lose_process() {
    claimant.on_process_ended();
    try_to(Need::kNothing);
  }
  uint64_t refused_by_run() const { return claimant.obstacle().claimed_by().run(); }

  ScriptedHost storage;
  Claimant claimant;
  Time now{};
};

class ClaimantTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(a.try_to(Need::kStart)); }

  claims::Holder accept() {
    b.try_to(Need::kReceive);
    return *b.claimant.receiver();
  }
  claims::Holder share() {
    claims::Holder receiver = accept();
    a.try_to(Need::kShare, receiver);
    EXPECT_TRUE(a.claimant.shares_with(receiver));
    return receiver;
  }

  MemoryStorage::Files files{{kClusterIdFile, "\n"}};
  Host a{files, {.name = "a", .run = 10}, 1};
  Host b{files, {.name = "b", .run = 20}, 2};
  Host c{files, {.name = "c", .run = 30}, 3};
};

TEST_F(ClaimantTest, ASecondCopyStartsOnlyOnceTheFirstHasEnded) {
  EXPECT_FALSE(b.try_to(Need::kStart));
  EXPECT_THAT(b.claimant.obstacle().why(), HasSubstr("baton host fence a --run 10"));
  a.lose_process();
  EXPECT_TRUE(b.try_to(Need::kStart));
  EXPECT_EQ(b.claimant.obstacle().why(), "");
}

TEST_F(ClaimantTest, OfTwoThatRaceForAFreeClaimOneIsRefused) {
  a.lose_process();
  for (int step = 0; step < 10; ++step) {
    for (Host* host : {&b, &c}) {
      host->claimant.advance(host->now, Need::kStart, {});
      host->storage.answer_one();
    }
  }
  EXPECT_TRUE(b.claimant.holds_alone());
  EXPECT_FALSE(c.claimant.holds());
  EXPECT_EQ(c.refused_by_run(), 20);
}

TEST_F(ClaimantTest, ALaterRunProvesTheEndOfAVmThatItKnowsNothingOf) {
  const ScriptedHost rebooted{files, {.name = "a", .run = 11}};
  EXPECT_TRUE(b.try_to(Need::kStart));
}

TEST_F(ClaimantTest, ALaterRunThatCannotAccountForTheEarlierOneProvesNothingEvenToItself) {
  Host blind{files, {.name = "a", .run = 11, .hidden_lock_id = 1}, 1};
  EXPECT_FALSE(blind.try_to(Need::kStart));
  EXPECT_EQ(blind.refused_by_run(), 10);
  blind.lose_process();
  EXPECT_FALSE(b.try_to(Need::kStart));

  blind.storage.hidden_lock_id = 0;
  blind.try_to(Need::kNothing);
  EXPECT_TRUE(b.try_to(Need::kStart));
}

TEST_F(ClaimantTest, AnAdoptedProcessIsNotTakenForAHiddenOneOfTheSameEpoch) {
  Host twin{files, {.name = "a", .run = 11, .adopted = {"db"}, .hidden_lock_id = 1}, 1};
  EXPECT_FALSE(twin.try_to(Need::kRun));
  twin.storage.fenced = {{"a", 10}};
  EXPECT_TRUE(twin.try_to(Need::kRun));
}

TEST_F(ClaimantTest, AnAdoptedProcessIsStillSoughtByTheLockThatItStartedWith) {
  Host next{files, {.name = "a", .run = 11, .adopted = {"db"}, .lock_id = 2}, 1};
  ASSERT_TRUE(next.try_to(Need::kRun));
  const ScriptedHost blind{files, {.name = "a", .run = 12, .lock_id = 2, .hidden_lock_id = 1}};
  EXPECT_FALSE(b.try_to(Need::kStart));
}

TEST_F(ClaimantTest, ARunThatAdoptsTheProcessAnswersForItFromThenOn) {
  Host next{files, {.name = "a", .run = 11, .adopted = {"db"}}, 1};
  b.storage.fenced = {{"a", 10}};
  EXPECT_FALSE(b.try_to(Need::kStart));
  EXPECT_EQ(b.refused_by_run(), 11);
  next.lose_process();
  EXPECT_TRUE(b.try_to(Need::kStart));
}

TEST_F(ClaimantTest, ASourceIsNotRefusedOverAClaimThatItOnlyRemembers) {
  const claims::Holder receiver = share();
  Host next{files, {.name = "b", .run = 21, .adopted = {"db"}}, 2};
  ASSERT_TRUE(next.try_to(Need::kRun));
  next.lose_process();
  do {
    a.claimant.advance(a.now, Need::kResume, receiver);
    EXPECT_EQ(a.claimant.obstacle().why(), "");
  } while (a.storage.answer_one());
  EXPECT_TRUE(a.claimant.is_stale());
}

TEST_F(ClaimantTest, AHostThatIsRenamedKeepsItsVm) {
  Host renamed{files, {.name = "new", .adopted = {"db"}, .boot = "a", .hidden_lock_id = 1}, 1};
  EXPECT_FALSE(renamed.try_to(Need::kRun));
  renamed.storage.hidden_lock_id = 0;
  EXPECT_FALSE(b.try_to(Need::kStart));
  EXPECT_TRUE(renamed.try_to(Need::kRun));
}

TEST_F(ClaimantTest, AGuestThatWasGivenUpResumesUnderItsHostsNewName) {
  claims::Holder receiver = accept();
  receiver.set_claims_first(true);
  a.try_to(Need::kShare, receiver);
  b.lose_process();
  Host renamed{files, {.name = "new", .adopted = {"db"}, .boot = "a"}, 1};
  EXPECT_TRUE(renamed.try_to(Need::kResumeIfNeverRun, copy_of(2, /*lineage=*/2)));
}

TEST_F(ClaimantTest, AFenceOutlivesTheRecordOfIt) {
  Claimant other{a.storage.registry(), VmName{"web"}, /*adopted=*/false};
  Claimant successor{c.storage.registry(), VmName{"web"}, /*adopted=*/false};
  const auto start = [](Claimant& claimant, ScriptedHost& storage) {
    claimant.on_process(copy_of(1));
    claimant.advance({}, Need::kStart, {});
    while (storage.answer_one()) claimant.advance({}, Need::kStart, {});
    return claimant.holds_alone();
  };
  ASSERT_TRUE(start(other, a.storage));
  b.storage.fenced = {{"a", 10}};
  EXPECT_TRUE(b.try_to(Need::kStart));
  EXPECT_TRUE(start(successor, c.storage));
}

TEST_F(ClaimantTest, TheMachineThatReplacesAFencedOneCopiesTheFenceBeforeAnyClaimNeedsIt) {
  Host replacement{files, {.name = "a", .run = 11, .boot = "other", .hidden_lock_id = 1, .fenced = {{"a", 10}}}, 2};
  replacement.try_to(Need::kNothing);
  EXPECT_TRUE(b.try_to(Need::kStart));
}

TEST_F(ClaimantTest, AHiddenPausedCopyDoesNotResumeInPlaceOfALaterOneWithItsEpoch) {
  const claims::Holder receiver = share();
  b.lose_process();
  // The copy is hidden and its run falsely fenced, and a store that was rolled back gives out its epoch again.
  Host later{files, {.name = "a", .run = 11, .hidden_lock_id = 1, .fenced = {{"a", 10}}}, 1};
  ASSERT_TRUE(later.try_to(Need::kStart));
  later.lose_process();
  Host old{files, {.name = "a", .run = 12, .adopted = {"db"}}, 1, a.claimant.first_token()};
  EXPECT_FALSE(old.try_to(Need::kResume, receiver));
  EXPECT_TRUE(old.claimant.is_stale());
}

// The parameter is the epoch that a store which went back gives to a later process. The paused copy has 2.
class HiddenPausedCopy : public ClaimantTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Epochs, HiddenPausedCopy, testing::Values(1, 2, 3));

TEST_P(HiddenPausedCopy, IsStaleEvenIfTheLaterProcessEndedWithItsAgent) {
  a.lose_process();
  ASSERT_TRUE(b.try_to(Need::kStart));
  c.try_to(Need::kReceive);
  const claims::Holder receiver = *c.claimant.receiver();
  b.try_to(Need::kShare, receiver);
  ASSERT_TRUE(c.try_to(Need::kRun));
  c.lose_process();
  Host later{files, {.name = "b", .run = 21, .hidden_lock_id = 1}, GetParam()};
  ASSERT_TRUE(later.try_to(Need::kStart));

  Host old{files, {.name = "b", .run = 22, .adopted = {"db"}}, 2, b.claimant.first_token()};
  EXPECT_FALSE(old.try_to(Need::kResume, receiver));
  EXPECT_TRUE(old.claimant.is_stale());
  // An operator who adopts it gives the record a new lineage.
  EXPECT_TRUE(old.try_to(Need::kResume, copy_of(3, /*lineage=*/9)));
}

TEST_F(ClaimantTest, APausedCopyThatIsKnownByItsFirstTokenResumesUnderALaterAgent) {
  const claims::Holder receiver = share();
  b.lose_process();
  Host next{files, {.name = "a", .run = 11, .adopted = {"db"}}, 1, a.claimant.first_token()};
  EXPECT_TRUE(next.try_to(Need::kResume, receiver));
}

TEST_F(ClaimantTest, AnEndThatItsHostCannotWriteIsWrittenByAnyThatNeedsIt) {
  const claims::Holder receiver = share();
  EXPECT_FALSE(b.claimant.unwritten_end(receiver.arrived_by()));
  b.storage.failing = true;
  b.lose_process();
  a.lose_process();
  cluster::VmRecord record;
  cluster::Leftover& leftover = *record.add_leftovers();
  *leftover.mutable_unwritten_end() = b.claimant.unwritten_end(receiver.arrived_by()).value();

  // A host speaks only for its own processes.
  leftover.set_host("c");
  c.claimant.set_reported_ends(record.leftovers());
  EXPECT_FALSE(c.try_to(Need::kStart));
  leftover.set_host("b");
  c.claimant.set_reported_ends(record.leftovers());
  EXPECT_TRUE(c.try_to(Need::kStart));
  EXPECT_TRUE(files.contains("vms/db/ended-b-" + std::to_string(receiver.token())));
}

TEST_F(ClaimantTest, AMigrationWritesTwoFilesAndNeedsNoWordFromTheSourceAfterTheGrant) {
  const size_t before = files.size();
  share();
  EXPECT_TRUE(b.try_to(Need::kRun));
  a.lose_process();
  EXPECT_TRUE(a.claimant.settled());
  EXPECT_EQ(files.size(), before + 2);
}

// As the destination's CLAIM leaves it.
cluster::VmRecord record_of(const claims::Holder& owner) {
  cluster::VmRecord record;
  record.set_owner(owner.host());
  record.set_epoch_run(owner.run());
  record.set_lineage(owner.lineage());
  record.set_epoch(owner.epoch());
  return record;
}

TEST_F(ClaimantTest, AMigrationMakesAtMost30Requests) {
  const int before = a.storage.requests + b.storage.requests;
  const claims::Holder receiver = share();
  b.claimant.expect_shared_claim(a.claimant.number());
  b.try_to(Need::kSeeShared);
  EXPECT_TRUE(b.try_to(Need::kRun));
  a.claimant.on_replaced(record_of(receiver));
  a.lose_process();
  EXPECT_TRUE(a.claimant.settled());
  EXPECT_LE(a.storage.requests + b.storage.requests - before, 30);
}

TEST_F(ClaimantTest, ASourceThatIsReplacedByAnyButItsDestinationWritesItsEnd) {
  claims::Holder other = share();
  b.lose_process();
  other.set_run(21);
  a.claimant.on_replaced(record_of(other));
  a.lose_process();
  EXPECT_TRUE(c.try_to(Need::kStart));
}

TEST_F(ClaimantTest, ADestinationFindsTheSharedClaimWhateverNumberItIsTold) {
  share();
  b.claimant.expect_shared_claim(1000);
  b.try_to(Need::kSeeShared);
  EXPECT_TRUE(b.claimant.holds());
}

TEST_F(ClaimantTest, ASourceDoesNotShareAClaimThatItOnlyRemembers) {
  c.storage.fenced = {{"a", 10}};
  ASSERT_TRUE(c.try_to(Need::kStart));
  a.try_to(Need::kShare, accept());
  EXPECT_EQ(a.refused_by_run(), 30);
  EXPECT_FALSE(files.contains("vms/db/3"));
}

TEST_F(ClaimantTest, ASourceLeavesNoGapOnAStorageThatHasLostItsClaims) {
  files.erase("vms/db/1");
  share();
  EXPECT_TRUE(files.contains("vms/db/1"));
  EXPECT_FALSE(files.contains("vms/db/2"));
}

TEST_F(ClaimantTest, ASourceDoesNotFollowAnotherClaimOfTheNumberThatItRemembers) {
  files.erase("vms/db/1");
  ASSERT_TRUE(c.try_to(Need::kStart));
  a.try_to(Need::kShare, accept());
  EXPECT_EQ(a.refused_by_run(), 30);
}

TEST_F(ClaimantTest, ASourceWhoseStorageFailsBeforeItSharesIsLeftWithNothingToWrite) {
  const claims::Holder receiver = accept();
  a.storage.failing = true;
  a.try_to(Need::kShare, receiver);
  EXPECT_TRUE(a.try_to(Need::kRun));
  EXPECT_TRUE(a.claimant.settled());
}

TEST_F(ClaimantTest, ADraftThatIsWrittenAfterItsClaimantHasGoneIsDiscarded) {
  const size_t before = files.size();
  {
    Claimant gone{b.storage.registry(), VmName{"web"}, /*adopted=*/false};
    gone.on_process(copy_of(1));
    gone.advance({}, Need::kReceive, {});
  }
  while (b.storage.answer_one()) {
  }
  EXPECT_EQ(files.size(), before);
}

class ArrivingGuests : public ClaimantTest {
 protected:
  ArrivingGuests() {
    for (int number = 0; number < 20; ++number) {
      Claimant& guest = guests.emplace_back(b.storage.registry(), VmName{std::to_string(number)}, /*adopted=*/false);
      guest.on_process(copy_of(2));
      guest.set_real_guest(true);
    }
  }
  void advance_all() {
    for (Claimant& guest : guests) guest.advance(b.now, Need::kReceive, {});
  }

  std::deque<Claimant> guests;
};

TEST_F(ArrivingGuests, MakeOneCallAtATimeAndDoNotTakeTheWaitForAHang) {
  const size_t before = b.storage.calls;
  for (size_t answered = 0; answered < guests.size(); ++answered, b.now += 1s) {
    advance_all();
    EXPECT_EQ(b.storage.calls, before + answered + 1);
    EXPECT_EQ(guests.back().obstacle().why(), "");
    b.storage.answer_one();
  }
  advance_all();
  EXPECT_TRUE(guests.back().receiver());
}

TEST_F(ArrivingGuests, AllReportAStorageThatHangs) {
  advance_all();
  b.now += PauseTimer::kSlowAfter;
  advance_all();
  EXPECT_THAT(guests.back().obstacle().why(), HasSubstr("does not answer"));
}

TEST_F(ArrivingGuests, BeginNoCallWhileAnotherGuestsPauseMakesItsClaim) {
  share();
  b.try_to(Need::kPrepareTakeOver);
  const size_t before = b.storage.calls;
  advance_all();
  b.claimant.advance(b.now, Need::kTakeOver, {});
  EXPECT_EQ(b.storage.calls, before + 2);
  b.storage.answer_one();
  EXPECT_EQ(b.storage.calls, before + 2);
  b.storage.answer_one();
  EXPECT_TRUE(b.claimant.holds_alone());
}

TEST_F(ClaimantTest, AStartWaitsForBothEndsOfASharedClaim) {
  share();
  a.lose_process();
  EXPECT_FALSE(c.try_to(Need::kStart));
  b.lose_process();
  EXPECT_TRUE(c.try_to(Need::kStart));
}

TEST_F(ClaimantTest, ASourceThatNeverGaveUpIsSettledOnceItHasClaimedAlone) {
  share();
  a.storage.hung = true;
  a.try_to(Need::kRun);
  EXPECT_FALSE(a.claimant.settled());
  a.storage.hung = false;
  EXPECT_TRUE(a.try_to(Need::kRun));
  EXPECT_TRUE(a.claimant.settled());
}

TEST_F(ClaimantTest, ASourceThatGaveUpResumesOnlyOnceTheDestinationHasEnded) {
  const claims::Holder receiver = share();
  EXPECT_FALSE(a.try_to(Need::kResume, receiver));
  b.lose_process();
  EXPECT_TRUE(a.try_to(Need::kResume, receiver));
}

TEST_F(ClaimantTest, ARefusalCountsEvenIfItComesBeforeTheSharedClaim) {
  const claims::Holder receiver = accept();
  b.lose_process();
  a.try_to(Need::kShare, receiver);
  a.lose_process();
  EXPECT_TRUE(c.try_to(Need::kStart));
}

TEST_F(ClaimantTest, ACopyIsStaleOnceItsDestinationHasClaimedAloneAndEnded) {
  const claims::Holder receiver = share();
  b.try_to(Need::kRun);
  EXPECT_FALSE(a.try_to(Need::kResume, receiver));
  EXPECT_FALSE(a.claimant.is_stale());
  b.lose_process();
  EXPECT_FALSE(a.try_to(Need::kResume, receiver));
  EXPECT_TRUE(a.claimant.is_stale());
  // An operator who adopts it gives the record a new lineage.
  EXPECT_TRUE(a.try_to(Need::kResume, copy_of(2, /*lineage=*/9)));
}

TEST_F(ClaimantTest, AVmThatWentToAHostWithoutClaimsIsClaimedOnThatHostsGrant) {
  claims::Holder legacy = copy_of(2);
  legacy.set_host("old");
  a.try_to(Need::kShare, legacy);
  EXPECT_FALSE(b.try_to(Need::kStart));
  EXPECT_TRUE(c.try_to(Need::kRun));
}

TEST_F(ClaimantTest, ARunningCopyThatIsNotNamedTakesNothing) {
  EXPECT_FALSE(b.try_to(Need::kRun));
  EXPECT_EQ(b.refused_by_run(), 10);
}

TEST_F(ClaimantTest, AClaimWhoseOutcomeIsUnknownIsSeenThroughEvenIfItIsNoLongerWanted) {
  const claims::Holder receiver = accept();
  // Its draft is written.
  a.claimant.advance(a.now, Need::kShare, receiver);
  a.storage.answer_one();
  a.storage.failing = true;
  a.try_to(Need::kShare, receiver);
  EXPECT_FALSE(a.claimant.settled());
  EXPECT_FALSE(a.claimant.shares_with(receiver));
  EXPECT_THAT(a.claimant.obstacle().why(), HasSubstr("timed out"));
  a.storage.failing = false;
  EXPECT_TRUE(a.try_to(Need::kRun));
  a.storage.land_failed_calls();
  a.lose_process();
  EXPECT_TRUE(c.try_to(Need::kStart));
}

TEST_F(ClaimantTest, AHungStorageIsReportedButIsNoRefusal) {
  b.storage.hung = true;
  b.try_to(Need::kStart);
  EXPECT_EQ(b.claimant.obstacle().why(), "");
  b.try_to(Need::kStart);
  EXPECT_THAT(b.claimant.obstacle().why(), HasSubstr("does not answer"));
  EXPECT_FALSE(b.claimant.obstacle().has_claimed_by());
}

TEST_F(ClaimantTest, AFileThatIsDamagedOrMissingIsNoProof) {
  files["hosts/a/1"] = "";
  EXPECT_FALSE(b.try_to(Need::kStart));
  files.erase("hosts/a/1");
  EXPECT_FALSE(b.try_to(Need::kStart));
  files["vms/db/1"] = "";
  EXPECT_FALSE(b.try_to(Need::kStart));
  EXPECT_THAT(b.claimant.obstacle().why(), HasSubstr("vms/db/1 is damaged"));
}

TEST(Claimant, AFolderWithoutTheClustersIdStartsNothing) {
  for (MemoryStorage::Files files : {MemoryStorage::Files{}, MemoryStorage::Files{{kClusterIdFile, "another"}}}) {
    const size_t before = files.size();
    Host host{files, {.name = "a", .cluster = ClusterId{"ours"}}, 1};
    EXPECT_FALSE(host.try_to(Need::kStart));
    EXPECT_THAT(host.claimant.obstacle().why(), HasSubstr("--storage-dir"));
    EXPECT_EQ(files.size(), before);
  }
}

}  // namespace
}  // namespace baton::storage
