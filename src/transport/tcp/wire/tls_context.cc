// Sets OpenSSL up, and again whenever the certificates are replaced.
#include "transport/tcp/wire/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include "base/check.h"
#include "base/log.h"
#include "base/units.h"
#include "security/certificates.h"

namespace baton::transport {
namespace {

using security::require;

// Bounds what a stranger can make us hold and parse.
constexpr Bytes kLargestCertificateChain = 16_KiB;
constexpr Duration kRetryEvery = 500ms;

void configure(SSL_CTX* context) {
  require(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1, "require TLS 1.3");
  require(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1, "choose AES-128-GCM");
  // The other end chooses among these, and the others that OpenSSL knows cost up to a hundred times as much.
  require(SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1, "choose the key exchange");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_max_cert_list(context, static_cast<long>(kLargestCertificateChain.count()));
  // Every connection shows a certificate afresh.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // An idle connection holds no buffers, and the peer has the authority's certificate already.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

}  // namespace

TlsContext::TlsContext(std::filesystem::path directory, HostName host)
    : directory_(std::move(directory)), host_(std::move(host)) {
  if (!directory_.empty()) load();
}

TlsSession TlsContext::session(Side side) {
  if (directory_.empty()) return nullptr;
  const std::scoped_lock lock{mutex_};
  follow_files();
  TlsSession session{SSL_new(context_.get())};
  BATON_CHECK(session);
  side == Side::kClient ? SSL_set_connect_state(session.get()) : SSL_set_accept_state(session.get());
  return session;
}

// Files can become usable without changing, as they do when the process has descriptors again.
void TlsContext::follow_files() {
  const bool changed = security::edition_of(directory_) != edition_;
  if (!changed && Time::clock::now() < retry_at_) return;
  try {
    load();
    retry_at_ = kNever;
  } catch (const std::runtime_error& error) {
    ERR_clear_error();
    retry_at_ = Time::clock::now() + kRetryEvery;
    if (changed) log::warning("the new certificates are unusable, so the old ones stay", {{"why", error.what()}});
  }
}

void TlsContext::load() {
  edition_ = security::edition_of(directory_);
  const security::Certificates files = security::load_certificates(directory_);
  if (files.identity != security::Identity{security::Role::kHost, host_.value}) {
    throw std::runtime_error(
        fmt::format("{} is for {}, and not for host {}; make one with `baton certs --role host {}`",
                    directory_.string(), to_string(files.identity), host_.value, host_.value));
  }
  decltype(context_) context{SSL_CTX_new(TLS_method())};
  require(context != nullptr, "make a TLS context");
  configure(context.get());
  // From the file, which holds two authorities while one replaces the other.
  require(SSL_CTX_load_verify_file(context.get(), (directory_ / security::kAuthorityFile).c_str()) == 1,
          "trust the authority");
  require(SSL_CTX_use_certificate(context.get(), security::parse_certificate(files.certificate).get()) == 1,
          "use the certificate");
  require(SSL_CTX_use_PrivateKey(context.get(), security::parse_key(files.key).get()) == 1, "use the key");
  context_ = std::move(context);
}

}  // namespace baton::transport
