// A revocation is compared as text, so one that is spelt in any other way would revoke nothing.
#pragma once

#include <absl/strings/str_split.h>

#include <string>
#include <vector>

#include "base/ids.h"

namespace baton::control {

// Empty if it is ROLE:NAME or ROLE:NAME:SERIAL, as security::revocation_names() gives them.
inline std::string problem_with_revocation(const std::string& name) {
  // X.509 allows a serial number 20 bytes. With zeros in front it would match none.
  constexpr size_t kLongestSerial = 40;
  const auto is_serial = [](std::string_view text) {
    return !text.empty() && text.size() % 2 == 0 && text.size() <= kLongestSerial && !text.starts_with("00") &&
           text.find_first_not_of("0123456789ABCDEF") == std::string_view::npos;
  };
  const std::vector<std::string> parts = absl::StrSplit(name, ':');
  if (parts.size() < 2 || parts.size() > 3 || !is_valid_name(parts[1]) || (parts.size() == 3 && !is_serial(parts[2])))
    return "name the certificate as ROLE:NAME, or as ROLE:NAME:SERIAL with what `openssl x509 -serial` prints";
  const std::string& role = parts[0];
  if (role == "viewer" || role == "operator" || role == "host" || role == "controller") return "";
  return "the role must be viewer, operator, host or controller; for a certificate of the store, see \"A stolen "
         "certificate\" in the runbook";
}

}  // namespace baton::control
