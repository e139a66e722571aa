// Wraps XXH3.
#include "simulation/vm/base/hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <cinttypes>
#include <cstring>

namespace baton::sim {

// It gives the same values at twice the speed. AVX-512 is no faster (journal/fast-hosts.md).
uint64_t hash_with_avx2(const void* bytes, size_t size, uint64_t seed);

uint64_t hash(std::span<const std::byte> bytes, uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return hash_with_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t hash(const google::protobuf::MessageLite& message, uint64_t seed) {
  const std::string bytes = message.SerializeAsString();
  return hash(std::as_bytes(std::span(bytes)), seed);
}

std::string pack(const google::protobuf::MessageLite& message) {
  const std::string body = message.SerializeAsString();
  const uint64_t checksum = hash(std::as_bytes(std::span(body)), 0);
  return std::string(reinterpret_cast<const char*>(&checksum), sizeof checksum) + body;
}

bool unpack(std::string_view packed, google::protobuf::Message& message) {
  uint64_t checksum = 0;
  if (packed.size() < sizeof checksum) return false;
  std::memcpy(&checksum, packed.data(), sizeof checksum);
  const std::string_view body = packed.substr(sizeof checksum);
  if (checksum != hash(std::as_bytes(std::span(body)), 0) ||
      !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return false;
  }
  message.DiscardUnknownFields();
  return true;
}

std::string to_hex(uint64_t digest) {
  std::array<char, 17> text{};
  std::snprintf(text.data(), text.size(), "%016" PRIx64, digest);
  return text.data();
}

}  // namespace baton::sim
