// The frames that wait to be written to one connection. Payloads stay in the VM's state until then.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "hypervisor/shared_state.h"
#include "transport/compressor.h"
#include "transport/tcp/wire/stream.h"

namespace baton::transport {

struct Outgoing {
  // A frame with no payload, or with zeros for one.
  static Outgoing of(const peer::Frame& frame);
  // A chunk of this state. If there is none, or the chunk does not fit it, the frame goes as padding: the VM has
  // gone, but the peer still counts the link's chunks.
  static Outgoing of(const peer::Frame& frame, std::shared_ptr<hypervisor::SharedState> state);
  static Outgoing of(const peer::Frame& frame, Compressed payload);

  // Flips a bit in what is sent, and not in the VM.
  void corrupt();

  std::string header;
  std::vector<std::span<const std::byte>> payload;
  // Keeps the payload in memory.
  std::shared_ptr<const void> owner;
  // A paused VM waits for it, so it is written at once, and not after the thread's other work.
  bool urgent = false;
};

class Outbox {
 public:
  // Of the agent's own memory. The link's window keeps a peer that reads far below this.
  static constexpr Bytes kLimit = 16_MiB;

  bool empty() const { return queue_.empty(); }
  // Throws ConnectionError if it would pass the limit.
  void push(Outgoing frame);
  // Writes until nothing is left or the stream takes no more.
  void write_to(Stream& stream);

 private:
  // Part 0 of a frame is its header.
  struct Position {
    size_t part = 0;
    size_t offset = 0;
  };

  // False if the stream has no room.
  bool write_some(const Outgoing& frame, Stream& stream);

  std::deque<Outgoing> queue_;
  Bytes held_;
  // Of the first.
  Position written_;
};

}  // namespace baton::transport
