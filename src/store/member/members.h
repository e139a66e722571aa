// The store's members, and where each listens.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace baton::member {

struct Address {
  std::string name;
  std::string ip;
  uint16_t client_port = 0;
  uint16_t peer_port = 0;

  uint16_t report_port() const { return peer_port + 1; }
  std::string at(int port) const {
    return (ip.find(':') == std::string::npos ? ip : "[" + ip + "]") + ":" + std::to_string(port);
  }
  std::string for_clients() const { return at(client_port); }
  std::string for_peers() const { return at(peer_port); }
  std::string for_reports() const { return at(report_port()); }
};

struct Members {
  // As configured. It may be empty.
  std::string cluster_id;
  Address self;
  std::vector<Address> others;

  size_t size() const { return others.size() + 1; }
};

// Empty if it is NAME=IP:CLIENTPORT:PEERPORT, with an IPv6 address in brackets.
std::string problem_with_member(const std::string& text);
// Each of `all` is written so. Throws std::invalid_argument.
Members parse_members(const std::string& self, const std::vector<std::string>& all);

}  // namespace baton::member
