// A nonblocking TCP socket with a buffer each way, so that one system call moves many frames or TLS records.
#pragma once

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "transport/peers.h"

namespace baton::transport {

using Endpoint = boost::asio::ip::tcp::endpoint;

// Holds memory only while it holds bytes. Otherwise its block goes back to the thread, where it stays in the cache.
class BorrowedBuffer {
 public:
  // Fits a core's second-level cache with room to spare.
  static constexpr size_t kSize = 132 * 1024;

  std::span<const std::byte> data() const;
  size_t room() const { return kSize - end_; }
  std::span<std::byte> space();
  void filled(size_t count);
  void consume(size_t count);

 private:
  using Block = std::array<std::byte, kSize>;

  static std::vector<std::unique_ptr<Block>>& spares();
  void give_back_if_empty();

  std::unique_ptr<Block> block_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

// TCP's usual shortest retransmission timeout, 200 ms, is most of a pause. A connection that is idle for one timeout
// also loses half its congestion window, so those that carry state keep a longer one than control connections do.
inline constexpr Duration kControlTimeout = 20ms;
inline constexpr Duration kChannelTimeout = 50ms;

// A socket's options and statistics. Any thread may use it, and it keeps the socket open.
class SocketHandle {
 public:
  explicit SocketHandle(Descriptor descriptor) : descriptor_(std::make_shared<Descriptor>(std::move(descriptor))) {}

  int descriptor() const { return descriptor_->get(); }
  // False if the kernel refuses, and the socket then keeps the one that it has.
  bool set_congestion_control(const std::string& name) const;
  void allow_local_queue(Duration queue) const;
  // From now on the kernel spreads each window over its round trip.
  void pace() const;
  Bytes retransmitted() const;
  // The part of that which the peer has reported as duplicates.
  Bytes duplicated() const;
  // 0 until it has connected.
  Duration round_trip() const;
  void set_dscp(int mark) const;
  // For retransmissions. Older kernels keep theirs.
  void set_shortest_timeout(Duration timeout) const;
  // The connection fails once nothing that it has sent has been acknowledged for this long.
  void set_longest_stall(Duration stall) const;
  // Has the kernel try now to send what it still holds, as far as its windows allow. False if it holds nothing.
  bool push() const;

 private:
  std::shared_ptr<const Descriptor> descriptor_;
};

// Methods that reach the kernel throw ConnectionError.
class Socket {
 public:
  // `congestion_control` is left at the system's default if it is empty or not available.
  Socket(Descriptor descriptor, const std::string& congestion_control);

  // Returns at once. Until the connection is made, flush sends nothing; if it fails, flush and receive say so.
  static Socket connect(const Endpoint& endpoint, const std::string& congestion_control);

  int descriptor() const { return handle_.descriptor(); }
  const SocketHandle& handle() const { return handle_; }

  // These two touch only the buffers, and return how many bytes they copied.
  size_t read(std::span<std::byte> into);
  size_t write(std::span<const std::byte> from);
  size_t write_room() const { return out_.room(); }
  size_t unread() const { return in_.data().size(); }
  // The socket counts as readable only once the kernel holds this much.
  void wake_for(size_t bytes);

  // Refills the input from the kernel if it is empty. False if there is still nothing to read.
  bool receive();
  // The last refill took all that the kernel had.
  bool drained() const { return drained_; }
  // True if all output has gone to the kernel.
  bool flush();

 private:
  SocketHandle handle_;
  BorrowedBuffer in_;
  BorrowedBuffer out_;
  bool drained_ = false;
  size_t wakes_for_ = 1;
};

}  // namespace baton::transport
