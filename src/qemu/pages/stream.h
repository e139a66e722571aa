// QEMU's state is one opaque, ordered stream, as is each VFIO device's. It passes through a window in shared memory.
#pragma once

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <span>

#include "hypervisor/ipc/shared_layout.h"

namespace baton::qemu {

// The last of the shared memory's windows is QEMU's.
inline uint32_t stream_number(const hypervisor::SharedLayout& shared) {
  return shared.sharing().window_sizes_size() - 1;
}

class Stream {
 public:
  explicit Stream(const hypervisor::SharedLayout& shared) : Stream(shared, stream_number(shared)) {}
  Stream(const hypervisor::SharedLayout& shared, uint32_t number) : window_(shared.window(number)) {
    XXH3_64bits_reset(&hash_);
  }

  uint64_t offset() const { return offset_; }

  // The window from the offset up to `limit`, or up to where it wraps round.
  std::span<std::byte> next(uint64_t limit) const {
    const std::span<std::byte> rest = window_.subspan(offset_ % window_.size());
    return rest.first(std::min<uint64_t>(rest.size(), std::max(limit, offset_) - offset_));
  }
  // That much of next() has been written, or read.
  void advance(size_t bytes) { offset_ += bytes; }
  // Writes and hashes them. The window must have room.
  void append(std::span<const std::byte> bytes) {
    hash(bytes);
    while (!bytes.empty()) {
      const std::span<std::byte> room = next(offset_ + bytes.size());
      std::copy_n(bytes.data(), room.size(), room.data());
      advance(room.size());
      bytes = bytes.subspan(room.size());
    }
  }

  // Each byte is hashed once, in order, where it leaves or enters QEMU. QEMU itself would load a flipped bit.
  void hash(std::span<const std::byte> bytes) {
    XXH3_64bits_update(&hash_, bytes.data(), bytes.size());
    hashed_ += bytes.size();
  }
  uint64_t digest() const { return XXH3_64bits_digest(&hash_); }
  peer::Seal seal(uint64_t memory_digest) const {
    peer::Seal seal;
    seal.set_step(hashed_);
    seal.set_digest(digest() ^ memory_digest);
    return seal;
  }
  // For a seal of several streams, which depends on their order.
  void add_to(peer::Seal& seal) const {
    const uint64_t own = digest();
    seal.set_step(seal.step() + hashed_);
    seal.set_digest(XXH3_64bits_withSeed(&own, sizeof own, seal.digest()));
  }

 private:
  XXH3_state_t hash_{};
  std::span<std::byte> window_;
  uint64_t offset_ = 0;
  uint64_t hashed_ = 0;
};

}  // namespace baton::qemu
