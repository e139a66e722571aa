// Nothing that a guest says is trusted. Whatever is not a question is ignored.
#include "qemu/device_port.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <array>
#include <sstream>

namespace baton::qemu {

DevicePort::DevicePort() {
  std::tie(port_, far_end_) = hypervisor::socket_pair();
}

void DevicePort::on_wake(const hypervisor::Poller& poller, Devices& devices) {
  constexpr size_t kLongestQuestion = 64;
  if (!poller.ready(port_.get())) return;
  std::array<char, kLongestQuestion> bytes{};
  const ssize_t length = ::recv(port_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  for (const char letter : std::span(bytes).first(std::max<ssize_t>(length, 0))) {
    if (letter != '\n') {
      if (question_.size() < kLongestQuestion) question_ += letter;
      continue;
    }
    uint64_t device = 0;
    uint64_t block = 0;
    if (!(std::istringstream(std::exchange(question_, {})) >> device >> block)) continue;
    const std::optional<uint64_t> hash = devices.read(device, block);
    const std::string answer = hash ? fmt::format("{} {} {}\n", device, block, *hash) : "";
    ::send(port_.get(), answer.data(), answer.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }
}

}  // namespace baton::qemu
