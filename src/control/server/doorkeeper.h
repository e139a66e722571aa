// Decides from a caller's certificate what it may do.
#pragma once

#include <grpcpp/server_context.h>

#include <initializer_list>

#include "control/api.h"
#include "security/identity.h"

namespace baton::control {

class Doorkeeper {
 public:
  // Without TLS, everyone may do everything.
  explicit Doorkeeper(bool tls) : tls_(tls) {}

  // The caller, with an empty name if there is no TLS. It must have one of the roles, the first of which is named
  // in a refusal.
  absl::StatusOr<security::Identity> admit(const grpc::CallbackServerContext& context,
                                           std::initializer_list<security::Role> roles) const;

 private:
  bool tls_;
};

Caller caller_of(const security::Identity& identity);
grpc::Status to_grpc(const absl::Status& status);
// A retry hint becomes the trailer that gRPC's clients know.
grpc::Status to_grpc(const absl::Status& status, grpc::CallbackServerContext& context);

}  // namespace baton::control
