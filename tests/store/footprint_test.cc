// Which transactions may share a batch.
#include <gtest/gtest.h>

#include "store/batch.h"

namespace baton::store {
namespace {

bool conflict(const Transaction& first, const Transaction& second) {
  Footprint footprint;
  footprint.add(first);
  return footprint.conflicts_with(second);
}

TEST(Footprint, OnlyAWriteConflicts) {
  const Transaction tests{.conditions = {{"a"}}};
  const Transaction reads{.reads = {{"a"}}};
  const Transaction puts{.puts = {{"a", "v"}}};
  const Transaction erases{.erases = {{"a"}}};
  EXPECT_FALSE(conflict(tests, reads));
  EXPECT_FALSE(conflict(reads, tests));
  for (const Transaction& any : {tests, reads, puts, erases}) {
    for (const Transaction& write : {puts, erases}) EXPECT_TRUE(conflict(any, write) && conflict(write, any));
  }
}

TEST(Footprint, ARangeHoldsItsFirstKeyAndNotItsEnd) {
  const Transaction range{.erases = {{"b", "d"}}};
  for (const std::string key : {"a", "b", "c/1", "d"}) {
    const bool inside = key == "b" || key == "c/1";
    EXPECT_EQ(conflict(range, {.puts = {{key, "v"}}}), inside) << key;
    EXPECT_EQ(conflict({.puts = {{key, "v"}}}, range), inside) << key;
  }
  EXPECT_TRUE(conflict(range, {.reads = {{"c", "e"}}}));
  EXPECT_FALSE(conflict(range, {.reads = {{"d", "e"}}}));
}

}  // namespace
}  // namespace baton::store
