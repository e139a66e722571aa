// Keeps the queue, and tries ever fewer chunks while trying gains nothing.
#include "transport/compression/compression_queue.h"

#include <algorithm>

namespace baton::transport {
namespace {

// So state that does shrink is noticed within this many chunks, however much came before it that did not.
constexpr uint32_t kMostSkipped = 64;

}  // namespace

bool CompressionQueue::holds(const Filter& filter) const {
  return std::ranges::any_of(queue_, filter, &Entry::chunk);
}

bool CompressionQueue::wants_more(const Filter& filter, size_t depth) const {
  size_t chunks = 0;
  bool compressing = false;
  for (const Entry& entry : queue_) {
    if (!filter(entry.chunk)) continue;
    ++chunks;
    compressing |= entry.compression != nullptr;
  }
  return chunks < (compressing ? depth : 1);
}

void CompressionQueue::push(Time now, const VmName& vm, peer::Chunk chunk, Compressor* compressor) {
  bytes_ += Bytes{chunk.bytes()};
  if (!chunk.has_device()) memory_bytes_ += Bytes{chunk.bytes()};
  auto compression = compressor ? try_to_compress(vm, chunk, *compressor) : nullptr;
  queue_.push_back({std::move(chunk), now, std::move(compression)});
}

// Of n chunks in a row that gain nothing, about twice the root of n are tried.
std::unique_ptr<Compression> CompressionQueue::try_to_compress(const VmName& vm, const peer::Chunk& chunk,
                                                               Compressor& compressor) {
  if (chunks_to_skip_ > 0) {
    --chunks_to_skip_;
    return nullptr;
  }
  auto compression = compressor.start(vm, chunk);
  declined_ = compression ? 0 : declined_ + 1;
  chunks_to_skip_ = std::min((declined_ + wasted_) / 2, kMostSkipped);
  return compression;
}

std::optional<CompressionQueue::Ready> CompressionQueue::pop(const Filter& filter, Time wait_if_after) {
  const auto oldest = std::ranges::find_if(queue_, filter, &Entry::chunk);
  if (oldest == queue_.end()) return std::nullopt;
  const Compression* compression = oldest->compression.get();
  if (compression && compression->stage() != Compression::Stage::kDone && oldest->pushed_at > wait_if_after)
    return std::nullopt;
  Ready ready{std::move(oldest->chunk), compression ? conclude(*compression) : Compressed{}};
  queue_.erase(oldest);
  bytes_ -= Bytes{ready.chunk.bytes()};
  if (!ready.chunk.has_device()) memory_bytes_ -= Bytes{ready.chunk.bytes()};
  return ready;
}

Compressed CompressionQueue::conclude(const Compression& compression) {
  const Compression::Stage stage = compression.stage();
  if (stage == Compression::Stage::kWaiting) return {};
  Compressed payload = stage == Compression::Stage::kDone ? compression.result() : Compressed{};
  if (payload.bytes.empty()) {
    ++wasted_;
  } else if (std::exchange(wasted_, 0) > 0) {
    chunks_to_skip_ = 0;
  }
  return payload;
}

}  // namespace baton::transport
