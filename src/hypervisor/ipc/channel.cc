// Frames messages, and passes descriptors beside them.
#include "hypervisor/ipc/channel.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/system_error.h"
#include "base/units.h"

namespace baton::hypervisor {
namespace {

// Both ends are on one machine, so a length is in its byte order.
using Length = uint32_t;

constexpr size_t kMostBuffered = (16_MiB).count();

// A header for sendmsg or recvmsg, with room for one descriptor.
struct Envelope {
  Envelope(char* bytes, size_t size) : data{bytes, size} {}
  Envelope(const Envelope&) = delete;

  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

ssize_t send_with(int socket, std::string& bytes, size_t size, int descriptor) {
  Envelope envelope(bytes.data(), size);
  cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.header);
  rights->cmsg_len = CMSG_LEN(sizeof descriptor);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  return ::sendmsg(socket, &envelope.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

std::pair<Descriptor, Descriptor> socket_pair() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw_system_error("cannot make a socket");
  }
  return {Descriptor{ends[0]}, Descriptor{ends[1]}};
}

void Channel::queue(const google::protobuf::MessageLite& message, Descriptor attached) {
  if (outgoing_.size() > kMostBuffered) return break_off();
  const auto length = static_cast<Length>(message.ByteSizeLong());
  outgoing_.append(reinterpret_cast<const char*>(&length), sizeof length);
  message.AppendToString(&outgoing_);
  attach(std::move(attached));
}

void Channel::attach(Descriptor descriptor) {
  if (descriptor) outgoing_descriptors_.push_back(std::move(descriptor));
}

void Channel::flush() {
  while (!outgoing_.empty()) {
    // Each descriptor rides on one byte, and each has a message of several bytes behind it.
    const bool attaching = !outgoing_descriptors_.empty();
    const size_t size = outgoing_descriptors_.size() > 1 ? 1 : outgoing_.size();
    const ssize_t sent = attaching ? send_with(fd(), outgoing_, size, outgoing_descriptors_.front().get())
                                   : ::send(fd(), outgoing_.data(), size, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) return errno == EAGAIN ? void() : break_off();
    if (attaching) outgoing_descriptors_.pop_front();
    outgoing_.erase(0, sent);
  }
}

bool Channel::receive() {
  std::array<char, (16_KiB).count()> buffer;
  Envelope envelope(buffer.data(), buffer.size());
  const ssize_t received = ::recvmsg(fd(), &envelope.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (received <= 0) {
    if (received == 0 || errno != EAGAIN) open_ = false;
    return false;
  }
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header); rights && rights->cmsg_type == SCM_RIGHTS) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(rights), sizeof descriptor);
    incoming_descriptors_.emplace_back(descriptor);
  }
  incoming_.erase(0, std::exchange(taken_, 0));
  incoming_.append(buffer.data(), received);
  return true;
}

bool Channel::take(google::protobuf::MessageLite& message) {
  const std::string_view rest = std::string_view(incoming_).substr(taken_);
  Length length = 0;
  if (rest.size() < sizeof length) return false;
  std::memcpy(&length, rest.data(), sizeof length);
  if (length <= kMostBuffered && rest.size() - sizeof length < length) return false;
  if (length > kMostBuffered || !message.ParseFromArray(rest.data() + sizeof length, static_cast<int>(length))) {
    break_off();
    open_ = false;
    return false;
  }
  taken_ += sizeof length + length;
  return true;
}

Descriptor Channel::take_descriptor() {
  if (incoming_descriptors_.empty()) return {};
  Descriptor descriptor = std::move(incoming_descriptors_.front());
  incoming_descriptors_.pop_front();
  return descriptor;
}

// Both ends then read what was already sent, and after it the end of the stream.
void Channel::break_off() {
  ::shutdown(fd(), SHUT_RDWR);
  outgoing_.clear();
  outgoing_descriptors_.clear();
}

}  // namespace baton::hypervisor
