// Made-up text, for guest memory that compresses about as real memory does. Real guests' own program uses it too.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <span>

#include "simulation/vm/base/random.h"

namespace baton::sim {

// Pages of text lie among the others at random.
constexpr bool holds_text(uint64_t key, uint64_t page, double text_fraction) {
  return text_fraction > 0 && draw_fraction(~key, page) < text_fraction;
}

// Records, each a random key and a phrase. A few phrases are far more common than the rest. Zstandard's level 1 leaves
// 30%.
inline void fill_with_text(std::span<std::byte> bytes, uint64_t key) {
  constexpr size_t kKeySize = 5;
  constexpr size_t kShortest = 13;
  constexpr size_t kLongest = 32;
  constexpr size_t kPhrases = 512;
  struct Record {
    std::array<char, kLongest> letters{};
    size_t size = 0;
  };
  static constexpr auto kRecords = [] {
    constexpr std::array kLetters = std::to_array("     eeeettaaooiinnsshrdlcumwfgp");
    std::array<Record, kPhrases> records;
    for (uint64_t number = 0; Record & record : records) {
      const uint64_t phrase = draw(0, number++);
      record.size = kShortest + phrase % (kLongest - kShortest + 1);
      for (size_t at = 0; at < record.size; ++at) record.letters[at] = kLetters[draw(phrase, at) % 32];
    }
    return records;
  }();
  for (uint64_t count = 0; !bytes.empty(); ++count) {
    const uint64_t bits = draw(key, count);
    const Record& record = kRecords[(bits >> 52) * (bits >> 40 & 0xfff) * kPhrases >> 24];
    // A copy of a fixed size is many times as fast, above all under emulation.
    if (bytes.size() >= kLongest) {
      std::memcpy(bytes.data(), record.letters.data(), kLongest);
      const uint64_t letters = (bits & 0x3f'3f'3f'3f'3f) + 0x30'30'30'30'30;
      std::memcpy(bytes.data(), &letters, kKeySize);
    } else {
      std::memcpy(bytes.data(), record.letters.data(), bytes.size());
    }
    bytes = bytes.subspan(std::min(record.size, bytes.size()));
  }
}

}  // namespace baton::sim
