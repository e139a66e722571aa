// Blocks that a device has yet to put in its stream.
#pragma once

#include <vector>

#include "hypervisor/ipc/shared_bitmap.h"

namespace baton::sim {

class BlockSet {
 public:
  explicit BlockSet(uint64_t blocks) : words_(hypervisor::words_for(blocks)) {}

  uint64_t size() const { return size_; }

  void insert(uint64_t block) {
    size_ += !contains(block);
    word_of(block) |= hypervisor::mask_of({block, 1});
  }

  void erase(uint64_t block) {
    size_ -= contains(block);
    word_of(block) &= ~hypervisor::mask_of({block, 1});
  }

  // Removes up to `most` consecutive blocks from a set that is not empty. Each call goes on from where the last
  // one stopped, so blocks that keep coming back cannot starve the others.
  hypervisor::Run take(uint64_t most) {
    const uint64_t end = words_.size() * hypervisor::kWordBits;
    for (next_ %= end; !contains(next_); next_ %= end) {
      next_ += word_of(next_) == 0 ? hypervisor::kWordBits - next_ % hypervisor::kWordBits : 1;
    }
    const uint64_t first = next_;
    for (; next_ < end && next_ - first < most && contains(next_); ++next_) erase(next_);
    return {first, next_ - first};
  }

 private:
  uint64_t& word_of(uint64_t block) { return words_[block / hypervisor::kWordBits]; }
  bool contains(uint64_t block) { return (word_of(block) & hypervisor::mask_of({block, 1})) != 0; }

  std::vector<uint64_t> words_;
  uint64_t size_ = 0;
  uint64_t next_ = 0;
};

}  // namespace baton::sim
