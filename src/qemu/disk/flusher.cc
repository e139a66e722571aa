// As little of the NBD protocol as a flush needs: one connection for each, and every message has a fixed size.
#include "qemu/disk/flusher.h"

#include <sys/socket.h>

#include <array>
#include <system_error>

namespace baton::qemu {
namespace {

using namespace std::string_view_literals;

// The flags FIXED_NEWSTYLE and NO_ZEROES, and the option EXPORT_NAME up to the last byte of its length.
constexpr std::string_view kChooseExport = "\0\0\0\3IHAVEOPT\0\0\0\1\0\0\0"sv;
// A request's magic number, no flags, and the command.
constexpr std::array<char, 28> kFlush{'\x25', '\x60', '\x95', '\x13', 0, 0, 0, 3};
constexpr std::array<char, 28> kDisconnect{'\x25', '\x60', '\x95', '\x13', 0, 0, 0, 2};
// The server's greeting and the export's size and flags come before the reply.
constexpr size_t kReplyAt = 18 + 10;
constexpr size_t kReplySize = 16;
// A simple reply's magic number, and no error.
constexpr std::string_view kSuccess = "\x67\x44\x66\x98\0\0\0\0"sv;

bool send_now(const Descriptor& socket, std::string_view bytes) {
  return ::send(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(bytes);
}

}  // namespace

void Flusher::reset() {
  times_ = {};
  is_timed_ = false;
}

void Flusher::watch(hypervisor::Poller& poller) const {
  if (connection_) return poller.watch(connection_.get());
  if (is_wanted_) poller.wake_by(std::max(times_.next_due(), Time::clock::now()));
}

void Flusher::on_wake(const hypervisor::Poller& poller) {
  const Time now = Time::clock::now();
  if (!connection_) {
    if (!is_wanted_ || now < times_.next_due()) return;
    times_.on_began(now);
    is_timed_ = true;
    calls_before_ = relay_.calls();
    disk_ = 0;
    return request();
  }
  if (!poller.ready(connection_.get())) return;
  std::array<char, kReplyAt + kReplySize> bytes{};
  const ssize_t length = ::recv(connection_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (length < 0 && errno == EAGAIN) return;
  received_.append(bytes.data(), std::max<ssize_t>(length, 0));
  if (length > 0 && received_.size() < bytes.size()) return;

  send_now(std::exchange(connection_, {}), {kDisconnect.data(), kDisconnect.size()});
  if (!is_timed_) return;
  if (length <= 0 || !received_.substr(kReplyAt).starts_with(kSuccess)) {
    times_.on_failed(now);
  } else if (++disk_ < exports_.size()) {
    request();
  } else {
    times_.on_ended(now, /*had_writes=*/relay_.calls() != calls_before_);
  }
}

void Flusher::request() {
  const std::string& name = exports_.at(disk_);
  const std::string choice = std::string(kChooseExport) + static_cast<char>(name.size()) + name;
  received_.clear();
  try {
    connection_ = folder_.connect(kExportSocket);
  } catch (const std::system_error&) {
    // The host is out of descriptors, which counts as a flush that failed.
  }
  if (connection_ && send_now(connection_, choice + std::string(kFlush.data(), kFlush.size()))) return;
  connection_ = {};
  times_.on_failed(Time::clock::now());
}

}  // namespace baton::qemu
