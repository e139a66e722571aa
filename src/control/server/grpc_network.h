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

class GrpcNetwork final : public Network, public cluster::Cluster::CallbackService {
 public:
  GrpcNetwork(CoreThread& core, store::Calls& calls, Doorkeeper doorkeeper,
              std::shared_ptr<grpc::ChannelCredentials> credentials);

  // Before the server starts.
  void deliver_to(Controller& controller) { controller_ = &controller; }

  void send(SessionId session, cluster::ControllerMessage message) override;
  void hang_up(SessionId session) override;
  void gossip(const std::string& address, const cluster::Gossip& gossip) override;

  grpc::ServerBidiReactor<cluster::HostMessage, cluster::ControllerMessage>* Attach(
      grpc::CallbackServerContext* context) override;

 private:
  class HostStream;
  struct Route {
    std::unique_ptr<cluster::Colleague::Stub> stub;
    int in_flight = 0;
  };

  CoreThread& core_;
  store::Calls& calls_;
  const Doorkeeper doorkeeper_;
  const std::shared_ptr<grpc::ChannelCredentials> credentials_;
  Controller* controller_ = nullptr;
  std::atomic<uint64_t> sessions_ = 0;
  // These belong to the core thread.
  std::unordered_map<SessionId, std::shared_ptr<HostStream>> streams_;
  std::map<std::string, Route> routes_;
};

class ColleagueService final : public cluster::Colleague::CallbackService {
 public:
  ColleagueService(CoreThread& core, Controller& controller, Doorkeeper doorkeeper)
      : core_(core), controller_(controller), doorkeeper_(doorkeeper) {}

  grpc::ServerUnaryReactor* Tell(grpc::CallbackServerContext* context, const cluster::Gossip* gossip,
                                 cluster::Told* told) override;

 private:
  CoreThread& core_;
  Controller& controller_;
  const Doorkeeper doorkeeper_;
};

}  // namespace baton::control
