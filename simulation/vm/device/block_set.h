// Blocks that a device has yet to put in its stream.
#pragma once

#include <vector>

#include "hypervisor/ipc/shared_bitmap.h"

namespace baton::sim {

class BlockSet {
 public:
  explicit BlockSet(uint64_t blocks)
      : words_(hypervisor::words_for(blocks)), summary_(hypervisor::words_for(words_.size())) {}

  uint64_t size() const { return size_; }

  void insert(uint64_t block) {
    size_ += !contains(block);
    word_of(block) |= hypervisor::mask_of({block, 1});
    summary_of(block) |= hypervisor::mask_of({block / hypervisor::kWordBits, 1});
  }

  void erase(uint64_t block) {
    size_ -= contains(block);
    word_of(block) &= ~hypervisor::mask_of({block, 1});
    if (word_of(block) == 0) summary_of(block) &= ~hypervisor::mask_of({block / hypervisor::kWordBits, 1});
  }

  // Removes up to `most` consecutive blocks from a set that is not empty. Each call goes on from where the last
  // one stopped, so blocks that keep coming back cannot starve the others.
  hypervisor::Run take(uint64_t most) {
    const uint64_t end = words_.size() * hypervisor::kWordBits;
    while (next_ == end || !contains(next_)) next_ = next_ == end ? 0 : std::min(next_ + gap_at(next_), end);
    const uint64_t first = next_;
    for (; next_ < end && next_ - first < most && contains(next_); ++next_) erase(next_);
    return {first, next_ - first};
  }

 private:
  static constexpr uint64_t kBlocksASummaryWord = hypervisor::kWordBits * hypervisor::kWordBits;

  // From a block that is not in the set, at least this many are not.
  uint64_t gap_at(uint64_t block) {
    if (summary_of(block) == 0) return kBlocksASummaryWord - block % kBlocksASummaryWord;
    const uint64_t place = block % hypervisor::kWordBits;
    return std::min<uint64_t>(std::countr_zero(word_of(block) >> place), hypervisor::kWordBits - place);
  }
  uint64_t& summary_of(uint64_t block) { return summary_[block / kBlocksASummaryWord]; }
  uint64_t& word_of(uint64_t block) { return words_[block / hypervisor::kWordBits]; }
  bool contains(uint64_t block) { return (word_of(block) & hypervisor::mask_of({block, 1})) != 0; }

  std::vector<uint64_t> words_;
  // A bit for each word that is not 0, so that a pause does not search all of a large device.
  std::vector<uint64_t> summary_;
  uint64_t size_ = 0;
  uint64_t next_ = 0;
};

}  // namespace baton::sim
