// The format of a journal's files. A part is a row of entries, of which the first compacts.
//
// Before each entry are its length (4 bytes), that length inverted (4) and the entry's XXH3 (8), all little-endian.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "baton/journal.pb.h"

namespace baton::journal {

using Entries = google::protobuf::RepeatedPtrField<Entry>;

std::string to_bytes(const Entry& entry);

// Absent if the part is damaged. An entry that the end of the file cuts short was never confirmed, and is left out.
std::optional<Entries> read_part(std::string_view bytes);

// How many inputs they stand for.
inline uint64_t length_of(const Entries& entries) {
  return entries.empty() ? 0 : entries.rbegin()->to();
}

}  // namespace baton::journal
