// The bytes of a frame on a connection (proto/baton/peer.proto). No I/O.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>

#include "base/units.h"
#include "baton/peer.pb.h"

namespace baton::transport {

// Ends one connection, and so its link. The message is the reason that the operator sees.
struct ConnectionError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A Hello or a Welcome: all that a peer that has not been let in can make us hold.
inline constexpr Bytes kLargestGreeting = 1_KiB;
inline constexpr Bytes kLargestHeader = 2_MiB;
// Channels 2 and up are many, and carry only chunks. The most scattered takes a tenth of this.
inline constexpr Bytes kLargestChunkHeader = 256_KiB;
inline constexpr Bytes kLargestPayload = 16_MiB;

// Appends everything but the payload, which is `wire_bytes(frame.chunk())` long.
void append_header(const peer::Frame& frame, std::string& out);

// Takes in one header after another, in pieces of any size. The caller deals with the payloads between them.
class HeaderDecoder {
 public:
  explicit HeaderDecoder(Bytes largest) : largest_(largest) {}

  void allow(Bytes largest) { largest_ = largest; }

  // Where the next bytes belong. Never empty, and never reaches past the header.
  std::span<std::byte> space();
  // `count` bytes were put there. Returns the frame if they complete it. Throws ConnectionError if it is garbled.
  // The frame has no unknown field, and its explanations are cut short, so any part of it may be kept or passed on.
  std::optional<peer::Frame> filled(size_t count);
  // On the wire, of the last header that was complete.
  Bytes last_size() const { return last_size_; }

 private:
  static constexpr size_t kLengthsSize = 8;

  void begin_header();
  peer::Frame parse() const;

  Bytes largest_;
  std::array<unsigned char, kLengthsSize> lengths_{};
  std::string header_;
  // Of the lengths and the header together.
  size_t have_ = 0;
  Bytes last_size_;
};

}  // namespace baton::transport
