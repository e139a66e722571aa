// etcd 3.4 can lose watch events, but not on demand. So a proxy in front of a real one loses them.
#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include <atomic>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace etcd = etcdserverpb;
using ::testing::ElementsAre;
using ::testing::Key;

class LossyProxy : etcd::KV::Service, etcd::Maintenance::Service, etcd::Watch::Service {
 public:
  explicit LossyProxy(std::shared_ptr<grpc::Channel> etcd) : etcd_(std::move(etcd)) {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    builder.RegisterService(static_cast<etcd::KV::Service*>(this));
    builder.RegisterService(static_cast<etcd::Maintenance::Service*>(this));
    builder.RegisterService(static_cast<etcd::Watch::Service*>(this));
    server_ = builder.BuildAndStart();
  }

  std::string address() const { return "127.0.0.1:" + std::to_string(port_); }

  // How many of the next responses that hold events are dropped.
  std::atomic<int> to_lose = 0;

 private:
  using Context = grpc::ServerContext;

  static auto onward(const Context* context) { return grpc::ClientContext::FromServerContext(*context); }

  grpc::Status Range(Context* context, const etcd::RangeRequest* request, etcd::RangeResponse* response) override {
    return etcd::KV::Stub{etcd_}.Range(onward(context).get(), *request, response);
  }

  grpc::Status Txn(Context* context, const etcd::TxnRequest* request, etcd::TxnResponse* response) override {
    return etcd::KV::Stub{etcd_}.Txn(onward(context).get(), *request, response);
  }

  grpc::Status Status(Context* context, const etcd::StatusRequest* request, etcd::StatusResponse* response) override {
    return etcd::Maintenance::Stub{etcd_}.Status(onward(context).get(), *request, response);
  }

  grpc::Status Watch(Context* context,
                     grpc::ServerReaderWriter<etcd::WatchResponse, etcd::WatchRequest>* client) override {
    const auto call = onward(context);
    const auto watch = etcd::Watch::Stub{etcd_}.Watch(call.get());
    if (etcd::WatchRequest request; client->Read(&request)) watch->Write(request);
    for (etcd::WatchResponse response; watch->Read(&response);) {
      if (response.events().empty() || to_lose == 0) {
        client->Write(response);
      } else {
        --to_lose;
      }
    }
    return watch->Finish();
  }

  std::shared_ptr<grpc::Channel> etcd_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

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
  LossyProxy proxy_{once_serving(cluster_)};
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
