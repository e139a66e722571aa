// Network addresses, written HOST:PORT or [IPV6]:PORT.
#pragma once

#include <string>

namespace baton {

struct HostAndPort {
  // Without brackets.
  std::string host;
  std::string port;
};

// Checks nothing. Without a colon the port is empty.
HostAndPort split_address(const std::string& address);

bool is_ip(const std::string& host);

// Why nothing could listen at that address. Empty if it is well formed.
std::string problem_with_listening_at(const std::string& address);
// Why it could not be dialled.
std::string problem_with_dialling(const std::string& address);
// Whether it stands for every interface, and so tells another machine nothing.
bool is_wildcard(const std::string& address);

}  // namespace baton
