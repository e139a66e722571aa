// A value is followed by a fixed mark and a hash. Either shows that it has a checksum, so damage to one is noticed too.
#include "store/checksum.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/unknown_field_set.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>

namespace baton::store {
namespace {

constexpr std::string_view kMark{"\0\0\xba\x70", 4};
using Hash = boost::endian::little_uint64_buf_t;
constexpr size_t kTrailerSize = kMark.size() + sizeof(Hash);

Hash hash_of(std::string_view key, std::string_view value) {
  return Hash{XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()))};
}

std::string_view bytes_of(const Hash& hash) {
  return {reinterpret_cast<const char*>(hash.data()), sizeof hash};
}

}  // namespace

std::string with_checksum(std::string_view key, std::string value) {
  const Hash hash = hash_of(key, value);
  value.append(kMark).append(bytes_of(hash));
  return value;
}

Checksum checksum_in(std::string_view key, std::string_view stored) {
  if (stored.size() < kTrailerSize) return Checksum::kAbsent;
  const std::string_view value = stored.substr(0, stored.size() - kTrailerSize);
  const bool marked = stored.substr(value.size()).starts_with(kMark);
  const bool matches = stored.ends_with(bytes_of(hash_of(key, value)));
  if (marked != matches) return Checksum::kWrong;
  return marked ? Checksum::kRight : Checksum::kAbsent;
}

bool needs_checksum(std::string_view key) {
  // As in control/state/keys.h.
  constexpr std::string_view kPrefixes[] = {"state/", "journal/", "length/", "epoch/", "run/", "timeline", "restoring"};
  return key == kChecksumsKey ||
         std::ranges::any_of(kPrefixes, [&](std::string_view prefix) { return key.starts_with(prefix); });
}

bool is_sound(std::string_view key, std::string_view stored) {
  const Checksum checksum = checksum_in(key, stored);
  return checksum == Checksum::kRight || (checksum == Checksum::kAbsent && !needs_checksum(key));
}

bool is_from_before_checksums(std::string_view key, const std::string& stored) {
  const auto is_text = [](char each) { return absl::ascii_isprint(each) || absl::ascii_isspace(each); };
  return checksum_in(key, stored) == Checksum::kAbsent &&
         (std::ranges::all_of(stored, is_text) || google::protobuf::UnknownFieldSet{}.ParseFromString(stored));
}

std::string without_checksum(std::string_view key, std::string stored) {
  if (checksum_in(key, stored) == Checksum::kRight) stored.resize(stored.size() - kTrailerSize);
  return stored;
}

}  // namespace baton::store
