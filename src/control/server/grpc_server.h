// The controller's gRPC server. It listens on no port of its own: a Turnstile hands it each connection.
#pragma once

#include <grpcpp/grpcpp.h>

#include <filesystem>

#include "control/server/access/connections.h"
#include "control/server/access/turnstile.h"

namespace baton::control {

class GrpcServer {
 public:
  // With no `certificates`, there is no TLS. `others` takes each call that none of the `services` does.
  GrpcServer(const std::filesystem::path& certificates, std::initializer_list<grpc::Service*> services,
             grpc::CallbackGenericService& others);

  // The server must outlive the turnstile.
  // `connections` may be null.
  Turnstile::Server behind_turnstile(Connections* connections);

 private:
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  // gRPC accepts connections only if it has a queue that could be polled. This one never is.
  std::unique_ptr<grpc::ServerCompletionQueue> unused_queue_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace baton::control
