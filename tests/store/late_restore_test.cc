// Each request of a restore in turn is held up, or loses its answer. A proxy keeps them all, and delivers them again
// later.
#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>

#include <mutex>

#include "cli/backup.h"
#include "cli/error.h"
#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace etcd = etcdserverpb;
namespace keys = control::keys;

const grpc::Status kLost{grpc::StatusCode::DEADLINE_EXCEEDED, "lost"};

class RecordingProxy : etcd::KV::Service, etcd::Maintenance::Service {
 public:
  // It is given the request's number, and a function that delivers it.
  using Handler = std::function<grpc::Status(size_t, const std::function<grpc::Status()>&)>;

  RecordingProxy(std::shared_ptr<grpc::Channel> etcd, Handler handler)
      : etcd_(std::move(etcd)), handler_(std::move(handler)) {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    builder.RegisterService(static_cast<etcd::KV::Service*>(this));
    builder.RegisterService(static_cast<etcd::Maintenance::Service*>(this));
    server_ = builder.BuildAndStart();
  }

  EtcdStore::Options options() const { return {.members = {"127.0.0.1:" + std::to_string(port_)}}; }

  // Returns how many there were.
  size_t deliver_all_again() {
    const std::lock_guard lock{mutex_};
    for (const etcd::TxnRequest& request : requests_) {
      etcd::TxnResponse response;
      EXPECT_TRUE(deliver(request, response).ok());
    }
    return requests_.size();
  }

 private:
  grpc::Status deliver(const etcd::TxnRequest& request, etcd::TxnResponse& response) {
    grpc::ClientContext context;
    return etcd::KV::Stub{etcd_}.Txn(&context, request, &response);
  }

  grpc::Status Txn(grpc::ServerContext*, const etcd::TxnRequest* request, etcd::TxnResponse* response) override {
    const std::lock_guard lock{mutex_};
    requests_.push_back(*request);
    return handler_(requests_.size() - 1, [&] { return deliver(*request, *response); });
  }

  grpc::Status Status(grpc::ServerContext*, const etcd::StatusRequest* request,
                      etcd::StatusResponse* response) override {
    grpc::ClientContext context;
    return etcd::Maintenance::Stub{etcd_}.Status(&context, *request, response);
  }

  std::shared_ptr<grpc::Channel> etcd_;
  Handler handler_;
  std::mutex mutex_;
  std::vector<etcd::TxnRequest> requests_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

// The parameter is whether the store that is restored into has a cluster, though no VM.
class LateRestoreTest : public ::testing::TestWithParam<bool> {
 protected:
  // A read, the erasure, two writes of records, and the cluster's record.
  static constexpr size_t kRequests = 5;

  void SetUp() override {
    create_cluster();
    const std::string large(200'000, 'v');
    client_.commit({.puts = {{keys::kVm + "a", large}, {keys::kVm + "b", large}}});
    cli::back_up(cluster_.options(), backup_, 2min);
    empty_store();
  }

  void create_cluster() { client_.commit(control::create_cluster(ClusterId{"test"}, 1)); }

  void empty_store() {
    client_.commit({.erases = {{"a", "z"}}});
    if (GetParam()) create_cluster();
  }

  Revision revision() { return client_.commit({}).revision; }

  Cluster cluster_{1};
  Client client_{cluster_.options()};
  const std::filesystem::path backup_ = cluster_.certificates() / "backup";
};

INSTANTIATE_TEST_SUITE_P(IntoACluster, LateRestoreTest, ::testing::Bool(), ::testing::PrintToStringParamName());

TEST_P(LateRestoreTest, ItSucceedsWhicheverRequestOrAnswerIsLostAndNoneChangesAnythingLater) {
  for (size_t held = 0; held < kRequests; ++held) {
    for (const bool delivered : {false, true}) {
      SCOPED_TRACE(::testing::Message() << "request " << held << (delivered ? " loses its answer" : " is held"));
      RecordingProxy proxy{cluster_.connect(0), [&](size_t number, const auto& deliver) {
                             const grpc::Status status = number != held || delivered ? deliver() : kLost;
                             return number == held ? kLost : status;
                           }};
      EXPECT_EQ(cli::restore(proxy.options(), backup_, 2min).vms, 2);
      EXPECT_EQ(client_.commit({.reads = {keys::under(keys::kVm)}}).entries.size(), 2);
      const Revision before = client_.commit({.puts = {{keys::kVm + "a", "newer"}}}).revision;
      EXPECT_GT(proxy.deliver_all_again(), kRequests);
      EXPECT_EQ(revision(), before);
      empty_store();
    }
  }
}

TEST_P(LateRestoreTest, AVmThatIsCreatedAfterTheCheckIsNotErased) {
  RecordingProxy proxy{cluster_.connect(0), [&](size_t number, const auto& deliver) {
                         grpc::Status status = deliver();
                         if (number == 0) Client{cluster_.options()}.commit({.puts = {{keys::kVm + "new", "v"}}});
                         return status;
                       }};
  EXPECT_THROW(cli::restore(proxy.options(), backup_, 2min), cli::Error);
  proxy.deliver_all_again();
  EXPECT_EQ(client_.commit({.reads = {{keys::kVm + "new"}}}).entries.size(), 1);
}

}  // namespace
}  // namespace baton::store
