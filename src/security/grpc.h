// Mutual TLS for gRPC. An empty certificate directory means no TLS; a bad one throws std::runtime_error.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/security/auth_context.h>
#include <grpcpp/security/credentials.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/support/channel_arguments.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "security/certificates.h"
#include "security/trust.h"

namespace baton::security {

// Each of these two has a thread that watches the directory, so new connections use replaced files within a second.
// Make one and share it between channels.
std::shared_ptr<grpc::ServerCredentials> server_credentials(const std::filesystem::path& directory);
// The handshake fails, and so nothing is sent, if the directory's file "revoked" lists the server's certificate.
std::shared_ptr<grpc::ChannelCredentials> client_credentials(const std::filesystem::path& directory);
// The error of a call then includes this.
inline constexpr char kServerIsRevoked[] = "its certificate is revoked";

// These have no thread, and never change.
std::shared_ptr<grpc::ChannelCredentials> static_client_credentials(const std::filesystem::path& directory);
std::shared_ptr<grpc::ChannelCredentials> static_client_credentials(const Certificates& certificates);
// Only for calling a controller. The handshake fails, and so nothing is sent, if `trust` objects to its certificate.
std::shared_ptr<grpc::ChannelCredentials> credentials_for_controller(const Certificates& certificates,
                                                                     std::shared_ptr<const Trust> trust);

// A channel with a connection of its own, to a server that must hold `server_name`, such as kControllerName.
// If that is empty, it must hold the name or IP address that is dialled.
std::shared_ptr<grpc::Channel> connect(const std::string& address, const std::string& server_name,
                                       const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                       grpc::ChannelArguments arguments = {});

// From now on, every TLS connection that this process dials also offers this protocol name, which no server picks.
// A server can read it before it spends anything on the handshake.
void also_offer_protocol(const char* name);

// The other end's certificate, as PEM, for as long as `context` lives. Empty without TLS.
std::string_view certificate_of(const grpc::AuthContext* context);
// For a client: the server's certificate and those that it sent with it.
std::string_view chain_of(const grpc::AuthContext* context);

// Nothing if the connection has no TLS, or the certificate names no role.
std::optional<Identity> identity_of(const grpc::AuthContext* context);

// gRPC and Protobuf complain of what a stranger sends, and would wait for standard error on the thread that heard it.
// This sends their complaints to base/log.h.
void log_for_libraries();

}  // namespace baton::security
