// Tries each feature on a socket or a thread that is made for the purpose.
#include "host/kernel/features.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/socket.h>

#include <future>
#include <set>

#include "base/descriptor.h"

namespace baton::host {
namespace {

bool takes_tcp_option(int option, const void* value, size_t size) {
  const Descriptor socket{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  return ::setsockopt(socket.get(), IPPROTO_TCP, option, value, static_cast<socklen_t>(size)) == 0;
}

KernelFeature congestion_control(const std::string& algorithm) {
  return {algorithm, takes_tcp_option(TCP_CONGESTION, algorithm.data(), algorithm.size()),
          fmt::format("TCP's default is used instead, and drains may take longer. Run 'modprobe tcp_{0}', add {0} to "
                      "net.ipv4.tcp_allowed_congestion_control, and restart the agent",
                      algorithm)};
}

KernelFeature short_tcp_timers() {
  constexpr int kTcpRtoMinUs = 45;
  constexpr int kTimeoutUs = 100'000;
  return {"short-tcp-timers", takes_tcp_option(kTcpRtoMinUs, &kTimeoutUs, sizeof kTimeoutUs),
          "a lost packet can stall a connection for 200 ms. Linux 6.15 and later can shorten that"};
}

KernelFeature real_time_priority() {
  const auto take = [] {
    const sched_param highest{.sched_priority = 2};
    return ::sched_setscheduler(0, SCHED_RR, &highest) == 0;
  };
  return {"real-time-priority", std::async(std::launch::async, take).get(),
          "pauses take longer while the host is busy. Start the agent with an RLIMIT_RTPRIO of 2, as its unit does"};
}

}  // namespace

std::vector<KernelFeature> try_kernel_features(const std::vector<std::string>& algorithms) {
  std::vector<KernelFeature> features;
  for (const std::string& algorithm : std::set(algorithms.begin(), algorithms.end())) {
    if (!algorithm.empty()) features.push_back(congestion_control(algorithm));
  }
  features.push_back(short_tcp_timers());
  features.push_back(real_time_priority());
  return features;
}

}  // namespace baton::host
