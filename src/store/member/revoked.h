// The certificates that a member refuses.
#pragma once

#include <string>

#include "security/certificates.h"
#include "security/revoked_serials.h"

namespace baton::member {

using Revoked = security::Serials;

// Also true of a certificate that a member's key has signed, since a revoked member could give itself any number of
// those.
bool is_revoked_member(const Revoked& revoked, std::string_view certificate);

// As a certificate revocation list in PEM, for etcd. Throws std::runtime_error.
std::string to_revocation_list(const Revoked& revoked, const security::Certificates& signer);

}  // namespace baton::member
