// A storage's mark tells its real guests' disks from an older copy of them, which has the same id.
//
// The mark is the size of a file beside the disks. Every few seconds the process of one running guest raises it, in the
// folder that it opened together with its disks, and the controllers then record it. So it rises where guests write,
// whatever has been mounted since. No guest boots from a folder whose mark is below the record's.
// See journal/which-storage.md.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace baton::storage {

inline constexpr const char* kMarkName = ".mark";
inline constexpr const char* kMarkFile = "images/.mark";
// Its size is the highest --mark that `baton storage accept` has been given for this folder: see guest_mark.h.
inline constexpr const char* kAcceptedName = ".accepted";
// Centuries of raises, and a size that any filesystem allows.
inline constexpr uint64_t kHighestMark = uint64_t{1} << 34;

// These two are for an operator.
inline std::string describe_marks(uint64_t found, uint64_t recorded) {
  return fmt::format("its mark is {}, and guests have written to one whose mark is {}", found, recorded);
}

inline std::string describe_old_copy(const std::string& why, uint64_t mark_to_accept) {
  return fmt::format(
      "--storage-dir is an old copy of the storage: {}. Mount the one that has the later writes; or to give those up, "
      "stop its guests and run `baton storage accept FOLDER --mark {}`",
      why, mark_to_accept);
}

}  // namespace baton::storage
