// etcd 3.4 can lose watch events, but not on demand. So a proxy in front of a real one loses them.
#include <gmock/gmock.h>

#include "tests/store/client.h"
#include "tests/store/cluster.h"
#include "tests/store/etcd_proxy.h"

namespace baton::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

// The parameter is the prefix: empty for an etcd of Baton's own.
class LostEventsTest : public ::testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    client_.store.follow("", replica_);
    catch_up(client_.commit({}).revision);
    catch_up(client_.commit({.puts = {{"erased", "v"}}}).revision);
    proxy_.to_lose = 1;
    lost_ = client_.commit({.puts = {{"lost", "v"}}, .erases = {{"erased"}}}).revision;
    ASSERT_TRUE(client_.run_until([&] { return proxy_.to_lose == 0; }));
  }

  void catch_up(Revision revision) {
    ASSERT_TRUE(client_.run_until([&] { return replica_.caught_up >= revision; }));
  }

  static std::shared_ptr<grpc::Channel> once_serving(const Cluster& cluster) {
    Client{cluster.options()}.await_store();
    return cluster.connect(0);
  }

  Cluster cluster_{1};
  EtcdProxy proxy_{once_serving(cluster_)};
  Client client_{{.members = {proxy_.address()}, .prefix = GetParam()}};
  Replica replica_;
  Revision lost_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Etcd, LostEventsTest, ::testing::Values("", "baton/"),
                         [](const auto& test) { return test.index == 0 ? "Own" : "Shared"; });

TEST_P(LostEventsTest, AGapInTheRevisionsIsRepaired) {
  catch_up(client_.commit({.puts = {{"next", "v"}}}).revision);
  EXPECT_THAT(replica_.values, ElementsAre(Key("lost"), Key("next")));
}

TEST_P(LostEventsTest, ALostEventIsRecoveredEvenIfNothingFollowsIt) {
  catch_up(lost_);
  EXPECT_THAT(replica_.values, ElementsAre(Key("lost")));
}

}  // namespace
}  // namespace baton::store
