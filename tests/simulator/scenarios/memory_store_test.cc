// The store in memory must be as unkind as it says, or the simulator proves little.
#include "tests/simulator/world/memory_store.h"

#include <gtest/gtest.h>

#include "simulation/model/event_queue.h"

namespace baton::simulator {
namespace {

using Kind = store::Outcome::Kind;

struct MemoryStoreTest : testing::Test, store::Store::Follower {
  void on_put(const store::Entry& entry) override {
    EXPECT_GT(entry.revision, mirror[entry.key].revision);
    mirror[entry.key] = entry;
  }
  void on_erase(const std::string& key, store::Revision) override { mirror.erase(key); }
  void on_caught_up(store::Revision revision) override {
    EXPECT_GE(revision, caught_up);
    caught_up = revision;
  }

  Kind commit(store::Transaction transaction) {
    std::optional<Kind> kind;
    client->commit(std::move(transaction), [&](const store::Outcome& outcome) { kind = outcome.kind; });
    while (!kind) queue.run_one(kNever);
    return *kind;
  }

  model::EventQueue queue;
  MemoryStore store{queue, 1};
  std::unique_ptr<MemoryStore::Client> client = store.connect();
  std::map<std::string, store::Entry> mirror;
  store::Revision caught_up = 0;
};

TEST_F(MemoryStoreTest, WritesOnlyIfEveryConditionHolds) {
  EXPECT_EQ(commit({.conditions = {{.key = "a"}}, .puts = {{"a", "1"}}}), Kind::kCommitted);
  EXPECT_EQ(commit({.conditions = {{.key = "a"}}, .puts = {{"a", "2"}}}), Kind::kConflict);
  EXPECT_EQ(commit({.conditions = {{.key = "a", .value = "1"}}, .erases = {{"a", "b"}}}), Kind::kCommitted);
  EXPECT_TRUE(store.entries().empty());
}

TEST_F(MemoryStoreTest, ALateWriteOutlivesItsSender) {
  store.weather.late_requests = 1;
  client->commit({.puts = {{"a", "1"}}}, [](const store::Outcome&) { FAIL(); });
  client.reset();
  queue.run_until(queue.now() + 1min);
  EXPECT_TRUE(store.entries().contains("a"));
}

TEST_F(MemoryStoreTest, ALaggingFollowerEndsUpWithEverything) {
  store.weather.lagging = 0.2;
  client->follow("k", *this);
  for (int i = 0; i < 200; ++i) commit({.puts = {{"k" + std::to_string(i % 7), std::to_string(i)}}});
  EXPECT_LT(caught_up, store.revision());
  commit({.erases = {{"k0"}}});
  queue.run_until(queue.now() + 1min);
  EXPECT_EQ(caught_up, store.revision());
  EXPECT_EQ(mirror.size(), 6);
  EXPECT_EQ(mirror["k3"].value, "199");
}

}  // namespace
}  // namespace baton::simulator
