// The users and the namespaces that a host's processes may have, as in Machine.process_scope: "USER,USER NAMESPACES".
#pragma once

#include <cstdint>
#include <set>
#include <sstream>
#include <string>

namespace baton {

inline std::set<uint32_t> users_in_scope(const std::string& scope) {
  std::set<uint32_t> users;
  std::istringstream list{scope.substr(0, scope.find(' '))};
  for (uint32_t user = 0; list >> user; list.ignore()) users.insert(user);
  return users;
}

// The least scope that covers both. Empty, which means unknown, if either is or their namespaces differ.
inline std::string join_scopes(const std::string& one, const std::string& other) {
  const auto namespaces_in = [](const std::string& scope) {
    return scope.substr(std::min(scope.find(' '), scope.size()));
  };
  const std::string namespaces = namespaces_in(one);
  if (namespaces.empty() || namespaces != namespaces_in(other)) return "";
  std::set<uint32_t> users = users_in_scope(one);
  users.merge(users_in_scope(other));
  std::string list;
  for (const uint32_t user : users) list += (list.empty() ? "" : ",") + std::to_string(user);
  return list + namespaces;
}

}  // namespace baton
