// Decides whether a certificate that passed a TLS handshake is still good. TLS checks once, and connections last
// for months, so whoever holds a connection asks again here.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "security/certificates.h"
#include "security/pem.h"

namespace baton::security {

using WallTime = std::chrono::system_clock::time_point;

struct CertificateSummary {
  Identity identity;
  // In upper-case hexadecimal, as `openssl x509 -serial` prints it.
  std::string serial;
  WallTime expires_at;
  // Its issuer's name, as encoded.
  std::string issuer;
};

// Nothing unless it is a certificate with a role. It verifies nothing.
std::optional<CertificateSummary> summarize(const std::string& pem);

// Of the certificate that expires first. Nothing unless the text holds one or more.
std::optional<WallTime> chain_expiry(const std::string& pem);

// The same for a file, or nothing if it cannot be read.
std::optional<WallTime> file_expiry(const std::filesystem::path& path);

// The two revocations that would cover it: "ROLE:NAME", and "ROLE:NAME:SERIAL".
std::array<std::string, 2> revocation_names(const CertificateSummary& certificate);

// What the other end of one connection presented.
struct PeerCertificate : CertificateSummary {
  std::string pem;
  // The version of the authorities under which its signature is known to be good; 0 for none.
  mutable std::atomic<uint64_t> verified_under = 0;
};

// Every method may be called from any thread.
class Trust {
 public:
  // This program's own certificate directory, as it was at one time.
  struct Own {
    Certificates files;
    CertificateSummary certificate;
    Key key;
    // Of the authority that expires first.
    WallTime authority_expires_at;
  };

  // Throws std::runtime_error if the directory is unusable.
  explicit Trust(std::filesystem::path directory);

  // Takes in replaced files, unless they are unusable, as they are while half written. Call it about once a second.
  void refresh();
  std::shared_ptr<const Own> own() const;

  void set_revoked(std::set<std::string> names);

  // For a certificate that a handshake has verified within the last kLongestUnchecked. Null if it names no role.
  std::shared_ptr<const PeerCertificate> track(std::string pem) const;
  static constexpr std::chrono::seconds kLongestUnchecked{120};

  // Why its connection must end, or empty. It verifies a signature only after an authority has been removed.
  std::string objection_to(const PeerCertificate& peer) const;

  // Who signed the statement, if their certificate is from a trusted authority, and not revoked. It may have expired.
  std::optional<CertificateSummary> signer_of(std::string_view statement, std::string_view signature,
                                              const std::string& pem) const;

 private:
  struct State;

  std::shared_ptr<const State> state() const;
  bool is_revoked(const CertificateSummary& certificate) const;
  std::shared_ptr<const State> load(const State* previous) const;

  const std::filesystem::path directory_;
  mutable std::mutex mutex_;
  std::shared_ptr<const State> state_;
  std::set<std::string> revoked_;
};

}  // namespace baton::security
