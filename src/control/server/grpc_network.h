// The controller's Network port on gRPC: hosts' streams, and gossip in both directions.
#pragma once

#include <grpcpp/security/credentials.h>

#include <map>
#include <unordered_map>

#include "baton/cluster_service.grpc.pb.h"
#include "control/controller.h"
#include "control/server/access/doorkeeper.h"
#include "control/server/background_queue.h"
#include "control/server/core_thread.h"
#include "control/server/unary_call.h"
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
  void set_revoked(const std::set<std::string>& names, const std::string& list) override;
  void set_seal(const std::string& key, const std::set<std::string>& once_revoked) override;
  std::set<std::string> own_revocation_names() const override;

 private:
  // A host's messages are taken as bytes, so that their size is checked before they are parsed.
  using HostReactor = grpc::ServerBidiReactor<grpc::ByteBuffer, cluster::ControllerMessage>;
  class HostStream;
  // What a host needs, beside a position and its signature, to show that to a controller.
  struct Signer {
    std::shared_ptr<const security::Trust::Own> own;
    std::shared_ptr<const std::string> revocations;

    bool operator==(const Signer&) const = default;
  };
  struct Route {
    std::shared_ptr<cluster::Colleague::Stub> stub;
    int in_flight = 0;
    // This controller's certificates when it made the stub, and the other end's. Both are null without TLS.
    std::shared_ptr<const security::Trust::Own> own;
    std::shared_ptr<const security::PeerCertificate> peer;
    Time dialled_at;
  };

  HostReactor* attach(const grpc::CallbackServerContext& context);
  Signer present_signer() const { return {doorkeeper_.trust()->own(), revocation_list_}; }
  void dial(Route& route, const std::string& address);
  std::string statement_of(const cluster::StorePosition& position, const std::string& revocations) const;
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
  // The latest position, with its signature, and what went into that.
  cluster::StorePosition signed_;
  Signer signer_;
  std::shared_ptr<const std::string> revocation_list_ = std::make_shared<std::string>();
  std::string seal_key_;
  std::set<std::string> once_revoked_;
  // What hosts need to know of the revocations. It is replaced whenever that changes.
  std::shared_ptr<const cluster::Revoked> revoked_ = std::make_shared<cluster::Revoked>();
};

class ColleagueService final : public cluster::Colleague::Service {
 public:
  ColleagueService(CoreThread& core, Controller& controller, Doorkeeper& doorkeeper);

 private:
  void on_gossip(UnaryCall& call, const grpc::ByteBuffer& bytes);

  CoreThread& core_;
  Controller& controller_;
  BackgroundQueue reports_{core_};
};

}  // namespace baton::control
