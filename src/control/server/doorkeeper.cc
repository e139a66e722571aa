// Roles, and statuses as gRPC carries them.
#include "control/server/doorkeeper.h"

#include <absl/strings/cord.h>
#include <fmt/core.h>

#include <algorithm>

#include "security/grpc.h"

namespace baton::control {

absl::StatusOr<security::Identity> Doorkeeper::admit(const grpc::CallbackServerContext& context,
                                                     std::initializer_list<security::Role> roles) const {
  if (!tls_) return security::Identity{*roles.begin(), ""};
  const std::optional<security::Identity> identity = security::identity_of(context.auth_context().get());
  if (!identity) return absl::UnauthenticatedError("the certificate names no role; make one with `baton certs`");
  if (std::ranges::count(roles, identity->role) > 0) return *identity;
  return absl::PermissionDeniedError(fmt::format("{} may not make this call; it takes a certificate with the role {}",
                                                 to_string(*identity), to_string(*roles.begin())));
}

Caller caller_of(const security::Identity& identity) {
  return Caller{identity.name.empty() ? "anonymous" : to_string(identity)};
}

grpc::Status to_grpc(const absl::Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), std::string(status.message())};
}

grpc::Status to_grpc(const absl::Status& status, grpc::CallbackServerContext& context) {
  if (const auto hint = status.GetPayload(kRetryAfterMs)) {
    context.AddTrailingMetadata("grpc-retry-pushback-ms", std::string(*hint));
  }
  return to_grpc(status);
}

}  // namespace baton::control
