// Makes TLS sessions from a host's certificate directory, which may be rewritten while the host runs.
#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "security/certificates.h"
#include "security/pem.h"

namespace baton::transport {

// Set up as a client or a server, and not yet connected to anything. Null means no TLS.
using TlsSession = std::unique_ptr<SSL, security::Freer<SSL_free>>;

// TLS 1.3 with AES-128-GCM, and a certificate from the same authority at both ends.
class TlsContext {
 public:
  enum class Side { kClient, kServer };

  // An empty directory means no TLS. Throws std::runtime_error unless it holds the certificate of this host.
  TlsContext(std::filesystem::path directory, HostName host);

  // Uses the newest usable files. Any thread may call it.
  TlsSession session(Side side);

 private:
  void follow_files();
  void load();

  const std::filesystem::path directory_;
  const HostName host_;
  std::mutex mutex_;
  // Of the files that were last tried, and when to try those again because they were unusable.
  security::Edition edition_;
  Time retry_at_ = kNever;
  std::unique_ptr<SSL_CTX, security::Freer<SSL_CTX_free>> context_;
};

}  // namespace baton::transport
