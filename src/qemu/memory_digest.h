// A hash of all of a stopped guest's memory, for QemuSettings.compare_memory. It is made in steps, so that the
// watchdog gets its turns.
#pragma once

#include <cstdint>
#include <optional>

#include "base/descriptor.h"

namespace baton::qemu {

class MemoryDigest {
 public:
  // Hashes some more, and returns the digest once it has all. That is 0 if there is no file.
  std::optional<uint64_t> advance(const Descriptor& memory);
  bool under_way() const { return offset_ > 0 && !done_; }

 private:
  off_t offset_ = 0;
  uint64_t digest_ = 0;
  bool done_ = false;
};

}  // namespace baton::qemu
