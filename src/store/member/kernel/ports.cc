// A firewall rejects a connection by ICMP, which the socket's error queue shows, or by a reset. One that this machine's
// firewall makes arrives on the loopback device, though it bears the other machine's address.
#include "store/member/kernel/ports.h"

#include <linux/filter.h>
#include <net/if_arp.h>
#include <poll.h>
#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/descriptor.h"
#include "base/system_error.h"

namespace baton::member {
namespace {

using boost::asio::ip::tcp;

constexpr int kPatienceMs = 1000;

Descriptor socket_for(const tcp::endpoint& endpoint) {
  return Descriptor{::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

bool is_own_address(const boost::asio::ip::address& ip) {
  const tcp::endpoint any_port{ip, 0};
  return ::bind(socket_for(any_port).get(), any_port.data(), any_port.size()) == 0;
}

// Where the kernel has no socket filters, it does nothing.
void ignore_loopback(int socket) {
  sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_HATYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPHRD_LOOPBACK, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
  };
  const sock_fprog filter{.len = std::size(steps), .filter = steps};
  ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

void queue_icmp_errors(int socket, const boost::asio::ip::address& ip) {
  const int on = 1;
  ::setsockopt(socket, ip.is_v4() ? SOL_IP : SOL_IPV6, ip.is_v4() ? int{IP_RECVERR} : IPV6_RECVERR, &on, sizeof on);
}

int error_of_connecting(int socket, const tcp::endpoint& endpoint) {
  int error = ::connect(socket, endpoint.data(), endpoint.size()) == 0 ? 0 : errno;
  pollfd ended{.fd = socket, .events = POLLOUT};
  socklen_t size = sizeof error;
  if (error == EINPROGRESS && ::poll(&ended, 1, kPatienceMs) == 1)
    ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

}  // namespace

bool is_closed_port(const std::string& ip, uint16_t port) {
  const tcp::endpoint endpoint{boost::asio::ip::make_address(ip), port};
  const Descriptor socket = socket_for(endpoint);
  if (!socket) return false;
  queue_icmp_errors(socket.get(), endpoint.address());
  if (!is_own_address(endpoint.address())) ignore_loopback(socket.get());
  msghdr icmp{};
  return error_of_connecting(socket.get(), endpoint) == ECONNREFUSED &&
         ::recvmsg(socket.get(), &icmp, MSG_ERRQUEUE) < 0;
}

uint16_t spare_port(const std::string& ip) {
  tcp::endpoint endpoint{boost::asio::ip::make_address(ip), 0};
  const Descriptor socket = socket_for(endpoint);
  socklen_t size = endpoint.size();
  if (::bind(socket.get(), endpoint.data(), size) != 0 || ::getsockname(socket.get(), endpoint.data(), &size) != 0) {
    throw_system_error("cannot find a spare port at " + ip);
  }
  return endpoint.port();
}

}  // namespace baton::member
