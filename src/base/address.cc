// Looks only at the text: no name is resolved.
#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <optional>

namespace baton {
namespace {

bool is_ip_of(int family, const std::string& host) {
  in6_addr unused{};
  // An IPv6 address may name its interface after a '%'.
  return ::inet_pton(family, host.substr(0, family == AF_INET6 ? host.find('%') : host.size()).c_str(), &unused) == 1;
}

bool is_host_name(const std::string& host) {
  const auto is_allowed = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_' || c == '.'; };
  return std::ranges::all_of(host, is_allowed) && host.find_first_not_of("0123456789.") != std::string::npos;
}

std::optional<uint16_t> to_port(const std::string& text) {
  uint16_t port = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), port);
  if (error != std::errc{} || rest != text.data() + text.size()) return std::nullopt;
  return port;
}

std::string not_an_address(const std::string& address, std::string_view advice) {
  return fmt::format("'{}' is not HOST:PORT; {}", address, advice);
}

}  // namespace

HostAndPort split_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) return {address, ""};
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {host, address.substr(colon + 1)};
}

bool is_ip(const std::string& host) {
  return is_ip_of(AF_INET, host) || is_ip_of(AF_INET6, host);
}

std::string problem_with_listening_at(const std::string& address) {
  const auto [host, port] = split_address(address);
  const bool has_brackets = address.starts_with('[');
  if (address.find("://") != std::string::npos) return not_an_address(address, "leave out the scheme");
  if (has_brackets ? !is_ip_of(AF_INET6, host) : host.find(':') != std::string::npos) {
    return not_an_address(address, "write an IPv6 address like [fd00::5]:7400");
  }
  if (!to_port(port)) return not_an_address(address, "it needs a port of at most 65535");
  if (!host.empty() && !is_ip(host) && !is_host_name(host)) {
    return not_an_address(address, "its host is neither a name nor an IP address");
  }
  return "";
}

std::string problem_with_dialling(const std::string& address) {
  if (std::string problem = problem_with_listening_at(address); !problem.empty()) return problem;
  const auto [host, port] = split_address(address);
  return host.empty() || to_port(port) == 0 ? not_an_address(address, "it needs a host, and a port other than 0") : "";
}

bool is_wildcard(const std::string& address) {
  const std::string host = split_address(address).host;
  return host.empty() || host == "0.0.0.0" || host == "::";
}

}  // namespace baton
