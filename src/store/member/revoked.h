// The certificates that a member refuses. They are listed in a file, since the store cannot depend on its own records.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "security/certificates.h"

namespace baton::member {

// Serial numbers, in upper-case hexadecimal with no leading zeros.
using Revoked = std::set<std::string>;

// From the file "revoked" among the member's certificates, if there is one. Throws std::runtime_error.
Revoked read_revoked(const std::filesystem::path& certificates);

// Also true of a certificate that a member's key has signed, since a revoked member could give itself any number of
// those.
bool is_revoked_member(const Revoked& revoked, std::string_view certificate);

// As a certificate revocation list in PEM, for etcd. Throws std::runtime_error.
std::string to_revocation_list(const Revoked& revoked, const security::Certificates& signer);

}  // namespace baton::member
