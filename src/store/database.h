// Reads and checks etcd's database file, or a snapshot of it, without etcd.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "etcd/mvcc/mvccpb/kv.pb.h"

namespace baton::store {

// Passes on each write that the file still holds, oldest first. Throws std::runtime_error, which says what it found,
// if the file cannot be read or is damaged. Returns the index of the last entry of the log that the file has taken in.
uint64_t read_database(const std::filesystem::path& file,
                       const std::function<void(mvccpb::KeyValue& pair, bool erased)>& on_write);

// Empty if there is none. `last_index` is that of the log beside it, if etcd is stopped.
std::string find_damage(const std::filesystem::path& file, uint64_t last_index = UINT64_MAX);

}  // namespace baton::store
