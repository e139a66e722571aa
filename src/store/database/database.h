// Reads and checks etcd's database file, or a snapshot of it, without etcd.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "etcd/mvcc/mvccpb/kv.pb.h"

namespace baton::store {

// What etcd notes beside the keys. None of it has a checksum.
struct Bookkeeping {
  // The last entry of the log that the file has taken in. It may have taken in later ones that wrote nothing.
  uint64_t applied_index = 0;
  // History up to this revision may be missing.
  int64_t compacting_to = 0;
  // Each is a serialized AlarmMember.
  std::vector<std::string> alarms;

  // Every write of a later one is in the file. An empty store is at revision 1.
  int64_t oldest_revision() const { return std::max<int64_t>(compacting_to, 1); }
};

// How many keys existed at a revision. A compaction hides the gap that a lost write leaves, but not that a key is gone.
struct KeyCount {
  // 0: none was taken.
  int64_t revision = 0;
  int64_t keys = 0;
};

// Passes on each write that the file still holds, oldest first. An erasure too has its `mod_revision`.
// Throws std::runtime_error, which says what it found, if the file cannot be read or is damaged. It must have
// the keys that were `counted`, if it can be read at that revision.
//
// A running etcd writes over any page that no open snapshot of its needs. Given the first bytes of such a snapshot,
// this reads the file as it was then.
Bookkeeping read_database(const std::filesystem::path& file,
                          const std::function<void(mvccpb::KeyValue& pair, bool erased)>& on_write,
                          KeyCount counted = {}, std::string_view open_snapshot = {});

// Has a file that no etcd is using claim no entry after `index`. False if it claims an earlier one, or cannot be read.
// Throws std::system_error if it cannot be written.
bool limit_applied_index(const std::filesystem::path& file, uint64_t index);

// Empty if there is none.
std::string find_damage(const std::filesystem::path& file);

}  // namespace baton::store
