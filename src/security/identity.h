// Who is at the other end of a connection, according to their certificate.
#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>
#include <string_view>

namespace baton::security {

// The last two come from an authority of their own, so that no other certificate opens the store.
enum class Role { kViewer, kOperator, kHost, kController, kStore, kStoreClient };

// As written in a certificate's OU and on the command line: "viewer", "store-client".
std::string_view to_string(Role role);
std::optional<Role> parse_role(std::string_view text);

// Clients know a server by these DNS names, whatever its address.
inline constexpr char kControllerName[] = "baton-controller";
inline constexpr char kStoreName[] = "baton-store";
inline constexpr char kHostName[] = "baton-host";

struct Identity {
  Role role = Role::kViewer;
  std::string name;

  bool operator==(const Identity&) const = default;
};

// "operator:alice"
std::string to_string(const Identity& identity);

// Both give nothing unless the role is known and the name is valid. Neither verifies anything: TLS does that.
std::optional<Identity> make_identity(std::string_view role, std::string_view name);
std::optional<Identity> identity_of(const X509* certificate);

}  // namespace baton::security
