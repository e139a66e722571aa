// A role is a certificate's organizational unit, and a name is its common name.
#include "security/identity.h"

#include <openssl/x509.h>

#include <array>

#include "base/ids.h"

namespace baton::security {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames = {"viewer",     "operator", "host",
                                                        "controller", "store",    "store-client"};

// Empty unless the subject has that field exactly once.
std::string_view only_field(const X509_NAME* subject, int nid) {
  const int index = X509_NAME_get_index_by_NID(subject, nid, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, nid, index) >= 0) return {};
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)), static_cast<size_t>(ASN1_STRING_length(text))};
}

}  // namespace

std::string_view to_string(Role role) {
  return kRoleNames.at(static_cast<size_t>(role));
}

std::optional<Role> parse_role(std::string_view text) {
  for (size_t i = 0; i < kRoleNames.size(); ++i) {
    if (kRoleNames[i] == text) return static_cast<Role>(i);
  }
  return std::nullopt;
}

std::string to_string(const Identity& identity) {
  return std::string{to_string(identity.role)} + ":" + identity.name;
}

std::optional<Identity> make_identity(std::string_view role, std::string_view name) {
  const std::optional<Role> known = parse_role(role);
  if (!known || !is_valid_name(name)) return std::nullopt;
  return Identity{*known, std::string{name}};
}

std::optional<Identity> identity_of(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  const X509_NAME* subject = X509_get_subject_name(certificate);
  return make_identity(only_field(subject, NID_organizationalUnitName), only_field(subject, NID_commonName));
}

}  // namespace baton::security
