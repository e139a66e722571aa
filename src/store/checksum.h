// In Baton's own etcd, each value ends in a checksum of its key and itself. etcd's database has none, so a bit that
// went bad on one disk would be served, and copied to every member that joins.
#pragma once

#include <string>
#include <string_view>

namespace baton::store {

std::string with_checksum(std::string_view key, std::string value);

enum class Checksum {
  // An earlier version wrote the value, or it is in an etcd that someone else operates.
  kAbsent,
  kRight,
  kWrong,
};
Checksum checksum_in(std::string_view key, std::string_view stored);

// Leaves a value as it is unless its checksum is right.
std::string without_checksum(std::string_view key, std::string stored);

}  // namespace baton::store
