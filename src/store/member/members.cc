// Parses --members.
#include "store/member/members.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <optional>
#include <set>
#include <stdexcept>

#include "base/address.h"
#include "base/ids.h"

namespace baton::member {
namespace {

// 0 if it is not a port, or if the one after it is not.
uint16_t parse_port(const std::string& text) {
  uint32_t port = 0;
  return absl::SimpleAtoi(text, &port) && port < UINT16_MAX ? port : 0;
}

std::optional<Address> parse_address(const std::string& text) {
  const std::pair<std::string, std::string> named = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const auto [for_clients, peer_port] = split_address(named.second);
  const auto [ip, client_port] = split_address(for_clients);
  Address address{named.first, ip, parse_port(client_port), parse_port(peer_port)};
  const bool has_ports = address.client_port != 0 && address.peer_port != 0;
  if (is_valid_name(address.name) && is_ip(ip) && has_ports && problem_with_dialling(for_clients).empty())
    return address;
  return std::nullopt;
}

}  // namespace

std::string problem_with_member(const std::string& text) {
  if (parse_address(text)) return "";
  return "cannot read the member '" + text + "': write it like s1=10.0.0.1:2379:2380 or s1=[fd00::1]:2379:2380";
}

Members parse_members(const std::string& self, const std::vector<std::string>& all) {
  Members members;
  std::set<std::string> taken;
  for (const std::string& text : all) {
    if (const std::string problem = problem_with_member(text); !problem.empty()) throw std::invalid_argument(problem);
    const Address address = parse_address(text).value();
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
