// The system calls of a connection, and its borrowed buffers.
#include "transport/tcp/socket.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "transport/tcp/frame.h"

namespace baton::transport {
namespace {

constexpr size_t kSpareBlocks = 4;

[[noreturn]] void throw_errno() {
  throw ConnectionError(std::generic_category().message(errno));
}

bool would_block() {
  return errno == EAGAIN || errno == EINTR;
}

}  // namespace

std::span<const std::byte> BorrowedBuffer::data() const {
  if (!block_) return {};
  return std::span{*block_}.subspan(begin_, end_ - begin_);
}

std::span<std::byte> BorrowedBuffer::space() {
  if (!block_ && spares().empty()) {
    block_ = std::make_unique_for_overwrite<Block>();
  } else if (!block_) {
    block_ = std::move(spares().back());
    spares().pop_back();
  }
  return std::span{*block_}.subspan(end_);
}

void BorrowedBuffer::filled(size_t count) {
  end_ += count;
  give_back_if_empty();
}

void BorrowedBuffer::consume(size_t count) {
  begin_ += count;
  give_back_if_empty();
}

std::vector<std::unique_ptr<BorrowedBuffer::Block>>& BorrowedBuffer::spares() {
  thread_local std::vector<std::unique_ptr<Block>> blocks;
  return blocks;
}

void BorrowedBuffer::give_back_if_empty() {
  if (begin_ != end_ || !block_) return;
  begin_ = end_ = 0;
  if (spares().size() < kSpareBlocks) spares().push_back(std::move(block_));
  block_.reset();
}

Socket::Socket(Descriptor descriptor, const std::string& congestion_control) : descriptor_(std::move(descriptor)) {
  const int on = 1;
  ::setsockopt(descriptor_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (congestion_control.empty()) return;
  ::setsockopt(descriptor_.get(), IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(),
               static_cast<socklen_t>(congestion_control.size()));
}

Socket Socket::connect(const Endpoint& endpoint, const std::string& congestion_control) {
  Descriptor descriptor{::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!descriptor) throw_errno();
  Socket socket{std::move(descriptor), congestion_control};
  const int result = ::connect(socket.descriptor(), endpoint.data(), static_cast<socklen_t>(endpoint.size()));
  if (result != 0 && errno != EINPROGRESS) throw_errno();
  return socket;
}

std::optional<Wire> Socket::wire() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  int unsent = 0;
  if (::getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  if (::ioctl(descriptor(), SIOCOUTQNSD, &unsent) != 0) return std::nullopt;
  return Wire{from_us(info.tcpi_rtt), Bytes{static_cast<uint64_t>(unsent) + out_.data().size()}};
}

size_t Socket::read(std::span<std::byte> into) {
  const size_t count = std::min(into.size(), in_.data().size());
  if (count == 0) return 0;
  std::memcpy(into.data(), in_.data().data(), count);
  in_.consume(count);
  return count;
}

size_t Socket::write(std::span<const std::byte> from) {
  const size_t count = std::min(from.size(), out_.room());
  if (count == 0) return 0;
  std::memcpy(out_.space().data(), from.data(), count);
  out_.filled(count);
  return count;
}

bool Socket::receive() {
  if (!in_.data().empty()) return true;
  const std::span<std::byte> space = in_.space();
  const ssize_t count = ::recv(descriptor(), space.data(), space.size(), 0);
  if (count == 0) throw ConnectionError("the peer closed the connection");
  if (count < 0 && !would_block()) throw_errno();
  drained_ = std::cmp_less(count, space.size());
  in_.filled(static_cast<size_t>(std::max<ssize_t>(count, 0)));
  return count > 0;
}

bool Socket::flush() {
  if (out_.data().empty()) return true;
  const ssize_t count = ::send(descriptor(), out_.data().data(), out_.data().size(), MSG_NOSIGNAL);
  if (count < 0 && !would_block()) throw_errno();
  if (count > 0) out_.consume(static_cast<size_t>(count));
  return out_.data().empty();
}

HostAndPort split_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) return {address, ""};
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {host, address.substr(colon + 1)};
}

}  // namespace baton::transport
