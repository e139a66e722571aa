// How a VM's claims are numbered, so that old ones can be deleted. tests/spin/floor.pml checks these rules.
//
// A claim is safe because its number can be created only once, and deleting it frees that number. So the folder has a
// floor: a file whose size only grows, and is always the number of a claim. It is durable before any claim below it
// goes. A host reads it after each link and each search, and a claim below it counts for nothing.
//
// Programs of 0.3.0 know of no floor, so they must never get as far as a claim that may go. A seal stops them: it is a
// claim that they cannot parse, and is followed by a gap that their search cannot jump. The floor is 0 until there is a
// seal, and neither that nor any earlier claim is deleted. See journal/old-claims.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace baton::storage {

// Both are beside the claims. No claim is deleted whose number is at most the second's size.
inline constexpr const char* kFloorName = "floor";
inline constexpr const char* kKeptName = "kept";
// Also how many a VM has before they are sealed.
inline constexpr uint64_t kClaimsPerDeletion = 64;
// The first byte of a seal.
inline constexpr char kSeal = '!';

// A search doubles its step, so from any number up to the seal's it looks no further than one short of this.
inline uint64_t number_after(uint64_t number, bool is_seal) {
  return is_seal ? 2 * number + 2 : number + 1;
}

// One folder of numbered files.
class Series {
 public:
  struct Newest {
    // 0 if there is none.
    uint64_t number = 0;
    // Absent if there is none, or it has gone though it is not below the floor.
    std::optional<std::string> content{};
  };

  virtual ~Series() = default;

  // The last of the files that follow `known` with no gap.
  Newest newest(uint64_t known) const;
  // Claim `known` has existed, unless that is 0.
  Newest newest_claim(uint64_t known) const;
  // Raises the floor to that claim, and deletes those from the old floor up to it.
  void delete_claims_before(uint64_t number) const;
  uint64_t floor() const { return size_of(kFloorName); }

 private:
  // An absence or a size must not come from a cache.
  virtual bool exists(uint64_t number) const = 0;
  virtual std::optional<std::string> read(uint64_t number) const = 0;
  virtual uint64_t size_of(const char* name) const = 0;
  // Durably.
  virtual void raise_floor(uint64_t number) const = 0;
  virtual void remove(uint64_t number) const = 0;
};

}  // namespace baton::storage
