// Checksums: of bytes, and on messages that are stored or sent.
#pragma once

#include <google/protobuf/message.h>

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

namespace baton::sim {

uint64_t hash(std::span<const std::byte> bytes, uint64_t seed);
uint64_t hash(const google::protobuf::MessageLite& message, uint64_t seed);

// A message behind its checksum.
std::string pack(const google::protobuf::MessageLite& message);
// False if it is damaged.
// Unknown fields are dropped: another host may have made the bytes, and nothing bounds what is in those.
bool unpack(std::string_view packed, google::protobuf::Message& message);

// As the history writes a digest.
std::string to_hex(uint64_t digest);

}  // namespace baton::sim
