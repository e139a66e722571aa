// A joiner compares its keys with another member's. Here both are one etcd, each seen through a proxy of its own.
#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>

#include <mutex>

#include "security/files.h"
#include "store/database/database.h"
#include "store/member/etcd_admin.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace etcd = etcdserverpb;

class CountingProxy : etcd::KV::Service, etcd::Maintenance::Service {
 public:
  // It gives the key `spoiled` another revision.
  explicit CountingProxy(std::shared_ptr<grpc::Channel> etcd, std::string spoiled = "")
      : etcd_(std::move(etcd)), spoiled_(std::move(spoiled)) {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    builder.RegisterService(static_cast<etcd::KV::Service*>(this));
    builder.RegisterService(static_cast<etcd::Maintenance::Service*>(this));
    server_ = builder.BuildAndStart();
  }

  member::EtcdAdmin admin() const { return {"127.0.0.1:" + std::to_string(port_), grpc::InsecureChannelCredentials()}; }

  // How many keys etcd has gone through in its index, and how many it has answered with.
  std::pair<int64_t, int64_t> walked_and_listed() {
    const std::lock_guard lock{mutex_};
    return {walked_, listed_};
  }

 private:
  grpc::Status Range(grpc::ServerContext*, const etcd::RangeRequest* request, etcd::RangeResponse* response) override {
    const std::lock_guard lock{mutex_};
    grpc::ClientContext context;
    grpc::Status status = etcd::KV::Stub{etcd_}.Range(&context, *request, response);
    walked_ += response->count();
    listed_ += response->kvs_size();
    for (mvccpb::KeyValue& pair : *response->mutable_kvs()) {
      if (pair.key() == spoiled_) pair.set_mod_revision(1);
    }
    return status;
  }

  grpc::Status Status(grpc::ServerContext*, const etcd::StatusRequest* request,
                      etcd::StatusResponse* response) override {
    grpc::ClientContext context;
    return etcd::Maintenance::Stub{etcd_}.Status(&context, *request, response);
  }

  std::shared_ptr<grpc::Channel> etcd_;
  std::string spoiled_;
  std::mutex mutex_;
  int64_t walked_ = 0;
  int64_t listed_ = 0;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

TEST(Comparison, ItCoversEveryKeyWithoutWalkingTheRestForEachPage) {
  constexpr int64_t kKeys = 50'000;
  Cluster cluster{1, /*history=*/1h};
  Client client{cluster.options()};
  client.await_store();
  client.fill(kKeys);
  const member::Disk disk{cluster.certificates() / "disk"};
  std::filesystem::create_directories(disk.live_database().parent_path());
  const auto is_copied = [&] {
    const std::string contents = security::read_file(cluster.disk(0) / "live/member/snap/db");
    security::replace_file(disk.live_database(), contents, security::kPrivate);
    if (!find_damage(disk.live_database()).empty()) return false;
    int64_t keys = 0;
    read_database(disk.live_database(), [&](const auto& pair, bool) { keys += pair.key().starts_with("vm/"); });
    return keys >= kKeys;
  };
  ASSERT_TRUE(client.run_until(is_copied, 50ms));
  const auto is_same_as = [&](CountingProxy& theirs) {
    const CountingProxy ours{cluster.connect(0)};
    member::EtcdAdmin other = theirs.admin();
    return ours.admin().has_same_keys_as(other, disk);
  };

  CountingProxy sound{cluster.connect(0)};
  EXPECT_TRUE(is_same_as(sound));
  const auto [walked, listed] = sound.walked_and_listed();
  etcd::RangeRequest all;
  all.set_key(std::string(1, '\0'));
  all.set_range_end(all.key());
  all.set_count_only(true);
  etcd::RangeResponse counted;
  grpc::ClientContext context;
  ASSERT_TRUE(etcd::KV::Stub{cluster.connect(0)}.Range(&context, all, &counted).ok());
  EXPECT_EQ(listed, counted.count());
  // The first page walks them all. With no slices, five pages would walk three times as many.
  EXPECT_LT(walked, 2 * kKeys);

  CountingProxy with_another_last_key{cluster.connect(0), "vm/9999"};
  EXPECT_FALSE(is_same_as(with_another_last_key));
}

}  // namespace
}  // namespace baton::store
