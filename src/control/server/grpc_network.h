// The controller's Network port on gRPC: hosts' streams, and gossip in both directions.
#pragma once

#include <grpcpp/security/credentials.h>

#include <map>
#include <unordered_map>

#include "baton/cluster_service.grpc.pb.h"
#include "control/controller.h"
#include "control/server/core_thread.h"
#include "control/server/doorkeeper.h"
#include "store/calls.h"

namespace baton::control {

class GrpcNetwork final : public Network, public cluster::Cluster::Service {
 public:
  GrpcNetwork(CoreThread& core, store::Calls& calls, Doorkeeper& doorkeeper, ClusterId cluster);

  // Before the server starts.
  void deliver_to(Controller& controller) { controller_ = &controller; }

  void send(SessionId session, cluster::ControllerMessage message) override;
  bool is_signed(const cluster::StorePosition& position) const override;
  void hang_up(SessionId session) override;
  void gossip(const std::string& address, const cluster::Gossip& gossip) override;
  void set_revoked(const std::set<std::string>& names) override;

 private:
  // A host's messages are taken as bytes, so that their size is checked before they are parsed.
  using HostReactor = grpc::ServerBidiReactor<grpc::ByteBuffer, cluster::ControllerMessage>;
  class HostStream;
  struct Route {
    std::shared_ptr<cluster::Colleague::Stub> stub;
    int in_flight = 0;
    // This controller's certificates when it made the stub, and the other end's. Both are null without TLS.
    std::shared_ptr<const security::Trust::Own> own;
    std::shared_ptr<const security::PeerCertificate> peer;
    Time dialled_at;
  };

  HostReactor* attach(const grpc::CallbackServerContext& context);
  void dial(Route& route, const std::string& address);
  std::string statement_of(const cluster::StorePosition& position) const;
  void sign(cluster::StorePosition& position);

  CoreThread& core_;
  store::Calls& calls_;
  Doorkeeper& doorkeeper_;
  const ClusterId cluster_;
  Controller* controller_ = nullptr;
  std::atomic<uint64_t> sessions_ = 0;
  // These belong to the core thread.
  std::unordered_map<SessionId, std::shared_ptr<HostStream>> streams_;
  std::map<std::string, Route> routes_;
  // The latest position, with its signature, and the certificates that made that.
  cluster::StorePosition signed_;
  std::shared_ptr<const security::Trust::Own> signer_;
  // What hosts need to know of the revocations. It is replaced whenever that changes.
  std::shared_ptr<const cluster::Revoked> revoked_ = std::make_shared<cluster::Revoked>();
};

class ColleagueService final : public cluster::Colleague::CallbackService {
 public:
  ColleagueService(CoreThread& core, Controller& controller, Doorkeeper& doorkeeper)
      : core_(core), controller_(controller), doorkeeper_(doorkeeper) {}

  grpc::ServerUnaryReactor* Tell(grpc::CallbackServerContext* context, const cluster::Gossip* gossip,
                                 cluster::Told* told) override;

 private:
  CoreThread& core_;
  Controller& controller_;
  Doorkeeper& doorkeeper_;
};

}  // namespace baton::control
