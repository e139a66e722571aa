// A guest hears that the store has a write only once the journal's mark covers it.
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

const std::string kMark = "vms/vm/journal-0-0-confirmed";

class MarkedWrite : public testing::Test {
 protected:
  void SetUp() override {
    host.vm("found { epoch: 5 }");
    host.record_is("owner: 'a' epoch: 5");
  }

  // The store takes an entry with these fields, which ends at `length`.
  Transcript store_takes(uint64_t length, const std::string& entry = "") {
    const std::string number = std::to_string(length);
    EXPECT_THAT(host.vm("append { epoch: 5 entry { to: " + number + " " + entry + " } }"), ElementsAre("journal"));
    return host.appended("epoch: 5 owner: true length: " + number);
  }

  Script host{"a", /*adopted=*/true};
};

TEST_F(MarkedWrite, IsConfirmedOnlyOnceAHungStorageAnswers) {
  host.storage().hung = true;
  EXPECT_THAT(store_takes(2), IsEmpty());
  EXPECT_THAT(host.wait(5s), IsEmpty());
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("does not answer"));
  host.storage().hung = false;
  EXPECT_THAT(host.wait(1ms), ElementsAre("vm appended"));
  EXPECT_EQ(host.files()[kMark].size(), 2);
  EXPECT_THAT(host.custody().claim_obstacle().why(), IsEmpty());
}

TEST_F(MarkedWrite, IsConfirmedOnlyOnceAFailingStorageIsMended) {
  host.storage().failing = true;
  EXPECT_THAT(store_takes(2), IsEmpty());
  EXPECT_THAT(host.vm("append { epoch: 5 entry { to: 2 } }"), IsEmpty());
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("timed out"));
  host.storage().failing = false;
  EXPECT_THAT(host.wait(1s), ElementsAre("vm appended"));
  EXPECT_EQ(host.command().appended().length(), 2);
}

TEST_F(MarkedWrite, OfAProcessThatHasEndedIsConfirmedToNoOther) {
  host.storage().hung = true;
  store_takes(2);
  host.vm_exits();
  host.storage().hung = false;
  EXPECT_THAT(host.wait(1s), Not(Contains("vm appended")));
}

TEST_F(MarkedWrite, IsNotConfirmedOnTheWordOfAStoreThatHasSinceBeenRestored) {
  host.storage().hung = true;
  store_takes(2);
  host.custody().forget_record();
  host.record_is("owner: 'a' epoch: 5");
  host.storage().hung = false;
  EXPECT_THAT(host.wait(1s), Not(Contains("vm appended")));
}

TEST_F(MarkedWrite, SupersedesEarlierLineagesFirst) {
  host.record_is("owner: 'a' epoch: 5 backed_up { lineages: [7, 8] }");
  EXPECT_THAT(store_takes(1), ElementsAre("vm appended"));
  EXPECT_TRUE(host.files().contains("vms/vm/journal-7-superseded"));
  EXPECT_TRUE(host.files().contains("vms/vm/journal-8-superseded"));
}

TEST_F(MarkedWrite, IsTheOnlyInputThatWaitsForTheStorage) {
  host.storage().hung = true;
  EXPECT_THAT(store_takes(1, "needs_no_mark: true"), ElementsAre("vm appended"));
  EXPECT_THAT(store_takes(2, "from: 1"), IsEmpty());
}

TEST(ArrivedVm, ShowsItsSourcesUnconfirmedWritesOnlyOnceTheyAreMarked) {
  for (const bool has_writes : {true, false}) {
    Script host{"a", /*adopted=*/true};
    host.vm(std::string("found { epoch: 5 arrival { to: 4 needs_no_mark: ") + (has_writes ? "false" : "true") + " } }");
    EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), Contains("vm appended"));
    EXPECT_EQ(host.files()[kMark].size(), has_writes ? 4 : 0);
  }
}

TEST(RecoveredVm, MarksTheWritesThatWereStoredButNeverConfirmed) {
  Script host{"a"};
  host.record_is("owner: 'a' epoch: 5");
  EXPECT_THAT(host.recovered(5, "journal { to: 3 }"), ElementsAre("launch", "vm start"));
  EXPECT_EQ(host.files()[kMark].size(), 3);
}

// The store's first disk has a write that was stored and never confirmed. On a second, older one, the VM started again,
// and confirmed another write in its place. Now its host has died too.
class SecondRollback : public testing::Test {
 protected:
  void SetUp() override {
    Script second{"a"};
    second.files()["vms/vm/1"] = "holders { host: 'b' run: 1 registration: 1 token: 9 epoch: 5 }";
    second.files()["vms/vm/ended-b-9"] = "";
    ASSERT_THAT(start(second, "", kShared), ElementsAre("launch", "vm start"));
    second.vm("running { epoch: 6 }");
    ASSERT_EQ(second.change().kind(), cluster::Change::STARTED);
    branch = "journal_branch: " + std::to_string(second.change().journal_branch());
    // Otherwise the write would be marked under the earlier branch.
    EXPECT_THAT(second.vm("append { epoch: 6 entry { from: 3 to: 4 content: 'confirmed' } }"), IsEmpty());
    second.record_is("owner: 'a' epoch: 6 epoch_run: 1 running_run: 1 " + branch);
    ASSERT_THAT(second.appended("epoch: 6 owner: true length: 4"), Contains("vm appended"));
    for (const auto& [name, content] : second.files()) {
      if (name.starts_with("vms/vm/journal-")) host.files()[name] = content;
    }
  }

  static Transcript start(Script& on, const std::string& record, const std::string& journal) {
    on.record_is("owner: 'a' epoch: 5 " + record);
    return on.recovered(5, journal, record);
  }

  const std::string kShared = "journal { to: 3 content: 'shared' } ";
  std::string branch;
  Script host{"a"};
};

TEST_F(SecondRollback, StartsNoJournalThatIsTooShort) {
  EXPECT_THAT(start(host, branch, kShared), Not(Contains("launch")));
}

TEST_F(SecondRollback, StartsNoJournalThatEndsWithOtherWrites) {
  EXPECT_THAT(start(host, "", kShared + "journal { from: 3 to: 5 content: 'other' }"), Not(Contains("launch")));
  EXPECT_EQ(host.files()[kMark].size(), 4);
}

TEST_F(SecondRollback, StartsTheJournalThatHasTheConfirmedWrite) {
  EXPECT_THAT(start(host, branch, kShared + "journal { from: 3 to: 4 content: 'confirmed' }"), Contains("launch"));
}

// The VM has moved on while its last host's mount failed.
class LateMark : public MarkedWrite {
 protected:
  void SetUp() override {
    MarkedWrite::SetUp();
    host.storage().failing = true;
    store_takes(1);
    host.files()[kMark].resize(2);
    host.storage().failing = false;
  }
};

TEST_F(LateMark, ThatIsTriedAgainLeavesAHigherOneStanding) {
  EXPECT_THAT(host.wait(1s), ElementsAre("vm appended"));
  EXPECT_EQ(host.files()[kMark].size(), 2);
}

TEST_F(LateMark, ThatWasAlreadyOnItsWayLeavesAHigherOneStanding) {
  host.storage().land_failed_calls();
  EXPECT_EQ(host.files()[kMark].size(), 2);
}

}  // namespace
}  // namespace baton::migration
