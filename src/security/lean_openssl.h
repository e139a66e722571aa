// Takes the waste out of OpenSSL 3.0's handshakes, which gRPC offers no way to configure.
// journal/reconnection-storms.md has the measurements.
#pragma once

namespace baton::security {

// For the whole process. Call it once, before any other use of OpenSSL. Every check of a certificate is still made.
void make_openssl_lean();

}  // namespace baton::security
