// In Baton's own etcd, each value ends in a checksum of its key and itself. etcd's database has none, so a bit that
// went bad on one disk would be served, and copied to every member that joins.
#pragma once

#include <string>
#include <string_view>

namespace baton::store {

// A member puts this key once every value has a checksum. Clients use no store that lacks it.
inline constexpr char kChecksumsKey[] = "checksums";

std::string with_checksum(std::string_view key, std::string value);

enum class Checksum { kAbsent, kRight, kWrong };
Checksum checksum_in(std::string_view key, std::string_view stored);

// False for a key that is not Baton's. What somebody else has put there may be anything, and is on every disk.
bool needs_checksum(std::string_view key);
// Whether a value may be used: its checksum is right, or it neither has nor needs one.
bool is_sound(std::string_view key, std::string_view stored);
// Only for a store that lacks kChecksumsKey. Each old value is text or a protobuf message. Most damage leaves neither,
// and must not be given a checksum.
bool is_from_before_checksums(std::string_view key, const std::string& stored);

// Leaves a value as it is unless its checksum is right.
std::string without_checksum(std::string_view key, std::string stored);

}  // namespace baton::store
