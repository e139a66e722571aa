// What a scheduler needs to have chunks compressed while they wait for the link. Use it on the agent's thread.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/ids.h"
#include "base/units.h"
#include "baton/peer.pb.h"

namespace baton::transport {

// Before compression. It bounds what a peer can make a destination allocate and expand.
inline constexpr Bytes kLargestCompressedChunk = 1_MiB;

// A chunk's payload after compression. It is empty if the chunk is to be sent as it is.
struct Compressed {
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;
};

// The work on one chunk. Destroying it gives that work up, and never waits. It must not outlive its Compressor.
class Compression {
 public:
  enum class Stage { kWaiting, kRunning, kDone };

  virtual ~Compression() = default;
  virtual Stage stage() const = 0;
  // Only once it is done.
  virtual Compressed result() const = 0;
};

// It uses only processors that would be idle, so it promises nothing about when a chunk is done.
class Compressor {
 public:
  virtual ~Compressor() = default;
  // How many chunks an attempt should keep ahead of the link.
  virtual size_t depth() const = 0;
  // Null if a sample says that the chunk would not shrink, or if too many are waiting.
  virtual std::unique_ptr<Compression> start(const VmName& vm, const peer::Chunk& chunk) = 0;
};

}  // namespace baton::transport
