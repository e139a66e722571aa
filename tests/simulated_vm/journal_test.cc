// When a VM appends to its journal, and what it makes of the answers.
#include "simulation/vm/state/journal.h"

#include <gtest/gtest.h>

#include "tests/simulated_vm/specs.h"

namespace baton::sim::testing {
namespace {

class Journal : public ::testing::Test {
 protected:
  void write(int count) {
    for (int written = 0; written < count; ++written) {
      const wire::Input input = make_input(wire::Input::WRITE, 1, fold.sequence());
      rules.add(fold, input);
      writer.on_input(input, now);
    }
  }

  journal::Entry send() {
    writer.hurry(now);
    return writer.take_append(now).value().entry();
  }

  void answer(uint64_t length, bool owner = true, uint64_t epoch = 3) {
    journal::Appended appended;
    appended.set_epoch(epoch);
    appended.set_owner(owner);
    appended.set_length(length);
    writer.on_appended(appended, now);
  }

  const FoldRules rules{busy_vm()};
  wire::Fold fold = rules.at_boot();
  Time now;
  JournalWriter writer{fold, 3, 0, now};
};

TEST_F(Journal, AnInputThatNobodyWaitsForIsAppendedLate) {
  EXPECT_EQ(writer.next_append(), kNever);
  write(1);
  EXPECT_FALSE(writer.take_append(now + 1s));
  EXPECT_TRUE(writer.take_append(now + 10s));
}

TEST_F(Journal, OneAppendIsOutstandingUntilItIsAnsweredOrOverdue) {
  write(1);
  send();
  write(1);
  writer.hurry(now);
  EXPECT_FALSE(writer.take_append(now + 100ms));
  EXPECT_EQ(writer.take_append(now + 300ms).value().entry().to(), 2);
}

TEST_F(Journal, OnlyWhatTheJournalLacksIsSentAgain) {
  write(5);
  send();
  answer(2);
  EXPECT_EQ(writer.durable(), 2);
  const journal::Entry rest = writer.take_append(now).value().entry();
  EXPECT_EQ(rest.from(), 2);
  EXPECT_EQ(rest.to(), 5);
}

TEST_F(Journal, AnEntryNeedsAMarkWhileItHoldsAWriteThatIsNotConfirmed) {
  write(1);
  const wire::Input checkpoint = make_input(wire::Input::CHECKPOINT, 0, 1);
  rules.add(fold, checkpoint);
  writer.on_input(checkpoint, now);
  EXPECT_FALSE(send().needs_no_mark());
  answer(1);
  EXPECT_TRUE(send().needs_no_mark());
  EXPECT_FALSE(JournalWriter(fold, 4, 1, now).compacting_entry().needs_no_mark()) << "it has arrived with that input";
}

TEST_F(Journal, AnAnswerForAnotherOwnerOrEpochConfirmsNothing) {
  write(1);
  send();
  answer(1, /*owner=*/true, /*epoch=*/2);
  answer(1, /*owner=*/false);
  EXPECT_EQ(writer.durable(), 0);
  EXPECT_LT(writer.next_append(), now + 100ms);
}

TEST_F(Journal, EntriesReplayToTheSameFoldBeforeAndAfterCompaction) {
  google::protobuf::RepeatedPtrField<journal::Entry> entries;
  int compactions = 0;
  for (const int count : {1, 10, 60, 3, 500, 1}) {
    write(count);
    const journal::Entry entry = send();
    if (entry.compacts()) entries.Clear();
    compactions += entry.compacts();
    *entries.Add() = entry;
    answer(entry.to());
    EXPECT_EQ(replay_journal(rules, entries).SerializeAsString(), fold.SerializeAsString());
  }
  EXPECT_EQ(compactions, 2);
}

TEST_F(Journal, AGapIsDamage) {
  write(1);
  answer(send().to());
  write(1);
  google::protobuf::RepeatedPtrField<journal::Entry> entries;
  *entries.Add() = send();
  EXPECT_THROW(replay_journal(rules, entries), std::runtime_error);
}

}  // namespace
}  // namespace baton::sim::testing
