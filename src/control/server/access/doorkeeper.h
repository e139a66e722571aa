// Decides from a caller's certificate what it may do.
#pragma once

#include <grpcpp/server_context.h>
#include <grpcpp/support/byte_buffer.h>

#include <initializer_list>

#include "control/requests/api.h"
#include "control/server/access/accounts.h"
#include "control/server/access/connections.h"
#include "control/server/access/refusal_log.h"

namespace baton::control {

// A caller that may make its call.
struct Admitted {
  // With an empty name, and no certificate or connection, if there is no TLS.
  security::Identity identity;
  std::shared_ptr<const security::PeerCertificate> certificate;
  std::shared_ptr<Connections::Connection> connection;
  std::shared_ptr<Account> account;
};

class Doorkeeper {
 public:
  // With no `certificates` there is no TLS, and everyone may do everything.
  explicit Doorkeeper(const std::filesystem::path& certificates);

  // Every call begins here, before any of its messages is read. The caller must have one of the roles, the first of
  // which is named in a refusal. Keep `open` until gRPC is done with the call, whatever the answer.
  absl::StatusOr<Admitted> admit(const grpc::CallbackServerContext& context,
                                 std::initializer_list<security::Role> roles, Connections::OpenCall& open);

  Principal principal_of(const Admitted& caller) const;

  // These are null without TLS.
  security::Trust* trust() { return trust_.get(); }
  std::shared_ptr<const security::Trust> shared_trust() const { return trust_; }
  Connections* connections() { return connections_.get(); }

 private:
  std::shared_ptr<security::Trust> trust_;
  std::unique_ptr<Connections> connections_;
  Accounts accounts_;
  RefusalLog refusals_;
};

// Parses a message from outside, and enforces its bounds. Its size is checked first, and what parsing makes of that.
absl::Status parse_bounded(const grpc::ByteBuffer& bytes, Bytes largest, google::protobuf::Message& message);

grpc::ByteBuffer bytes_of(const google::protobuf::Message& message);

Caller caller_of(const security::Identity& identity);
grpc::Status to_grpc(const absl::Status& status);
// A retry hint becomes the trailer that gRPC's clients know.
grpc::Status to_grpc(const absl::Status& status, grpc::CallbackServerContext& context);

}  // namespace baton::control
