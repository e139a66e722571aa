// What a VM's journal entries hold.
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
      recent.add(input);
    }
  }

  journal::Entry send() { return recent.entry(fold, std::exchange(length, fold.sequence())); }

  const FoldRules rules{busy_vm()};
  wire::Fold fold = rules.at_boot();
  RecentInputs recent;
  uint64_t length = 0;
};

TEST_F(Journal, EntriesReplayToTheSameFoldBeforeAndAfterCompaction) {
  google::protobuf::RepeatedPtrField<journal::Entry> entries;
  int compactions = 0;
  for (const int count : {1, 10, 65, 3, 500, 1}) {
    write(count);
    const journal::Entry entry = send();
    if (entry.compacts()) entries.Clear();
    compactions += entry.compacts();
    *entries.Add() = entry;
    EXPECT_EQ(replay_journal(rules, entries).SerializeAsString(), fold.SerializeAsString());
  }
  EXPECT_EQ(compactions, 2);
}

TEST_F(Journal, AGapIsDamage) {
  write(1);
  send();
  write(1);
  google::protobuf::RepeatedPtrField<journal::Entry> entries;
  *entries.Add() = send();
  EXPECT_THROW(replay_journal(rules, entries), std::runtime_error);
}

}  // namespace
}  // namespace baton::sim::testing
