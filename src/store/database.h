// Reads and checks etcd's database file, or a snapshot of it, without etcd.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "etcd/mvcc/mvccpb/kv.pb.h"

namespace baton::store {

// Passes on each write that the file still holds, oldest first. Throws std::runtime_error, which says what it found,
// if the file cannot be read or is damaged.
void read_database(const std::filesystem::path& file,
                   const std::function<void(mvccpb::KeyValue& pair, bool erased)>& on_write);

// Empty if there is none.
std::string find_damage(const std::filesystem::path& file);

}  // namespace baton::store
