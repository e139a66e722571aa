// Roles, and statuses as gRPC carries them.
#include "control/server/access/doorkeeper.h"

#include <absl/strings/cord.h>
#include <fmt/core.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <algorithm>

#include "control/requests/bounds.h"
#include "security/grpc.h"
#include "security/parse_cost.h"

namespace baton::control {
namespace {

// How many times its largest size a message may take once parsed. An honest one takes up to about half of that.
constexpr uint64_t kMostGrowth = 32;

bool parses_within(const grpc::ByteBuffer& bytes, const google::protobuf::Message& message, Bytes most) {
  // Whatever is in it, one that is this short cannot come near any limit.
  if (Bytes{bytes.Length()} <= 1_KiB) return true;
  grpc::Slice slice;
  return bytes.DumpToSingleSlice(&slice).ok() &&
         security::parses_within({reinterpret_cast<const char*>(slice.begin()), slice.size()}, *message.GetDescriptor(),
                                 most);
}

absl::Status check_certificate(const security::PeerCertificate* certificate,
                               std::initializer_list<security::Role> roles, const security::Trust& trust) {
  if (!certificate) return absl::UnauthenticatedError("the certificate names no role; make one with `baton certs`");
  if (const std::string why = trust.objection_to(*certificate); !why.empty()) return absl::UnauthenticatedError(why);
  if (std::ranges::count(roles, certificate->identity.role) > 0) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format("{} may not make this call; it takes a certificate with the role {}",
                                                 to_string(certificate->identity), to_string(*roles.begin())));
}

}  // namespace

Doorkeeper::Doorkeeper(const std::filesystem::path& certificates) {
  if (certificates.empty()) return;
  trust_ = std::make_shared<security::Trust>(certificates);
  connections_ = std::make_unique<Connections>(*trust_);
}

absl::StatusOr<Admitted> Doorkeeper::admit(const grpc::CallbackServerContext& context,
                                           std::initializer_list<security::Role> roles, Connections::OpenCall& open) {
  if (!trust_) {
    const security::Identity nobody{*roles.begin(), ""};
    return Admitted{.identity = nobody, .account = accounts_.of(nobody)};
  }
  const std::string_view shown = security::certificate_of(context.auth_context().get());
  const auto [connection, certificate] = connections_->identify(context.peer(), shown);
  open = Connections::open_call(connection);
  Connections::on_message(connection.get(), {});
  if (absl::Status status = check_certificate(certificate.get(), roles, *trust_); !status.ok()) {
    // Only the controller's call to itself gets this far with no certificate.
    if (!shown.empty())
      refusals_.note(certificate ? to_string(certificate->identity) : "", context.peer(),
                     std::string(status.message()));
    return status;
  }
  return Admitted{certificate->identity, certificate, connection, accounts_.of(certificate->identity)};
}

Principal Doorkeeper::principal_of(const Admitted& caller) const {
  if (!caller.certificate) return {caller_of(caller.identity)};
  return {caller_of(caller.identity), [this, certificate = caller.certificate] {
            const std::string why = trust_->objection_to(*certificate);
            return why.empty() ? absl::OkStatus() : absl::UnauthenticatedError(why);
          }};
}

absl::Status parse_bounded(const grpc::ByteBuffer& bytes, Bytes largest, google::protobuf::Message& message) {
  if (Bytes{bytes.Length()} > largest) {
    return absl::InvalidArgumentError(fmt::format("this {} takes {} bytes; it may take {} at most",
                                                  message.GetTypeName(), bytes.Length(), largest.count()));
  }
  if (!parses_within(bytes, message, largest * kMostGrowth)) {
    return absl::InvalidArgumentError(
        fmt::format("this {} is garbled or has too many elements; parsed, it may take {} at most",
                    message.GetTypeName(), to_string(largest * kMostGrowth)));
  }
  // Parsing empties the buffer that it is given. A copy shares the bytes.
  grpc::ByteBuffer copy{bytes};
  if (!grpc::SerializationTraits<google::protobuf::Message>::Deserialize(&copy, &message).ok()) {
    return absl::InternalError("the bytes that came are not a " + message.GetTypeName());
  }
  return enforce_bounds(message);
}

grpc::ByteBuffer bytes_of(const google::protobuf::Message& message) {
  grpc::Slice slice{message.SerializeAsString()};
  return {&slice, 1};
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
  if (const auto name = status.GetPayload(kPending)) context.AddTrailingMetadata(kPending, std::string(*name));
  return to_grpc(status);
}

}  // namespace baton::control
