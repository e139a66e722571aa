// The format of a device's stream, which only devices understand: records, each a header and perhaps blocks.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>

#include "base/streaming_copy.h"
#include "simulation/vm/base/hash.h"
#include "simulation/vm/state/device_shape.h"

namespace baton::sim {

struct RecordHeader {
  enum class Kind : uint8_t {
    // A batch of initial state lies between these two. The `value` of its end is its generation.
    kBatchBegins,
    kBatchEnds,
    // Of `count` blocks of `part`, from the block `value`: their content follows, or they are free.
    kBlocks,
    kFree,
  };
  static constexpr uint64_t kMostBlocks = UINT16_MAX;

  // The content is covered by the digest, but a garbled header has to be caught before it is obeyed.
  uint32_t checksum_at(uint64_t offset) const {
    RecordHeader bare = *this;
    bare.checksum = 0;
    return static_cast<uint32_t>(hash(std::as_bytes(std::span(&bare, 1)), offset));
  }

  Kind kind{};
  Part part{};
  uint16_t count = 0;
  uint32_t checksum = 0;
  uint64_t value = 0;
};
static_assert(sizeof(RecordHeader) == 16);

// The ring through which a stream passes. Byte n of the stream lies at n modulo its size.
class Window {
 public:
  explicit Window(std::span<std::byte> ring) : ring_(ring) {}

  uint64_t size() const { return ring_.size(); }

  void write(uint64_t offset, std::span<const std::byte> bytes) const {
    const size_t before_end = std::min(bytes.size(), size() - offset % size());
    put(bytes.first(before_end), offset % size());
    put(bytes.subspan(before_end), 0);
  }

  void read(uint64_t offset, std::span<std::byte> bytes) const {
    const size_t before_end = std::min(bytes.size(), size() - offset % size());
    std::copy_n(ring_.data() + offset % size(), before_end, bytes.data());
    std::copy_n(ring_.data(), bytes.size() - before_end, bytes.data() + before_end);
  }

 private:
  // A large read will have left the cache by the time that it is sent.
  void put(std::span<const std::byte> bytes, size_t at) const {
    if (Bytes{bytes.size()} >= 1_MiB) return streaming_copy(bytes, ring_.data() + at);
    // GCC 12 makes std::ranges::copy move constant bytes one at a time.
    std::copy_n(bytes.data(), bytes.size(), ring_.data() + at);
  }

  std::span<std::byte> ring_;
};

}  // namespace baton::sim
