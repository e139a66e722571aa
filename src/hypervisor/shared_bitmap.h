// A view of bits that several processes set and clear at once.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

namespace baton::hypervisor {

inline constexpr uint64_t kWordBits = 64;

constexpr uint64_t words_for(uint64_t bits) {
  return (bits + kWordBits - 1) / kWordBits;
}

// Consecutive pages or blocks.
struct Run {
  uint64_t first = 0;
  uint64_t count = 0;

  uint64_t end() const { return first + count; }
};

// The bits of a run that lies within one word.
constexpr uint64_t mask_of(Run run) {
  return (run.count == kWordBits ? ~uint64_t{0} : (uint64_t{1} << run.count) - 1) << (run.first % kWordBits);
}

// The lowest run of set bits in a word that is not 0.
constexpr Run lowest_run(uint64_t word) {
  const int first = std::countr_zero(word);
  return {static_cast<uint64_t>(first), static_cast<uint64_t>(std::countr_one(word >> first))};
}

// Calls visit(word's index, mask) for each word that a run touches.
template <typename Visit>
void for_each_word(Run run, Visit visit) {
  for (uint64_t bit = run.first; bit < run.end();) {
    const uint64_t count = std::min(run.end() - bit, kWordBits - bit % kWordBits);
    visit(bit / kWordBits, mask_of({bit, count}));
    bit += count;
  }
}

// Whoever sees a bit set also sees what was written before it was set.
class SharedBitmap {
 public:
  explicit SharedBitmap(std::span<uint64_t> words) : words_(words) {}

  size_t words() const { return words_.size(); }
  uint64_t word(size_t index) const { return std::atomic_ref(words_[index]).load(); }
  // Clears a word, and returns what it held.
  uint64_t take_word(size_t index) const { return word(index) == 0 ? 0 : std::atomic_ref(words_[index]).exchange(0); }

  // Returns how many of the bits were clear.
  uint64_t set(Run run) const {
    uint64_t fresh = 0;
    for_each_word(run, [&](size_t index, uint64_t mask) {
      fresh += std::popcount(mask & ~std::atomic_ref(words_[index]).fetch_or(mask));
    });
    return fresh;
  }

 private:
  std::span<uint64_t> words_;
};

}  // namespace baton::hypervisor
