// Hands certificates to gRPC, and reads a caller's identity back out of it.
#include "security/grpc.h"

#include <absl/base/internal/sysinfo.h>
#include <absl/strings/match.h>
#include <absl/synchronization/mutex.h>
#include <dlfcn.h>
#include <google/protobuf/stubs/logging.h>
#include <grpc/support/log.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/security/tls_credentials_options.h>
#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "base/log.h"
#include "security/key_files.h"
#include "security/revoked_serials.h"

namespace baton::security {
namespace {

namespace tls = grpc::experimental;

// Debian builds Abseil with a deadlock detector that takes one global lock inside each of gRPC's many mutexes.
// Every program that uses gRPC links this file.
[[maybe_unused]] const bool kDetectorIsOff = [] {
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  return true;
}();

// gRPC 1.51 takes a mutex between connect() and its look at errno. The first time that two threads wait for one
// mutex, Abseil looks for the clock's rate in a file that few kernels have. If that happens there, a sound connection
// fails with "No such file or directory". Abseil keeps the answer, so it is asked now.
[[maybe_unused]] const double kClockRate = absl::base_internal::NominalCPUFrequency();

// gRPC's own resolver asks DNS for a name's IPv6 address even if /etc/hosts has an IPv4 one, and waits 9 s if no server
// answers. The C library's follows nsswitch.conf, as every other program does. gRPC takes this only from the
// environment.
[[maybe_unused]] const bool kUsesSystemResolver = ::setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0) == 0;

// gRPC never joins its threads, so some may still be inside OpenSSL while the process exits. By default OpenSSL frees
// its locks and tables then, under their feet. Only the first call to initialise it can say otherwise.
[[maybe_unused]] const bool kOpenSslOutlivesExit = ::OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1;

std::atomic<const char*> offered_protocol = nullptr;

// gRPC has no setting for these. They halve what a handshake costs a controller, and every check is still made.
void on_new_tls_session(SSL* session) {
  // Nobody resumes a session, and for each ticket OpenSSL 3.0 parses the caller's certificate again.
  SSL_set_num_tickets(session, 0);
  // An idle connection holds no buffers, and the peer has the authority's certificate already.
  SSL_set_mode(session, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  if (const char* name = offered_protocol) {
    const std::string list = std::string{"\2h2"} + static_cast<char>(std::string_view{name}.size()) + name;
    SSL_set_alpn_protos(session, reinterpret_cast<const unsigned char*>(list.data()), list.size());
  }
}

std::shared_ptr<tls::CertificateProviderInterface> watch(const std::filesystem::path& directory) {
  constexpr unsigned kRefreshSeconds = 1;
  // gRPC would only log a bad directory, and then fail every handshake.
  load_certificates(directory);
  return std::make_shared<tls::FileWatcherCertificateProvider>(never_empty(directory / kKeyFile),
                                                               never_empty(directory / kCertificateFile),
                                                               directory / kAuthorityFile, kRefreshSeconds);
}

std::string_view only_property(const grpc::AuthContext* context, const char* name) {
  if (context == nullptr) return {};
  const std::vector<grpc::string_ref> found = context->FindPropertyValues(name);
  return found.size() == 1 ? std::string_view{found[0].data(), found[0].size()} : std::string_view{};
}

// gRPC asks it once the chain has been verified. It takes the place of the check of the server's name.
class ControllerVerifier final : public tls::ExternalCertificateVerifier {
 public:
  explicit ControllerVerifier(std::shared_ptr<const Trust> trust) : trust_(std::move(trust)) {}

  bool Verify(tls::TlsCustomVerificationCheckRequest* request, std::function<void(grpc::Status)> /*later*/,
              grpc::Status* verdict) override {
    const auto peer = trust_->track({request->peer_cert().data(), request->peer_cert().size()});
    const bool is_controller = peer && peer->identity.role == Role::kController;
    const std::string why = is_controller ? trust_->objection_to(*peer) : "its certificate is not a controller's";
    *verdict = why.empty() ? grpc::Status::OK : grpc::Status{grpc::StatusCode::UNAUTHENTICATED, why};
    return true;
  }
  void Cancel(tls::TlsCustomVerificationCheckRequest* /*request*/) override {}

 private:
  const std::shared_ptr<const Trust> trust_;
};

// This too takes the place of the check of the server's name.
class ServerVerifier final : public tls::ExternalCertificateVerifier {
 public:
  explicit ServerVerifier(const std::filesystem::path& directory) : revoked_(directory) {}

  bool Verify(tls::TlsCustomVerificationCheckRequest* request, std::function<void(grpc::Status)> /*later*/,
              grpc::Status* verdict) override {
    const grpc::string_ref chain = request->peer_cert_full_chain();
    if (std::ranges::count(request->dns_names(), request->target_name()) == 0) {
      *verdict = {grpc::StatusCode::UNAUTHENTICATED, "its certificate lacks the name that was dialled"};
    } else if (revoked_.covers({chain.data(), chain.size()})) {
      *verdict = {grpc::StatusCode::UNAUTHENTICATED, kServerIsRevoked};
    } else {
      *verdict = grpc::Status::OK;
    }
    return true;
  }
  void Cancel(tls::TlsCustomVerificationCheckRequest* /*request*/) override {}

 private:
  RevokedSerials revoked_;
};

}  // namespace

std::shared_ptr<grpc::ServerCredentials> server_credentials(const std::filesystem::path& directory) {
  if (directory.empty()) return grpc::InsecureServerCredentials();
  tls::TlsServerCredentialsOptions options{watch(directory)};
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return tls::TlsServerCredentials(options);
}

std::shared_ptr<grpc::ChannelCredentials> client_credentials(const std::filesystem::path& directory) {
  if (directory.empty()) return grpc::InsecureChannelCredentials();
  tls::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(watch(directory));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  options.set_certificate_verifier(tls::ExternalCertificateVerifier::Create<ServerVerifier>(directory));
  return tls::TlsCredentials(options);
}

std::shared_ptr<grpc::ChannelCredentials> static_client_credentials(const std::filesystem::path& directory) {
  if (directory.empty()) return grpc::InsecureChannelCredentials();
  return static_client_credentials(load_certificates(directory));
}

std::shared_ptr<grpc::ChannelCredentials> static_client_credentials(const Certificates& certificates) {
  return grpc::SslCredentials({certificates.authority, certificates.key, certificates.certificate});
}

std::shared_ptr<grpc::ChannelCredentials> credentials_for_controller(const Certificates& certificates,
                                                                     std::shared_ptr<const Trust> trust) {
  tls::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(std::make_shared<tls::StaticDataCertificateProvider>(
      certificates.authority, std::vector<tls::IdentityKeyCertPair>{{certificates.key, certificates.certificate}}));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  options.set_certificate_verifier(tls::ExternalCertificateVerifier::Create<ControllerVerifier>(std::move(trust)));
  return tls::TlsCredentials(options);
}

std::shared_ptr<grpc::Channel> connect(const std::string& address, const std::string& server_name,
                                       const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                       grpc::ChannelArguments arguments) {
  if (!server_name.empty()) arguments.SetSslTargetNameOverride(server_name);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  // A proxy in the environment is meant for the outside world, not for the cluster.
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // gRPC inflates a compressed message whole, before any limit on size applies.
  arguments.SetInt(GRPC_ARG_ENABLE_PER_MESSAGE_DECOMPRESSION, 0);
  // gRPC's code for retries aborts if a stream ends with no status, as one can when etcd shuts down.
  if (server_name == kStoreName) arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return grpc::CreateCustomChannel(address, credentials, arguments);
}

void also_offer_protocol(const char* name) {
  offered_protocol = name;
}

std::string_view certificate_of(const grpc::AuthContext* context) {
  return only_property(context, GRPC_X509_PEM_CERT_PROPERTY_NAME);
}

std::string_view chain_of(const grpc::AuthContext* context) {
  return only_property(context, GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME);
}

std::optional<Identity> identity_of(const grpc::AuthContext* context) {
  if (context == nullptr || !context->IsPeerAuthenticated()) return std::nullopt;
  const std::optional<CertificateSummary> certificate = summarize(std::string{certificate_of(context)});
  return certificate ? std::optional{certificate->identity} : std::nullopt;
}

// Both abort straight after reporting a broken assertion, so that line is waited for.
void log_for_libraries() {
  gpr_set_log_function([](gpr_log_func_args* line) {
    log::warning("gRPC reports", {{"what", line->message}, {"file", line->file}, {"line", line->line}});
    if (absl::StartsWithIgnoreCase(line->message, "assertion failed")) log::flush();
  });
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel level, const char*, int, const std::string& text) {
    log::warning("Protobuf reports", {{"what", text}});
    if (level == google::protobuf::LOGLEVEL_FATAL) log::flush();
  });
}

}  // namespace baton::security

// gRPC's calls come here first. An ex_data hook will not do: OpenSSL 3.6 calls that on a session that is half built.
extern "C" SSL* SSL_new(SSL_CTX* ctx) {
  static const auto openssls = reinterpret_cast<SSL* (*)(SSL_CTX*)>(::dlsym(RTLD_NEXT, "SSL_new"));
  SSL* const session = openssls(ctx);
  if (session != nullptr) baton::security::on_new_tls_session(session);
  return session;
}
