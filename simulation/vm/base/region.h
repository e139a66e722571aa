// An array of equal blocks of state, with a running digest: guest memory, or one part of a device.
#pragma once

#include <span>

#include "hypervisor/ipc/memory_file.h"
#include "hypervisor/ipc/shared_bitmap.h"

namespace baton::sim {

using hypervisor::MemoryFile;
using hypervisor::Run;

struct RegionShape {
  uint64_t block_size = 0;
  uint64_t blocks = 0;
  // Decides the content, and salts the hashes.
  uint64_t key = 0;
  // The share of the blocks that hold text.
  double text_fraction = 0;

  uint64_t size() const { return block_size * blocks; }
  // The size of its ledger.
  uint64_t ledger_words() const { return blocks + 2; }
};

// The digest is the sum of the blocks' hashes. A hash depends on the block's place, and is 0 for a block of zeros,
// which is what a free block holds. A Region is a view: several threads may change different blocks at once.
class Region {
 public:
  static constexpr uint64_t kLargestBlock = 4096;

  // The ledger starts as zeros, and holds the hashes. With no file, only they are kept.
  Region(RegionShape shape, std::span<uint64_t> ledger, const MemoryFile* file, uint64_t offset);

  const RegionShape& shape() const { return shape_; }
  Run all() const { return {0, shape_.blocks}; }
  uint64_t digest() const;
  Bytes nonzero_bytes() const;
  bool is_free(uint64_t block) const { return hashes_[block] == 0; }

  // Fills blocks with content that no other place or version has. Only text can be compressed.
  void generate(Run run, uint64_t version) const;
  // While this is set, that allocates only the pages that it writes. Huge ones can take a good part of a second to
  // find.
  void set_hurried(bool hurried) { hurried_ = hurried; }
  void store(uint64_t block, std::span<const std::byte> content) const;
  void free(Run run) const;

  std::span<std::byte> bytes(Run run) const;
  // Call it before writing through bytes(), and rehash() after.
  void allocate(Run run) const;
  void rehash(Run run) const;

  // Copies blocks out, and leaves untouched memory untouched.
  void read(uint64_t first_block, std::span<std::byte> into) const;
  // What blocks with this content would add to the digest.
  uint64_t digest_of(uint64_t first_block, std::span<const std::byte> content) const;
  // Hashes every byte afresh.
  uint64_t audit() const;

 private:
  template <typename HashOf>
  void update(Run run, HashOf hash_of) const;
  uint64_t hash_block(uint64_t block, std::span<const std::byte> content) const;

  RegionShape shape_;
  uint64_t& digest_;
  uint64_t& nonzero_blocks_;
  std::span<uint64_t> hashes_;
  const MemoryFile* file_;
  uint64_t offset_;
  bool hurried_ = false;
};

// Its size is a multiple of 8.
void fill_randomly(std::span<std::byte> bytes, uint64_t key);
bool is_zero(std::span<const std::byte> bytes);

}  // namespace baton::sim
