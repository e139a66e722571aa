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

// Calls visit(run) for each run of set bits in the word at that index.
template <typename Visit>
void for_each_run(size_t index, uint64_t word, Visit visit) {
  while (word != 0) {
    const Run run = lowest_run(word);
    word &= ~mask_of(run);
    visit(Run{index * kWordBits + run.first, run.count});
  }
}

// Whoever sees a bit set also sees what was written before it was set.
//
// Two levels of summary follow the bits, each with a bit for every word below it that may not be 0. So finding the set
// bits costs in proportion to their number, plus one word for each GiB of pages. set() works upwards and drain()
// downwards, and every access is sequentially consistent: a drain therefore finds each bit whose set() had returned
// when it began, and leaves the summary set for any bit that it does not find.
class SharedBitmap {
 public:
  // How many words the bits and their summaries need.
  static constexpr uint64_t storage_for(uint64_t bits) {
    const uint64_t words = words_for(bits);
    return words + words_for(words) + words_for(words_for(words));
  }

  SharedBitmap(std::span<uint64_t> storage, uint64_t bits)
      : words_(storage.first(words_for(bits))),
        summary_(storage.subspan(words_.size(), words_for(words_.size()))),
        top_(storage.subspan(words_.size() + summary_.size())) {}

  size_t words() const { return words_.size(); }
  uint64_t word(size_t index) const { return std::atomic_ref(words_[index]).load(); }
  // Clears it, and returns what it held.
  uint64_t take_word(size_t index) const { return take(words_[index]); }

  // Returns how many of the bits were clear.
  uint64_t set(Run run) const {
    uint64_t fresh = 0;
    for_each_word(run, [&](size_t index, uint64_t mask) {
      fresh += std::popcount(mask & ~std::atomic_ref(words_[index]).fetch_or(mask));
      // Both levels are always checked, since another writer may be stopped between them.
      set_bit(summary_, index);
      set_bit(top_, index / kWordBits);
    });
    return fresh;
  }

  // Each part has the bits of kPartBits pages, and can be drained or scanned by itself.
  static constexpr uint64_t kPartBits = kWordBits * kWordBits * kWordBits;
  size_t parts() const { return top_.size(); }

  // Clears each word that is not 0, in ascending order, and calls visit(its index, what it held).
  template <typename Visit>
  void drain(Visit visit) const {
    for (size_t part = 0; part < parts(); ++part) drain(part, visit);
  }
  template <typename Visit>
  void drain(size_t part, Visit visit) const {
    walk(part, take, visit);
  }
  // The same, but it clears nothing.
  template <typename Visit>
  void scan(size_t part, Visit visit) const {
    walk(
        part, [](uint64_t& word) { return std::atomic_ref(word).load(); }, visit);
  }

  // Reads every word, so that it also clears what a process that died in drain() has left without a summary.
  void clear() const {
    for (const std::span<uint64_t> level : {top_, summary_, words_}) std::ranges::for_each(level, take);
  }

 private:
  // These two read before they write, so that a word that needs no change stays in every processor's cache.
  static uint64_t take(uint64_t& word) {
    return std::atomic_ref(word).load() == 0 ? 0 : std::atomic_ref(word).exchange(0);
  }
  static void set_bit(std::span<uint64_t> level, uint64_t bit) {
    const std::atomic_ref word(level[bit / kWordBits]);
    if (const uint64_t mask = mask_of({bit, 1}); (word.load() & mask) == 0) word.fetch_or(mask);
  }

  template <typename Visit>
  static void for_each_bit(size_t index, uint64_t bits, Visit visit) {
    for (; bits != 0; bits &= bits - 1) visit(index * kWordBits + std::countr_zero(bits));
  }

  template <typename Read, typename Visit>
  void walk(size_t part, Read read, Visit visit) const {
    for_each_bit(part, read(top_[part]), [&](size_t summary) {
      for_each_bit(summary, read(summary_[summary]), [&](size_t index) {
        if (const uint64_t held = read(words_[index]); held != 0) visit(index, held);
      });
    });
  }

  std::span<uint64_t> words_;
  std::span<uint64_t> summary_;
  std::span<uint64_t> top_;
};

}  // namespace baton::hypervisor
