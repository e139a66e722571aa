// Frames entries, and checks them.
#include "simulation/journal/part.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <cstring>

namespace baton::journal {
namespace {

static_assert(std::endian::native == std::endian::little);

struct Header {
  uint32_t length = 0;
  // Without it, a damaged length could pass for an entry that was cut short.
  uint32_t inverted_length = 0;
  uint64_t checksum = 0;
};

}  // namespace

std::string to_bytes(const Entry& entry) {
  const std::string body = entry.SerializeAsString();
  const auto length = static_cast<uint32_t>(body.size());
  const Header header{length, ~length, XXH3_64bits(body.data(), body.size())};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + body;
}

std::optional<Entries> read_part(std::string_view bytes) {
  Entries entries;
  for (Header header; bytes.size() >= sizeof header; bytes.remove_prefix(header.length)) {
    std::memcpy(&header, bytes.data(), sizeof header);
    bytes.remove_prefix(sizeof header);
    if (header.length != ~header.inverted_length) return std::nullopt;
    if (header.length > bytes.size()) break;
    if (header.checksum != XXH3_64bits(bytes.data(), header.length) ||
        !entries.Add()->ParseFromArray(bytes.data(), static_cast<int>(header.length))) {
      return std::nullopt;
    }
  }
  // A part is created with its first entry whole.
  if (entries.empty() || !entries[0].compacts()) return std::nullopt;
  return entries;
}

}  // namespace baton::journal
