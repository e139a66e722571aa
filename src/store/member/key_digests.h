// Lets members whose etcds are stopped compare their databases.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace baton::member {

// A hash of the keys that exist, and of their revisions, at each revision that a database can still be read at.
struct KeyDigests {
  // 0 if there are none.
  int64_t newest() const { return by_revision.empty() ? 0 : by_revision.rbegin()->first; }

  std::optional<uint64_t> at(int64_t revision) const {
    const auto found = by_revision.find(revision);
    return found == by_revision.end() ? std::nullopt : std::optional{found->second};
  }

  std::map<int64_t, uint64_t> by_revision;
  // The newest revision with an erasure that no entry of the log asks for, so that it came in a snapshot. 0: none.
  int64_t last_copied_erasure = 0;
};

}  // namespace baton::member
