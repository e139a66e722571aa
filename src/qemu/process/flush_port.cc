// As little of the NBD protocol as a flush needs. Every answer has a fixed size, and none matters.
#include "qemu/process/flush_port.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace baton::qemu {
namespace {

using namespace std::string_view_literals;

// The flags FIXED_NEWSTYLE and NO_ZEROES, and the option EXPORT_NAME up to the last byte of its length.
constexpr std::string_view kChooseExport = "\0\0\0\3IHAVEOPT\0\0\0\1\0\0\0"sv;
constexpr size_t kGreetingSize = 18;
constexpr size_t kExportInfoSize = 10;
// The magic number of a request, no flags, and NBD_CMD_FLUSH.
constexpr std::array<char, 28> kFlush{'\x25', '\x60', '\x95', '\x13', 0, 0, 0, 3};
constexpr size_t kReplySize = 16;

}  // namespace

FlushPort::FlushPort(Descriptor connection, std::string export_name)
    : connection_(std::move(connection)), export_name_(std::move(export_name)) {
  ::fcntl(connection_.get(), F_SETFL, 0);
}

bool FlushPort::flush() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_negotiated_, true)) {
    exchange(std::string(kChooseExport) + static_cast<char>(export_name_.size()) + export_name_,
             kGreetingSize + kExportInfoSize);
  }
  exchange({kFlush.data(), kFlush.size()}, kReplySize);
  return static_cast<bool>(connection_);
}

void FlushPort::exchange(std::string_view request, size_t answer_size) {
  if (::send(connection_.get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request)) connection_ = {};
  for (std::string answer(answer_size, 0); connection_ && answer_size > 0;) {
    const ssize_t length = ::recv(connection_.get(), answer.data(), answer_size, 0);
    if (length > 0) answer_size -= length;
    if (length == 0 || (length < 0 && errno != EINTR)) connection_ = {};
  }
}

}  // namespace baton::qemu
