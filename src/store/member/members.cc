// Parses --members.
#include "store/member/members.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <set>
#include <stdexcept>

#include "base/ids.h"

namespace baton::member {
namespace {

// 0 if it is not a port, or if the one after it is not.
uint16_t parse_port(const std::string& text) {
  uint32_t port = 0;
  return absl::SimpleAtoi(text, &port) && port < UINT16_MAX ? port : 0;
}

Address parse_address(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::ByAnyChar("=:"));
  in_addr ip{};
  if (parts.size() == 4 && is_valid_name(parts[0]) && ::inet_pton(AF_INET, parts[1].c_str(), &ip) == 1) {
    Address address{parts[0], parts[1], parse_port(parts[2]), parse_port(parts[3])};
    if (address.client_port != 0 && address.peer_port != 0) return address;
  }
  throw std::invalid_argument("cannot read the member '" + text + "': write it like s1=10.0.0.1:2379:2380");
}

}  // namespace

Members parse_members(const std::string& self, const std::vector<std::string>& all) {
  Members members;
  std::set<std::string> taken;
  for (const std::string& text : all) {
    const Address address = parse_address(text);
    for (const std::string& part : {address.name, address.for_clients(), address.for_peers(), address.for_reports()}) {
      if (taken.insert(part).second) continue;
      throw std::invalid_argument(part + " is used twice in --members; note that a member also uses PEERPORT + 1");
    }
    (address.name == self ? members.self : members.others.emplace_back()) = address;
  }
  if (members.self.name.empty()) throw std::invalid_argument("--members does not list '" + self + "': add it");
  return members;
}

}  // namespace baton::member
