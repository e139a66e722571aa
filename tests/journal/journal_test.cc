// The journal's rule, for processes whose calls happen only when a test says so.
#include "simulation/journal/journal.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "baton/journal_claim.pb.h"

namespace baton::journal {
namespace {

constexpr uint64_t kVmId = 7;

struct Storage {
  uint64_t claim(const std::string& arrival = "", uint64_t vm_id = kVmId) {
    Claim claim;
    claim.add_holders()->set_vm_id(vm_id);
    claim.mutable_holders(0)->set_token(token);
    if (std::exchange(names_older_host, false)) claim.add_holders();
    claim.set_arrival(arrival);
    if (std::exchange(last_vm, vm_id) != vm_id) same_vm_since = claims + 1;
    claim.set_same_vm_since(same_vm_since);
    google::protobuf::TextFormat::PrintToString(claim, &files["vms/db/" + std::to_string(++claims)]);
    return claims;
  }

  storage::MemoryStorage::Files files;
  uint64_t claims = 0;
  uint64_t last_vm = 0;
  uint64_t same_vm_since = 0;
  // For the next claim: its holder, and whether it is shared with a destination that writes no claims.
  uint64_t token = 1;
  bool names_older_host = false;
  int calls = 0;
};

// Its guest's state is a string, and each input adds a letter.
struct Process {
  explicit Process(Storage& storage, uint64_t vm_id = kVmId, uint32_t number = 0)
      : storage(storage),
        vm_id(vm_id),
        journal({VmName{"db"}, vm_id, number}, std::bind_front(&Process::entry, this), Bytes{200}) {}

  Entry entry(std::optional<uint64_t> from) const {
    Entry entry;
    entry.set_to(state.size());
    entry.set_content(state.substr(from.value_or(0)));
    entry.set_compacts(!from);
    return entry;
  }

  const std::string& start(vm::Start start = {}) {
    start.set_claim(storage.claim("", vm_id));
    journal.recover(start);
    work();
    const Entries entries = journal.take_recovered().value();
    for (const Entry& entry : entries) state += entry.content();
    work();
    return state;
  }

  void hear_of(uint64_t claim, bool holds_arrival = false) {
    vm::Claimed claimed;
    claimed.set_number(claim);
    claimed.set_holds_arrival(holds_arrival);
    journal.on_claimed(claimed);
  }

  // Returns how many calls it made.
  int work() {
    int calls = 0;
    for (; const auto call = journal.take_call(now); ++calls) journal.on_result(carry_out(*call, storage.files), now);
    storage.calls += calls;
    return calls;
  }

  // Returns whether that was confirmed. With no letters, it is a read.
  bool write(const std::string& letters) {
    state += letters;
    const uint64_t ticket = journal.ask();
    work();
    return journal.confirmed() >= ticket;
  }

  // Returns the call, which has had no effect yet.
  Call fail_to_write(const std::string& letters) {
    state += letters;
    journal.ask();
    Call call = journal.take_call(now).value();
    journal.on_result({}, now);
    now += 1s;
    return call;
  }

  Storage& storage;
  uint64_t vm_id;
  std::string state;
  Journal journal;
  Time now{};
};

class JournalTest : public testing::Test {
 protected:
  void SetUp() override {
    a.start();
    ASSERT_TRUE(a.write("a"));
  }

  std::string recovered() { return Process(storage).start(); }
  std::string& first_part() { return storage.files.at("vms/db/guest-7-1/1"); }

  Storage storage;
  Process a{storage};
  Process b{storage};
};

TEST_F(JournalTest, AProcessThatALaterClaimExcludesAnswersNeitherWritesNorReads) {
  EXPECT_EQ(b.start(), "a");
  EXPECT_FALSE(a.write(""));
  EXPECT_FALSE(a.write("x"));
  EXPECT_TRUE(b.write("b"));
  EXPECT_EQ(recovered(), "ab");
}

TEST_F(JournalTest, AnAnswerThatItsOwnNextClaimHeldBackIsGivenOnceItHearsOfThat) {
  const uint64_t shared = storage.claim();
  EXPECT_FALSE(a.write("b"));
  a.hear_of(shared);
  EXPECT_EQ(a.work(), 1);
  EXPECT_EQ(a.journal.durable(), 2);
  EXPECT_EQ(recovered(), "ab");
}

TEST_F(JournalTest, AnArrivalMakesNoCallAndIsRecoveredFromItsClaim) {
  b.state = "a, and moved";
  b.hear_of(storage.claim(b.journal.arrive()), /*holds_arrival=*/true);
  EXPECT_EQ(b.work(), 0);
  EXPECT_EQ(recovered(), "a, and moved");
}

TEST_F(JournalTest, AWriteBetweenAnArrivalAndItsClaimWaitsForThatAndIsKept) {
  b.state = "ab";
  const std::string arrival = b.journal.arrive();
  EXPECT_FALSE(b.write("c"));
  b.hear_of(storage.claim(arrival), /*holds_arrival=*/true);
  b.work();
  EXPECT_EQ(b.journal.durable(), 3);
  EXPECT_EQ(recovered(), "abc");
}

TEST_F(JournalTest, AProcessThatNeverHeardOfItsFirstClaimFindsItsOwnArrival) {
  b.state = "ab";
  storage.claim(b.journal.arrive());
  b.hear_of(storage.claim());
  EXPECT_TRUE(b.write("c"));
  EXPECT_EQ(recovered(), "abc");
}

TEST_F(JournalTest, AStaleCopyThatIsClaimedAgainEndsAndMayNotMoveMeanwhile) {
  b.start();
  ASSERT_TRUE(b.write("b"));
  a.hear_of(storage.claim());
  EXPECT_NE(a.journal.doubt(), "");
  EXPECT_THROW(a.write("x"), std::runtime_error);
  EXPECT_EQ(recovered(), "ab");
}

TEST_F(JournalTest, AJournalThatAppearsLateInAGapHidesNoConfirmedWrite) {
  b.start();
  const Call late = b.fail_to_write("x");
  a.hear_of(storage.claim());
  ASSERT_TRUE(a.write("b"));
  carry_out(late, storage.files);
  EXPECT_EQ(recovered(), "ab");
}

TEST_F(JournalTest, FullPartsAreEmptiedAndALateWriteToOneDoesNoHarm) {
  const Call late = a.fail_to_write("b");
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(a.write("c"));
  EXPECT_EQ(first_part(), "");
  carry_out(late, storage.files);
  EXPECT_EQ(recovered(), a.state);
}

TEST_F(JournalTest, AnAppendThatWasCutShortAnywhereIsLeftOut) {
  const size_t confirmed = first_part().size();
  carry_out(a.fail_to_write("b"), storage.files);
  while (first_part().size() > confirmed) {
    first_part().pop_back();
    EXPECT_EQ(recovered(), "a");
  }
}

TEST_F(JournalTest, AnyFlippedBitKeepsTheVmFromStarting) {
  ASSERT_TRUE(a.write("b"));
  for (size_t bit = 0; bit < 8 * first_part().size(); ++bit) {
    const auto flip = [&] { first_part()[bit / 8] ^= static_cast<char>(1 << bit % 8); };
    flip();
    EXPECT_THROW(recovered(), std::runtime_error) << bit;
    flip();
  }
}

TEST_F(JournalTest, AnotherVmOfTheSameNameSeesNothingOfThisOne) {
  b.state = "ab";
  storage.claim(b.journal.arrive());
  Process other(storage, kVmId + 1);
  EXPECT_EQ(other.start(), "");
  ASSERT_TRUE(other.write("x"));
  EXPECT_EQ(recovered(), "ab");
}

vm::Start with_old_journal(const std::string& state) {
  vm::Start start;
  Entry& entry = *start.add_old_journal();
  entry.set_to(state.size());
  entry.set_content(state);
  entry.set_compacts(true);
  return start;
}

TEST(OldJournals, OneIsCarriedOverAtOnceAndNoneReplacesItHoweverLong) {
  Storage storage;
  EXPECT_EQ(Process(storage).start(with_old_journal("old")), "old");
  Process next(storage);
  EXPECT_EQ(next.start(), "old");
  ASSERT_TRUE(next.write(", new"));
  EXPECT_EQ(Process(storage).start(with_old_journal("from a history that was abandoned")), "old, new");
}

TEST_F(JournalTest, TheStoresJournalIsTakenAgainAfterAMoveToAnOlderHost) {
  storage.names_older_host = true;
  storage.claim();
  ++storage.token;
  EXPECT_EQ(b.start(with_old_journal("a, then old")), "a, then old");
}

TEST_F(JournalTest, ButNotAfterAnAttemptAtOneThatFailed) {
  storage.names_older_host = true;
  storage.claim();
  storage.claim();
  EXPECT_EQ(b.start(with_old_journal("abandoned")), "a");
}

TEST(OldJournals, GoingRoundThoseThatWereSetAsideLosesNoWriteOfAny) {
  Storage storage;
  std::array<std::string, 2> states{"first", "second"};
  const std::array old = states;
  for (uint32_t turn = 0; turn < 9; ++turn) {
    // Each runs twice in a row, which leaves an emptied part behind.
    const uint32_t number = turn / 2 % 2;
    vm::Start start = with_old_journal(old[number]);
    start.set_journal_chosen(turn >= 2);
    Process process(storage, kVmId, number);
    EXPECT_EQ(process.start(start), states[number]);
    ASSERT_TRUE(process.write(std::to_string(turn)));
    states[number] = process.state;
  }
}

TEST_F(JournalTest, ANewVmPassesOverAllTheClaimsOfAnEarlierOneAtOnce) {
  for (int count = 0; count < 5000; ++count) storage.claim();
  storage.calls = 0;
  EXPECT_EQ(Process(storage, kVmId + 1).start(), "");
  EXPECT_EQ(storage.calls, 2);
}

TEST_F(JournalTest, NothingIsConfirmedWhileANewAgentsClaimIsNotOnThisStorage) {
  a.journal.on_new_agent();
  a.hear_of(2);
  EXPECT_FALSE(a.write("b"));
  EXPECT_NE(a.journal.obstacle().find("--storage-dir"), std::string::npos);
  storage.claim();
  a.now += 10s;
  EXPECT_TRUE(a.write("c"));
  EXPECT_EQ(recovered(), "abc");
}

TEST_F(JournalTest, AGuestThatAnEmptyStorageGivesTheSameClaimWritesItsStateThereUnasked) {
  storage = {};
  a.journal.on_new_agent();
  a.hear_of(storage.claim());
  a.work();
  EXPECT_EQ(recovered(), "a");
}

TEST_F(JournalTest, ALongSearchIsMadeOnlyOnce) {
  for (int count = 0; count < 100; ++count) storage.claim();
  EXPECT_EQ(recovered(), "a");
  storage.calls = 0;
  EXPECT_EQ(recovered(), "a");
  EXPECT_EQ(storage.calls, 2);
}

TEST_F(JournalTest, ADeletedVmDoesNotStartBlankButACopyThatOutlivedTheDeletionIsKept) {
  storage.files.erase("vms/db/guest-7-1/1");
  storage.files["vms/db/deleted-7"];
  EXPECT_THROW(recovered(), std::runtime_error);
  a.hear_of(storage.claim());
  a.work();
  EXPECT_EQ(recovered(), "a");
}

TEST_F(JournalTest, AGuestThatIsClaimedOnANewStorageWritesAllOfItsStateThere) {
  a.hear_of(storage.claim());
  storage = {};
  a.hear_of(storage.claim());
  a.work();
  EXPECT_EQ(recovered(), "a");
}

}  // namespace
}  // namespace baton::journal
