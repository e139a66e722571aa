// Stands in front of a real etcd, and does on demand what etcd does only rarely, or only in other releases.
#pragma once

#include <grpcpp/server_builder.h>

#include <atomic>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"

namespace baton::store {

class EtcdProxy : etcdserverpb::KV::Service, etcdserverpb::Maintenance::Service, etcdserverpb::Watch::Service {
 public:
  explicit EtcdProxy(std::shared_ptr<grpc::Channel> etcd) : etcd_(std::move(etcd)) {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_);
    builder.RegisterService(static_cast<etcdserverpb::KV::Service*>(this));
    builder.RegisterService(static_cast<etcdserverpb::Maintenance::Service*>(this));
    builder.RegisterService(static_cast<etcdserverpb::Watch::Service*>(this));
    server_ = builder.BuildAndStart();
  }

  std::string address() const { return "127.0.0.1:" + std::to_string(port_); }

  // How many of the next responses that hold events are dropped.
  std::atomic<int> to_lose = 0;
  std::atomic<bool> denies_status = false;
  // It passes for another member than the leader, and each range that it reads lacks its first key.
  std::atomic<bool> follows_with_a_bad_copy = false;
  // In etcd's index, to answer Range calls.
  std::atomic<int64_t> keys_walked = 0;

 private:
  using Context = grpc::ServerContext;

  static auto onward(const Context* context) { return grpc::ClientContext::FromServerContext(*context); }

  grpc::Status Range(Context* context, const etcdserverpb::RangeRequest* request,
                     etcdserverpb::RangeResponse* response) override {
    grpc::Status status = etcdserverpb::KV::Stub{etcd_}.Range(onward(context).get(), *request, response);
    keys_walked += response->count();
    if (follows_with_a_bad_copy && !response->kvs().empty()) response->mutable_kvs()->DeleteSubrange(0, 1);
    return status;
  }

  grpc::Status Txn(Context* context, const etcdserverpb::TxnRequest* request,
                   etcdserverpb::TxnResponse* response) override {
    return etcdserverpb::KV::Stub{etcd_}.Txn(onward(context).get(), *request, response);
  }

  grpc::Status Status(Context* context, const etcdserverpb::StatusRequest* request,
                      etcdserverpb::StatusResponse* response) override {
    if (denies_status) return {grpc::StatusCode::PERMISSION_DENIED, "etcdserver: permission denied"};
    grpc::Status status = etcdserverpb::Maintenance::Stub{etcd_}.Status(onward(context).get(), *request, response);
    if (follows_with_a_bad_copy) response->mutable_header()->set_member_id(response->leader() + 1);
    return status;
  }

  grpc::Status Watch(
      Context* context,
      grpc::ServerReaderWriter<etcdserverpb::WatchResponse, etcdserverpb::WatchRequest>* client) override {
    const auto call = onward(context);
    const auto watch = etcdserverpb::Watch::Stub{etcd_}.Watch(call.get());
    if (etcdserverpb::WatchRequest request; client->Read(&request)) watch->Write(request);
    for (etcdserverpb::WatchResponse response; watch->Read(&response);) {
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

}  // namespace baton::store
