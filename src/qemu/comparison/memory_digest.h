// A hash of all of a stopped guest's memory, for QemuSettings.compare_memory. It is made in steps, so that the
// watchdog gets its turns.
//
// A summary of fixed size goes with it, from which another host can tell which pages differ. The pages are dealt into
// groups. Each group has the sum of its pages' hashes, and the sum of each hash times its page's number. If one page of
// a group differs, the second sum is off by that page's number times as much as the first.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/units.h"
#include "baton/vm.pb.h"

namespace baton::qemu {

class MemoryDigest {
 public:
  // How long it would take, by timing a sample of that memory. Throws std::system_error, as advance() does.
  static Duration time_for(int memory, uint64_t size);

  // Hashes some more, and returns the digest once it has all. That is 0 if the descriptor is -1.
  std::optional<uint64_t> advance(int memory, uint64_t size);
  bool under_way() const { return offset_ > 0 && !done_; }

  // These two need advance() to have returned the digest.
  const vm::MemorySummary& summary() const { return summary_; }
  // Which pages differ, such as "the page at 0x1000". Empty if none does.
  std::string differences_from(const vm::MemorySummary& other) const;

 private:
  void read_next(int memory, uint64_t size);
  void add_to_summary(std::span<const std::byte> pages);

  off_t offset_ = 0;
  uint64_t digest_ = 0;
  vm::MemorySummary summary_;
  bool done_ = false;
};

// What PageHashes::digest() is for that memory, if it has been told of every write.
uint64_t pages_digest_of(const vm::MemorySummary& summary);

}  // namespace baton::qemu
