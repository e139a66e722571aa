// The system calls of a connection, and its borrowed buffers.
#include "transport/tcp/wire/socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

constexpr size_t kSpareBlocks = 4;
// The acknowledgment of a lone packet must come well within the shortest retransmission timeout.
constexpr Duration kLongestDelayedAck = 8ms;
// Linux has had these two options since 6.15, and Debian 12's headers lack their names.
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpDelackMaxUs = 46;

// The connection works without any of the options that are set this way.
void set_option(int descriptor, int level, int option, auto value) {
  ::setsockopt(descriptor, level, option, &value, sizeof value);
}

tcp_info info_of(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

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

bool SocketHandle::set_congestion_control(const std::string& name) const {
  return ::setsockopt(descriptor(), IPPROTO_TCP, TCP_CONGESTION, name.data(), static_cast<socklen_t>(name.size())) == 0;
}

// Linux lets a connection keep only two packets in the host's own queue, and sizes them by its rate. Behind a long FIFO
// queue, a slow connection therefore stays slow for ever. This option raises that limit by twice its rate times the
// delay. Only the fq discipline also makes packets wait for that long, and there other traffic's queue is not met.
void SocketHandle::allow_local_queue(Duration queue) const {
  set_option(descriptor(), IPPROTO_TCP, TCP_TX_DELAY, static_cast<int>(to_us(queue / 2)));
}

// Any limit turns pacing on.
void SocketHandle::pace() const {
  set_option(descriptor(), SOL_SOCKET, SO_MAX_PACING_RATE, UINT64_MAX / 2);
}

Bytes SocketHandle::retransmitted() const {
  const tcp_info info = info_of(descriptor());
  return Bytes{uint64_t{info.tcpi_total_retrans} * info.tcpi_snd_mss};
}

// The C library's tcp_info ends before tcpi_dsack_dups, and the kernel's header cannot be included beside it.
Bytes SocketHandle::duplicated() const {
  constexpr size_t kDsackDupsAt = 216;
  std::array<uint32_t, kDsackDupsAt / sizeof(uint32_t) + 1> words{};
  socklen_t size = sizeof words;
  ::getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, words.data(), &size);
  return Bytes{uint64_t{words.back()} * words[offsetof(tcp_info, tcpi_snd_mss) / sizeof(uint32_t)]};
}

Duration SocketHandle::round_trip() const {
  return from_us(info_of(descriptor()).tcpi_rtt);
}

// Whichever option does not suit the socket's address family is refused, or has no effect.
void SocketHandle::set_dscp(int mark) const {
  constexpr int kEcnBits = 2;
  set_option(descriptor(), IPPROTO_IP, IP_TOS, mark << kEcnBits);
  set_option(descriptor(), IPPROTO_IPV6, IPV6_TCLASS, mark << kEcnBits);
}

void SocketHandle::set_longest_stall(Duration stall) const {
  set_option(descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<unsigned>(to_ms(stall)));
}

// Setting this option pushes, even if it was set already.
bool SocketHandle::push() const {
  int unsent = 0;
  if (::ioctl(descriptor(), SIOCOUTQNSD, &unsent) != 0 || unsent == 0) return false;
  set_option(descriptor(), IPPROTO_TCP, TCP_NODELAY, 1);
  return true;
}

void SocketHandle::set_shortest_timeout(Duration timeout) const {
  set_option(descriptor(), IPPROTO_TCP, kTcpRtoMinUs, static_cast<int>(to_us(timeout)));
}

Socket::Socket(Descriptor descriptor, const std::string& congestion_control) : handle_(std::move(descriptor)) {
  const int fd = handle_.descriptor();
  set_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(fd, IPPROTO_TCP, kTcpDelackMaxUs, static_cast<int>(to_us(kLongestDelayedAck)));
  handle_.set_congestion_control(congestion_control);
}

Socket Socket::connect(const Endpoint& endpoint, const std::string& congestion_control) {
  Descriptor descriptor{::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!descriptor) throw_errno();
  Socket socket{std::move(descriptor), congestion_control};
  const int result = ::connect(socket.descriptor(), endpoint.data(), static_cast<socklen_t>(endpoint.size()));
  if (result != 0 && errno != EINPROGRESS) throw_errno();
  return socket;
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

void Socket::wake_for(size_t bytes) {
  if (std::exchange(wakes_for_, bytes) == bytes) return;
  set_option(descriptor(), SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(bytes));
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

}  // namespace baton::transport
