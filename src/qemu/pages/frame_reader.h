// Cuts a series of bytes into the frames of shim/frames.h, and joins frames into one.
#pragma once

#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

#include "qemu/shim/frames.h"

namespace baton::qemu {

struct GarbledFrame : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Bytes that are added at one end, and taken from the other.
class ByteQueue {
 public:
  std::span<const std::byte> bytes() const { return std::span(bytes_).subspan(taken_); }
  size_t size() const { return bytes_.size() - taken_; }
  // This may move those that it holds.
  void add(std::span<const std::byte> more);
  void add_frames(FrameKind kind, std::span<const std::byte> payload);
  void drop(size_t count) { taken_ += count; }

 private:
  std::vector<std::byte> bytes_;
  size_t taken_ = 0;
};

class FrameReader {
 public:
  struct Frame {
    FrameKind kind;
    // Valid until the next add().
    std::span<const std::byte> payload;
  };

  void add(std::span<const std::byte> bytes) { queue_.add(bytes); }
  // The next frame, once all of it has come. Throws GarbledFrame.
  std::optional<Frame> next();
  bool is_between_frames() const { return queue_.size() == 0; }

 private:
  ByteQueue queue_;
};

}  // namespace baton::qemu
