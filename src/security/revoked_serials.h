// The store's certificates that are revoked. They are listed in a file, since the store cannot depend on its own
// records.
#pragma once

#include <filesystem>
#include <mutex>
#include <set>
#include <string>

#include "security/pem.h"

namespace baton::security {

// In upper-case hexadecimal with no leading zeros.
using Serials = std::set<std::string>;

// These two throw std::runtime_error.
std::string serial_number(const Certificate& certificate);
// From the file "revoked" in a directory of certificates, if there is one.
Serials read_revoked(const std::filesystem::path& certificates);

// That file, as it changes. Any thread may call.
class RevokedSerials {
 public:
  // Throws std::runtime_error.
  explicit RevokedSerials(std::filesystem::path certificates);

  // The last list that could be read.
  Serials read();
  // Whether any certificate of the chain is listed. A member's etcd has one of its own, which the member has signed.
  bool covers(std::string_view chain);

 private:
  const std::filesystem::path certificates_;
  std::mutex mutex_;
  Serials serials_;
  // What was last logged.
  std::string error_;
};

}  // namespace baton::security
