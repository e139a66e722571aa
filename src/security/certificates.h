// A certificate directory: ca.crt, tls.crt and tls.key, all PEM.
#pragma once

#include <filesystem>
#include <string>

#include "security/identity.h"

namespace baton::security {

inline constexpr char kAuthorityFile[] = "ca.crt";
inline constexpr char kCertificateFile[] = "tls.crt";
inline constexpr char kKeyFile[] = "tls.key";

struct Certificates {
  std::string authority;
  std::string certificate;
  std::string key;
  Identity identity;

  bool operator==(const Certificates&) const = default;
};

// Throws std::runtime_error, saying what is missing or wrong and how to mend it.
Certificates load_certificates(const std::filesystem::path& directory);

// Each file is replaced atomically. The key is readable only by its owner.
void save_certificates(const std::filesystem::path& directory, const Certificates& certificates);

// Changes whenever one of the files does, or its owner or mode. Cheap enough to ask before each handshake.
using Edition = std::string;
Edition edition_of(const std::filesystem::path& directory);

// If this machine's clock is outside the validity of the directory's certificate, says so and what to do. Otherwise,
// or with no directory, it is empty. A handshake that fails for this reason does not say so.
std::string validity_problem(const std::filesystem::path& directory);

}  // namespace baton::security
