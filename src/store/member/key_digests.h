// Lets members whose etcds are stopped compare their databases.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "store/member/write_ahead_log.h"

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
  // The newest revision with an erasure. 0: none.
  int64_t last_erasure = 0;
  // The newest revision has the writes of all entries up to this one.
  uint64_t current_through = 0;
  // That revision was made by this entry or an earlier one.
  uint64_t newest_made_by = 0;
  // The first entry of the log that may make a later revision. 0: none.
  uint64_t next_write = 0;
  // Whatever a leader's snapshot brought was written by this entry or an earlier one. The term is the log's last.
  std::optional<Position> before_log;
  // It was compacted beyond the last count of its keys, as it is if only its supervisor is paused. It may lack some.
  bool outran_count = false;
};

}  // namespace baton::member
