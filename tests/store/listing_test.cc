// A listing in slices, through a proxy that counts etcd's work.
#include <gtest/gtest.h>

#include "store/slices.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"
#include "tests/store/etcd_proxy.h"

namespace baton::store {
namespace {

constexpr size_t kKeys = 50'000;

// The parameter is the prefix: empty for an etcd of Baton's own.
class SlicesTest : public ::testing::TestWithParam<const char*> {};

TEST_P(SlicesTest, GoodOnesSpareEtcdItsWalksAndBadOnesLoseNoKey) {
  Cluster cluster{1};
  Client{cluster.options()}.await_store();
  EtcdProxy proxy{cluster.connect(0)};
  const EtcdStore::Options options{.members = {proxy.address()}, .prefix = GetParam()};
  Client writer{options};
  writer.fill(kKeys);
  writer.commit({.puts = {{"before", "v"}, {"work", "v"}}});
  const auto keys_walked_with = [&](const std::string& slices) {
    writer.commit({.puts = {{std::string{"vm/"} + kSlicesKey, slices}}});
    proxy.keys_walked = 0;
    Client reader{options};
    Replica replica;
    reader.store.follow("vm/", replica);
    EXPECT_TRUE(reader.run_until([&] { return replica.caught_up > 0; }));
    EXPECT_EQ(replica.values.size(), kKeys + 1);
    EXPECT_EQ(replica.changes, kKeys + 1);
    return static_cast<double>(proxy.keys_walked) / kKeys;
  };

  KeySample sample;
  for (size_t i = 0; i < kKeys; ++i) sample.on_key("vm/" + std::to_string(i), true);
  EXPECT_LT(keys_walked_with(sample.slices()), 1.5);
  EXPECT_GT(keys_walked_with(""), 2);
  keys_walked_with("vm/7\n\na\nvm/\nvm/3\nvm/3\nvm/no such key\nvm0\nzzz");
}

INSTANTIATE_TEST_SUITE_P(, SlicesTest, ::testing::Values("", "/baton/"),
                         [](const auto& info) { return info.index == 0 ? "Own" : "Shared"; });

TEST(KeySample, FollowsTheKeysThatExist) {
  KeySample sample;
  for (size_t i = 0; i < kKeys; ++i) sample.on_key("vm/" + std::to_string(i), true);
  EXPECT_NE(sample.slices(), "");
  for (size_t i = 1000; i < kKeys; ++i) sample.on_key("vm/" + std::to_string(i), false);
  EXPECT_EQ(sample.slices(), "");
}

}  // namespace
}  // namespace baton::store
