// baton-stock-kernel.so: preloaded into a process, it gives that process the TCP of Debian 12 as installed.
//
// That kernel (6.1) cannot shorten a socket's timers, its default congestion control is Cubic, and BBR is not loaded.
// A program that is linked statically, or written in Go, is not affected. Nor is what /proc says.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string_view>

#include "base/system_call.h"

namespace {

// Linux has had these since 6.15.
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpDelackMaxUs = 46;
constexpr std::string_view kDefaultCongestionControl = "cubic";

// The error that the stock kernel gives for a TCP option, or 0.
int refusal(int option, const void* value, socklen_t size) {
  if (option == kTcpRtoMinUs || option == kTcpDelackMaxUs) return ENOPROTOOPT;
  if (option == TCP_CONGESTION && std::string_view{static_cast<const char*>(value), size}.starts_with("bbr")) {
    return ENOENT;
  }
  return 0;
}

}  // namespace

extern "C" int setsockopt(int descriptor, int level, int option, const void* value, socklen_t size) noexcept {
  if (const int error = level == IPPROTO_TCP ? refusal(option, value, size) : 0) {
    errno = error;
    return -1;
  }
  static std::atomic<int (*)(int, int, int, const void*, socklen_t)> cache;
  return baton::hidden_definition(cache, "setsockopt")(descriptor, level, option, value, size);
}

// This machine's default may be BBR, which a socket would keep after a refusal. An accepted socket has its listener's.
extern "C" int socket(int family, int type, int protocol) noexcept {
  static std::atomic<int (*)(int, int, int)> cache;
  const int descriptor = baton::hidden_definition(cache, "socket")(family, type, protocol);
  const bool is_tcp =
      (family == AF_INET || family == AF_INET6) && (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM;
  if (descriptor >= 0 && is_tcp &&
      ::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kDefaultCongestionControl.data(),
                   kDefaultCongestionControl.size()) != 0) {
    std::perror("baton-stock-kernel.so cannot choose Cubic, which on this machine may need root");
    ::_exit(1);
  }
  return descriptor;
}
