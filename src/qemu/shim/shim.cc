// The library that is preloaded into each guest's QEMU. With it, QEMU's multifd migration only names the dirty pages of
// the guest's memory, and never reads them. It runs inside the confinement, and baton-qemu trusts nothing that it says.
//
// For each such migration baton-qemu offers two sockets. QEMU may make none, so socket() answers with the first of
// them, for the main channel and for every other. All that QEMU writes to any channel goes there in frames, in one
// order. From the second the migration's thread takes a permit after each pass, which is how it is parked.
//
// It also makes a used-up quota pause the guest, as a full disk does, and counts the writes that are in flight.
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <span>

#include "qemu/shim/flash.h"
#include "qemu/shim/frames.h"
#include "qemu/shim/interposing.h"
#include "qemu/shim/shared_page.h"

namespace baton::qemu {
namespace {

struct FileId {
  dev_t device = 0;
  ino_t inode = 0;

  bool operator==(const FileId&) const = default;
};

FileId id_of(int fd) {
  struct stat status {};
  return ::fstat(fd, &status) == 0 ? FileId{status.st_dev, status.st_ino} : FileId{};
}

// Collects frames, so that baton-qemu wakes once for many packets. It is always safe to name a page later.
class Outbox {
 public:
  void reset() {
    size_ = 0;
    broken_ = false;
  }

  void add(int socket, FrameKind kind, std::span<const iovec> parts) {
    const FrameHeader header{kind, static_cast<uint32_t>(size_of(parts))};
    append(socket, &header, sizeof header);
    for (const iovec& part : parts) append(socket, part.iov_base, part.iov_len);
  }

  // False if any of this migration's frames has been lost.
  bool flush(int socket) {
    for (size_t sent = 0; sent < size_ && !broken_;) {
      const ssize_t length = ::send(socket, &bytes_[sent], size_ - sent, MSG_NOSIGNAL);
      if (length >= 0) {
        sent += length;
      } else if (pollfd writable{.fd = socket, .events = POLLOUT}; errno == EAGAIN) {
        ::poll(&writable, 1, -1);
      } else {
        broken_ = errno != EINTR;
      }
    }
    size_ = 0;
    return !broken_;
  }

  static size_t size_of(std::span<const iovec> parts) {
    size_t size = 0;
    for (const iovec& part : parts) size += part.iov_len;
    return size;
  }

 private:
  void append(int socket, const void* from, size_t length) {
    for (size_t done = 0; done < length;) {
      if (size_ == bytes_.size()) flush(socket);
      const size_t piece = std::min(length - done, bytes_.size() - size_);
      std::memcpy(&bytes_[size_], static_cast<const char*>(from) + done, piece);
      size_ += piece;
      done += piece;
    }
  }

  std::array<char, 64 << 10> bytes_{};
  size_t size_ = 0;
  bool broken_ = false;
};

// QEMU discards the pages that a guest reports as free, and does not count that as a write. So they are named here,
// with the next sync. The last sync follows the guest's stop, and so every discard.
class Discards {
 public:
  // While the list is full the pages are kept. The guest may not rely on what they hold.
  int add(DiscardedRange range, auto discard) {
    ::pthread_mutex_lock(&mutex_);
    const bool has_room = count_ < ranges_.size();
    if (has_room) ranges_[count_++] = range;
    const int result = has_room ? discard() : 0;
    ::pthread_mutex_unlock(&mutex_);
    return result;
  }

  // Valid until the next call.
  std::span<DiscardedRange> take() {
    ::pthread_mutex_lock(&mutex_);
    const std::span<DiscardedRange> taken(taken_.begin(), std::copy_n(ranges_.begin(), count_, taken_.begin()));
    count_ = 0;
    ::pthread_mutex_unlock(&mutex_);
    return taken;
  }

 private:
  // It is never held while a socket is written, since a discard is made under QEMU's big lock.
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
  std::array<DiscardedRange, 8192> ranges_{};
  std::array<DiscardedRange, 8192> taken_{};
  size_t count_ = 0;
};

// These three are set before QEMU has a second thread.
int offers = -1;
FileId guest_memory;
const char* guest_block = "";

// Of the latest migration. Threads that hold QEMU's big lock read these, so they must not need the mutex.
std::atomic<int> main_channel = -1;
std::atomic<ino_t> channel_inode = 0;
std::atomic<int> permits = -1;

pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
Outbox outbox;
bool has_synced = false;
Discards discards;

__attribute__((constructor)) void introduce() {
  char* rest = std::getenv(kShimVariable);
  if (!rest) return;
  offers = static_cast<int>(std::strtol(rest, &rest, 10));
  guest_memory = id_of(static_cast<int>(std::strtol(rest, &rest, 10)));
  guest_block = rest + std::strspn(rest, " ");
  ::send(offers, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool is_channel(int fd) {
  struct stat status {};
  return channel_inode != 0 && ::fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode) && status.st_ino == channel_inode;
}

// QEMU closes the main channel last.
bool is_migrating() {
  return is_channel(main_channel);
}

bool take_offer() {
  std::array<int, 2> sockets{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof sockets)> control{};
  char byte = 0;
  iovec data{&byte, 1};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  if (::recvmsg(offers, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) <= 0) return false;
  const cmsghdr* rights = CMSG_FIRSTHDR(&message);
  if (!rights || rights->cmsg_len != CMSG_LEN(sizeof sockets)) return false;
  std::memcpy(sockets.data(), CMSG_DATA(rights), sizeof sockets);
  ::pthread_mutex_lock(&mutex);
  outbox.reset();
  discards.take();
  has_synced = false;
  ::pthread_mutex_unlock(&mutex);
  if (const int old = permits.exchange(sockets[1]); old >= 0) ::close(old);
  channel_inode = id_of(sockets[0]).inode;
  main_channel = sockets[0];
  return true;
}

// It never fails. QEMU 10 can wait for ever for one channel's thread if another's has failed, and the main channel
// reports the loss just as well.
void write_packet(int socket, std::span<const iovec> parts) {
  const auto* packet = parts[0].iov_len == sizeof(Packet) ? static_cast<const Packet*>(parts[0].iov_base) : nullptr;
  const bool is_known = packet && packet->is_known();
  if (is_known && std::strncmp(packet->block.data(), guest_block, packet->block.size()) == 0) parts = parts.first(1);
  ::pthread_mutex_lock(&mutex);
  outbox.add(socket, FrameKind::kPacket, parts);
  has_synced |= is_known && (be32toh(packet->flags) & Packet::kSync) != 0;
  ::pthread_mutex_unlock(&mutex);
}

// In precopy, the write that follows a sync is made without QEMU's big lock, so the guest and the monitor run on while
// this waits. For stop-copy baton-qemu closes the socket of permits.
bool write_main(int socket, std::span<const iovec> parts) {
  ::pthread_mutex_lock(&mutex);
  const bool waits = has_synced;
  has_synced = false;
  if (const std::span<DiscardedRange> ranges = waits ? discards.take() : std::span<DiscardedRange>(); !ranges.empty()) {
    outbox.add(socket, FrameKind::kDiscarded, std::array{iovec{ranges.data(), ranges.size_bytes()}});
  }
  outbox.add(socket, waits ? FrameKind::kMainAfterSync : FrameKind::kMain, parts);
  const bool sent = outbox.flush(socket);
  ::pthread_mutex_unlock(&mutex);
  for (char permit = 0; sent && waits && ::recv(permits, &permit, 1, 0) < 0 && errno == EINTR;) continue;
  return sent;
}

// QEMU holds a write back and tries it again only for ENOSPC. Syncs keep their errors, since none may be tried again.
template <typename... Arguments>
auto write_with(auto function, int fd, Arguments... arguments) {
  ++shared_page().writes_in_flight(fd);
  const auto result = function(fd, arguments...);
  --shared_page().writes_in_flight(fd);
  if (result < 0 && errno == EDQUOT) errno = ENOSPC;
  return result;
}

}  // namespace
}  // namespace baton::qemu

using namespace baton::qemu;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
EXPORTED int socket(int domain, int type, int protocol) noexcept {
  const auto next = hidden<::socket>("socket");
  if (domain != AF_UNIX) return next(domain, type, protocol);
  if (take_offer()) return main_channel;
  return is_migrating() ? ::fcntl(main_channel, F_DUPFD_CLOEXEC, 0) : next(domain, type, protocol);
}

EXPORTED int connect(int socket, const sockaddr* address, socklen_t length) {
  const auto next = hidden<::connect>("connect");
  return is_channel(socket) ? 0 : next(socket, address, length);
}

EXPORTED ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  const auto next = hidden<::sendmsg>("sendmsg");
  if (message->msg_iovlen == 0 || !is_channel(socket)) return next(socket, message, flags);
  const std::span<const iovec> parts(message->msg_iov, message->msg_iovlen);
  if (socket != main_channel) {
    write_packet(socket, parts);
  } else if (!write_main(socket, parts)) {
    errno = EPIPE;
    return -1;
  }
  return static_cast<ssize_t>(Outbox::size_of(parts));
}

EXPORTED int fallocate64(int fd, int mode, off64_t offset, off64_t length) {
  const auto next = hidden<::fallocate64>("fallocate64");
  const auto carry_out = [&] { return write_with(next, fd, mode, offset, length); };
  if (!is_migrating() || id_of(fd) != guest_memory) return carry_out();
  return discards.add({static_cast<uint64_t>(offset), static_cast<uint64_t>(length)}, carry_out);
}

EXPORTED int fallocate(int fd, int mode, off_t offset, off_t length) {
  return fallocate64(fd, mode, offset, length);
}

EXPORTED ssize_t pwrite64(int fd, const void* bytes, size_t size, off64_t offset) {
  const auto next = hidden<::pwrite64>("pwrite64");
  if (!is_flash(fd)) return write_with(next, fd, bytes, size, offset);
  if (leaves_flash_as_it_is(fd, bytes, size, offset)) return static_cast<ssize_t>(size);
  const ssize_t written = write_with(next, fd, bytes, size, offset);
  if (written != static_cast<ssize_t>(size)) on_failed_write_of_flash();
  return written;
}

EXPORTED ssize_t pwritev64(int fd, const iovec* parts, int count, off64_t offset) {
  return write_with(hidden<::pwritev64>("pwritev64"), fd, parts, count, offset);
}

EXPORTED ssize_t pwritev64v2(int fd, const iovec* parts, int count, off64_t offset, int flags) {
  return write_with(hidden<::pwritev64v2>("pwritev64v2"), fd, parts, count, offset, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
