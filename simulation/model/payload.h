// What travels beside a chunk in place of its bytes.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "base/ids.h"

namespace baton::model {

// Scatters values that are close together. It guards against accidents, not against an adversary.
constexpr uint64_t mix(uint64_t a, uint64_t b) {
  const auto product = static_cast<__uint128_t>(a ^ 0x9e3779b97f4a7c15) * (b ^ 0xd1b54a32d192ed03);
  const uint64_t folded = static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  return (folded ^ (folded >> 31)) * 0xbf58476d1ce4e5b9;
}

// An attempt's memory counts as one more stream: that of its pages, in the order in which they were taken.
inline constexpr uint64_t kMemoryStream = std::numeric_limits<uint64_t>::max();

// The tokens of adjacent parts of a stream add up to the token of the whole, however it was cut into chunks.
// So their sum shows whether every part landed exactly once.
inline uint64_t token_of(AttemptNumber attempt, uint64_t stream, uint64_t begin, uint64_t end) {
  const uint64_t salt = mix(attempt.value, stream);
  return mix(salt, end) - mix(salt, begin);
}

// Where one batch of initial state lies in a device's stream.
struct Batch {
  static constexpr uint64_t kUnfinished = std::numeric_limits<uint64_t>::max();

  uint64_t begin = 0;
  uint64_t end = kUnfinished;
  uint64_t generation = 0;
};

struct Payload {
  // To corrupt a chunk, change this.
  uint64_t token = 0;
  // Of memory: the round that the pages were taken in.
  uint64_t round = 0;
  // Of a device: the batches that the chunk overlaps.
  std::vector<Batch> batches;
};

}  // namespace baton::model
