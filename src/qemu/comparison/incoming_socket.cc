// QEMU reads ahead into a buffer, so a drained socket does not show that it has acted on what it has read. But it reads
// again only when it has. So two bytes are held back, and the first is sent once the socket has drained.
#include "qemu/comparison/incoming_socket.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

constexpr size_t kHeld = 2;
// Nothing wakes a sender as its socket drains.
constexpr Duration kLookWhileEnding = 500us;

}  // namespace

void IncomingSocket::watch(hypervisor::Poller& poller, bool has_more) const {
  if (!socket_) return;
  poller.watch(socket_.get(), has_more ? POLLIN | POLLOUT : POLLIN);
  if (ending_ && !held_.empty()) poller.wake_by(Time::clock::now() + kLookWhileEnding);
}

void IncomingSocket::on_wake() {
  std::array<std::byte, 256> return_path{};
  if (socket_ && ::recv(socket_.get(), return_path.data(), return_path.size(), MSG_DONTWAIT) == 0) socket_ = {};
}

size_t IncomingSocket::write(std::span<const std::byte> bytes) {
  if (!holds_end_) return send(bytes);
  if (bytes.size() > kHeld) {
    send_held(/*but=*/0);
    return held_.empty() ? send(bytes.first(bytes.size() - kHeld)) : 0;
  }
  send_held(/*but=*/kHeld - bytes.size());
  if (held_.size() + bytes.size() > kHeld) return 0;
  held_.insert(held_.end(), bytes.begin(), bytes.end());
  return bytes.size();
}

bool IncomingSocket::reach_last_byte() {
  ending_ = true;
  // A QEMU that has stopped reading has gone as far as it will.
  if (held_.empty() || !socket_) return true;
  if (!is_drained()) return false;
  if (held_.size() == 1) return true;
  send_held(/*but=*/1);
  return false;
}

size_t IncomingSocket::send(std::span<const std::byte> bytes) const {
  return std::max<ssize_t>(::send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL), 0);
}

void IncomingSocket::send_held(size_t but) {
  if (held_.size() <= but) return;
  const size_t sent = send(std::span(held_).first(held_.size() - but));
  held_.erase(held_.begin(), held_.begin() + static_cast<std::ptrdiff_t>(sent));
}

bool IncomingSocket::is_drained() const {
  int unread = 0;
  if (::ioctl(socket_.get(), SIOCOUTQ, &unread) != 0) throw_system_error("cannot tell how much QEMU has read");
  return unread == 0;
}

}  // namespace baton::qemu
