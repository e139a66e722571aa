// A private array of zeros that takes no time to make, however large it is.
#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <memory>
#include <span>

#include "base/system_error.h"

namespace baton::hypervisor {

// The kernel supplies each page when it is first touched.
class ZeroedWords {
 public:
  ZeroedWords() = default;
  // Throws std::system_error.
  explicit ZeroedWords(size_t count) : words_(map(count * sizeof(uint64_t)), Unmap{count}) {}

  std::span<uint64_t> span() const { return {words_.get(), words_.get_deleter().count}; }
  uint64_t& operator[](size_t index) const { return words_[index]; }

 private:
  struct Unmap {
    size_t count;
    void operator()(uint64_t* words) const { ::munmap(words, count * sizeof(uint64_t)); }
  };

  static uint64_t* map(size_t size) {
    if (size == 0) return nullptr;
    void* const words = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (words == MAP_FAILED) throw_system_error("cannot allocate " + std::to_string(size) + " bytes of memory");
    return static_cast<uint64_t*>(words);
  }

  std::unique_ptr<uint64_t[], Unmap> words_{nullptr, Unmap{0}};
};

}  // namespace baton::hypervisor
