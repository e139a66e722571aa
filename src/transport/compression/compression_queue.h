// The chunks of one attempt that have been taken ahead of the link, so that they can be compressed meanwhile.
//
// The link sends them in order, each compressed if that is done and otherwise as it is. So compression never idles the
// link, the share that is compressed follows from the link's rate and the idle processors, and a chunk's size on the
// wire is known before the window and the caps are charged for it. journal/compression.md has the alternatives.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "transport/compressor.h"

namespace baton::transport {

class CompressionQueue {
 public:
  // Which chunks may be sent just now.
  using Filter = std::function<bool(const peer::Chunk&)>;
  struct Ready {
    peer::Chunk chunk;
    Compressed payload;
  };

  bool empty() const { return queue_.empty(); }
  bool holds(const Filter& filter) const;
  // Before compression: of all its chunks, and of those of memory.
  Bytes bytes() const { return bytes_; }
  Bytes memory_bytes() const { return memory_bytes_; }

  // While nothing is being compressed, no chunk is taken before its turn.
  bool wants_more(const Filter& filter, size_t depth) const;
  // Without a compressor, the chunk only keeps its place.
  void push(Time now, const VmName& vm, peer::Chunk chunk, Compressor* compressor);
  // The oldest. But nothing if that was pushed after `wait_if_after`, and is not done yet.
  std::optional<Ready> pop(const Filter& filter, Time wait_if_after);

 private:
  struct Entry {
    peer::Chunk chunk;
    Time pushed_at;
    // Null if it is not being compressed.
    std::unique_ptr<Compression> compression;
  };

  std::unique_ptr<Compression> try_to_compress(const VmName& vm, const peer::Chunk& chunk, Compressor& compressor);
  Compressed conclude(const Compression& compression);

  std::deque<Entry> queue_;
  Bytes bytes_;
  Bytes memory_bytes_;
  // Tries in a row that the compressor declined; and that cost work, but did not shrink their chunk or came too late.
  uint32_t declined_ = 0;
  uint32_t wasted_ = 0;
  uint32_t chunks_to_skip_ = 0;
};

}  // namespace baton::transport
