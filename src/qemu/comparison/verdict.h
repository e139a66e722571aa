// Says where a guest's memory came to differ, as far as the digests show it and no further.
#pragma once

#include <optional>

#include "qemu/comparison/memory_digest.h"

namespace baton::qemu {

// If the memory went apart from QEMU's stream: PageHashes::digest() at each end.
struct PagesDigests {
  // Of each page as it was when QEMU last named it.
  uint64_t named = 0;
  uint64_t landed = 0;
};

// Both throw handover::CorruptState. This one is for a guest without compare_memory.
void require_same_pages(PagesDigests pages);
// `here` must be complete, and `stream_digest` is that of the stream as it arrived.
void require_same_memory(const MemoryDigest& here, const vm::MemorySummary& source, uint64_t stream_digest,
                         std::optional<PagesDigests> pages);

}  // namespace baton::qemu
