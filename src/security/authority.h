// Issues certificates. Failures throw std::runtime_error.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "security/certificates.h"
#include "security/pem.h"

namespace baton::security {

inline constexpr std::chrono::days kDefaultLifetime{365};

class Authority {
 public:
  // The one that issues `role`. It is kept in `directory`, and made if it is missing.
  static Authority open(const std::filesystem::path& directory, Role role);

  // It ends with this authority, if that is sooner. May be called from several threads at once.
  Certificates issue(const Identity& identity, std::chrono::days lifetime = kDefaultLifetime) const;

 private:
  Authority(std::string certificate, const std::string& key);

  std::string pem_;
  Certificate certificate_;
  Key key_;
};

// DIRECTORY/ROLE-NAME
std::filesystem::path directory_of(const std::filesystem::path& directory, const Identity& identity);

// Writes DIRECTORY/ROLE-NAME for each name, replacing what was there.
void issue_certificates(const std::filesystem::path& directory, Role role, const std::vector<std::string>& names,
                        std::chrono::days lifetime = kDefaultLifetime);

// etcd knows its peers only by address, and Baton's certificates hold none. So a store member's certificate may sign
// one more, for its own `ip` and some DNS `names`. Returns that certificate, the member's, and the new key, as PEM.
std::string issue_for_etcd(const Certificates& member, const std::string& ip, const std::vector<std::string>& names);

// The common name in such a certificate. No client of the store has it, since it is not a valid name.
inline constexpr char kEtcdCommonName[] = "baton store member";

}  // namespace baton::security
