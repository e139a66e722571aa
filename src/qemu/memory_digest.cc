// Reads the file, since mapping it would allocate the pages that the guest has never touched.
#include "qemu/memory_digest.h"

#include <xxhash.h>

#include <array>

#include "base/system_error.h"

namespace baton::qemu {

std::optional<uint64_t> MemoryDigest::advance(const Descriptor& memory) {
  constexpr int kReadsInAStep = 16;
  static std::array<std::byte, 256 << 10> bytes;
  for (int reads = 0; memory && !done_; ++reads) {
    if (reads == kReadsInAStep) return std::nullopt;
    const ssize_t length = ::pread(memory.get(), bytes.data(), bytes.size(), offset_);
    if (length < 0) throw_system_error("cannot read the guest's memory");
    digest_ = XXH3_64bits_withSeed(bytes.data(), length, digest_);
    offset_ += length;
    done_ = length == 0;
  }
  return digest_;
}

}  // namespace baton::qemu
