// A pass lets a browser read the web page on behalf of a certificate's holder, for a limited time.
//
// It is a CMS signed message, holding the certificate and the time at which the pass expires. So any controller can
// check one, none has to remember it, and it cannot be used to call the API.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "security/trust.h"

namespace baton::security {

inline constexpr std::chrono::days kLongestPass{7};

struct Pass {
  Identity holder;
  WallTime expires_at;
  // The holder's, as PEM.
  std::string certificate;
};

// The text is safe in a URL. Throws std::runtime_error.
std::string make_pass(const Certificates& holder, WallTime expires_at);

// Nothing unless its holder's certificate is current and from `authority` (PEM), and the pass has not expired.
std::optional<Pass> check_pass(const std::string& text, const std::string& authority);

}  // namespace baton::security
