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

  std::string for_clients() const { return ip + ":" + std::to_string(client_port); }
  std::string for_peers() const { return ip + ":" + std::to_string(peer_port); }
  std::string for_reports() const { return ip + ":" + std::to_string(peer_port + 1); }
};

struct Members {
  // As configured. It may be empty.
  std::string cluster_id;
  Address self;
  std::vector<Address> others;

  size_t size() const { return others.size() + 1; }
};

// Each of `all` is NAME=IP:CLIENTPORT:PEERPORT. Throws std::invalid_argument.
Members parse_members(const std::string& self, const std::vector<std::string>& all);

}  // namespace baton::member
