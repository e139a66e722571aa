// Asks the kernel for the addresses of the interfaces, and for their counters.
#include "transport/tcp/wire/network_interface.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <fstream>
#include <memory>

namespace baton::transport {
namespace {

std::optional<boost::asio::ip::address> address_of(const sockaddr* address) {
  if (!address || (address->sa_family != AF_INET && address->sa_family != AF_INET6)) return std::nullopt;
  boost::asio::ip::tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), address, address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return endpoint.address();
}

// The kernel's table knows neither an interface's alternative names nor its addresses' labels, such as eth0:1.
// Empty if there is no such interface.
std::string main_name_of(const std::string& name) {
  std::array<char, IF_NAMESIZE> main{};
  return ::if_indextoname(::if_nametoindex(name.c_str()), main.data()) ? main.data() : "";
}

}  // namespace

bool NetworkInterface::exists(const std::string& name) {
  return !main_name_of(name).empty();
}

NetworkInterface::NetworkInterface(const std::string& name) {
  if (!name.empty()) name_ = main_name_of(name);
}

void NetworkInterface::find_by(int socket) {
  boost::asio::ip::tcp::endpoint own;
  auto size = static_cast<socklen_t>(own.capacity());
  ifaddrs* first = nullptr;
  if (name_ || ::getsockname(socket, own.data(), &size) != 0 || ::getifaddrs(&first) != 0) return;
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> list{first, ::freeifaddrs};
  name_.emplace();
  for (const ifaddrs* each = first; each; each = each->ifa_next) {
    if ((each->ifa_flags & IFF_LOOPBACK) != 0 || address_of(each->ifa_addr) != own.address()) continue;
    name_ = main_name_of(each->ifa_name);
  }
}

// Unlike /sys/class/net, this file is of the process's own network namespace.
Bytes NetworkInterface::sent() const {
  constexpr int kColumnOfSentBytes = 9;
  if (!name_ || name_->empty()) return {};
  std::ifstream table("/proc/self/net/dev");
  for (std::string word; table >> word;) {
    if (word != *name_ + ":") continue;
    uint64_t count = 0;
    for (int column = 0; column < kColumnOfSentBytes; ++column) table >> count;
    return Bytes{count};
  }
  return {};
}

}  // namespace baton::transport
