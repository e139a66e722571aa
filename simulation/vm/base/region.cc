// Generates and hashes blocks.
#include "simulation/vm/base/region.h"

#include <array>
#include <cstring>

#include "base/check.h"
#include "simulation/vm/base/hash.h"
#include "simulation/vm/base/parallel.h"
#include "simulation/vm/base/random.h"
#include "simulation/vm/base/text.h"

namespace baton::sim {
namespace {

// The processor's own prefetching starts afresh at each page, which adds half to the time that hashing takes.
void prefetch(std::span<const std::byte> bytes) {
  constexpr size_t kCacheLine = 64;
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at], /*write=*/0, /*locality=*/2);
}

}  // namespace

void fill_randomly(std::span<std::byte> bytes, uint64_t key) {
#pragma GCC unroll 4
  for (size_t index = 0; index < bytes.size() / sizeof(uint64_t); ++index) {
    const uint64_t word = draw(key, index);
    std::memcpy(bytes.data() + index * sizeof word, &word, sizeof word);
  }
}

bool is_zero(std::span<const std::byte> bytes) {
  return bytes.empty() ||
         (bytes[0] == std::byte{0} && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

Region::Region(RegionShape shape, std::span<uint64_t> ledger, const MemoryFile* file, uint64_t offset)
    : shape_(shape),
      digest_(ledger[0]),
      nonzero_blocks_(ledger[1]),
      hashes_(ledger.subspan(2)),
      file_(file),
      offset_(offset) {
  BATON_CHECK(ledger.size() == shape.ledger_words() && shape.block_size <= kLargestBlock);
}

uint64_t Region::digest() const {
  return std::atomic_ref(digest_).load();
}

Bytes Region::nonzero_bytes() const {
  return Bytes{std::atomic_ref(nonzero_blocks_).load() * shape_.block_size};
}

uint64_t Region::hash_block(uint64_t block, std::span<const std::byte> content) const {
  return is_zero(content) ? 0 : std::max<uint64_t>(hash(content, shape_.key + block), 1);
}

// Replaces each block's hash with hash_of(block).
template <typename HashOf>
void Region::update(Run run, HashOf hash_of) const {
  BATON_CHECK(run.first <= shape_.blocks && run.count <= shape_.blocks - run.first);
  uint64_t digest_change = 0;
  uint64_t nonzero_change = 0;
  for (uint64_t block = run.first; block < run.end(); ++block) {
    const uint64_t fresh = hash_of(block);
    const uint64_t old = std::exchange(hashes_[block], fresh);
    digest_change += fresh - old;
    nonzero_change += static_cast<int>(fresh != 0) - static_cast<int>(old != 0);
  }
  std::atomic_ref(digest_) += digest_change;
  if (nonzero_change != 0) std::atomic_ref(nonzero_blocks_) += nonzero_change;
}

void Region::generate(Run run, uint64_t version) const {
  in_parallel(run, Bytes{shape_.block_size}, [&](Run piece) {
    std::array<std::byte, kLargestBlock> scratch;
    if (!hurried_) allocate(piece);
    update(piece, [&](uint64_t block) {
      const std::span<std::byte> content = file_ ? bytes({block, 1}) : std::span(scratch).first(shape_.block_size);
      const auto fill = holds_text(shape_.key, block, shape_.text_fraction) ? fill_with_text : fill_randomly;
      fill(content, draw(draw(shape_.key, block), version));
      return hash_block(block, content);
    });
  });
}

void Region::store(uint64_t block, std::span<const std::byte> content) const {
  BATON_CHECK(content.size() == shape_.block_size);
  if (file_) std::memcpy(bytes({block, 1}).data(), content.data(), content.size());
  update({block, 1}, [&](uint64_t) { return hash_block(block, content); });
}

void Region::free(Run run) const {
  update(run, [&](uint64_t block) {
    if (file_ && !is_free(block)) std::memset(bytes({block, 1}).data(), 0, shape_.block_size);
    return uint64_t{0};
  });
}

std::span<std::byte> Region::bytes(Run run) const {
  return file_->bytes(offset_ + run.first * shape_.block_size, run.count * shape_.block_size);
}

void Region::allocate(Run run) const {
  if (file_) file_->allocate(offset_ + run.first * shape_.block_size, run.count * shape_.block_size);
}

void Region::rehash(Run run) const {
  update(run, [&](uint64_t block) {
    if (block + 1 < run.end()) prefetch(bytes({block + 1, 1}));
    return hash_block(block, bytes({block, 1}));
  });
}

void Region::read(uint64_t first_block, std::span<std::byte> into) const {
  file_->read(offset_ + first_block * shape_.block_size, into);
}

uint64_t Region::digest_of(uint64_t first_block, std::span<const std::byte> content) const {
  uint64_t sum = 0;
  for (uint64_t index = 0; index < content.size() / shape_.block_size; ++index) {
    sum += hash_block(first_block + index, content.subspan(index * shape_.block_size, shape_.block_size));
  }
  return sum;
}

uint64_t Region::audit() const {
  constexpr uint64_t kBlocksARead = 32;
  std::atomic<uint64_t> sum = 0;
  in_parallel(all(), Bytes{shape_.block_size}, [&](Run piece) {
    std::vector<std::byte> buffer(kBlocksARead * shape_.block_size);
    for (uint64_t block = piece.first; block < piece.end(); block += kBlocksARead) {
      const auto content = std::span(buffer).first(std::min(kBlocksARead, piece.end() - block) * shape_.block_size);
      read(block, content);
      sum += digest_of(block, content);
    }
  });
  return sum;
}

}  // namespace baton::sim
