// A copy for bytes that this processor will not read again. journal/fast-hosts.md has the measurements.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace baton {

// An ordinary store first fetches the cache line that it overwrites, which doubles the traffic to memory. The C library
// avoids that only in copies of many megabytes.
inline void streaming_copy(std::span<const std::byte> from, std::byte* to) {
  size_t done = 0;
#ifdef __SSE2__
  constexpr size_t kLine = 64;
  // The processor's own prefetching stops at the end of each page.
  constexpr size_t kAhead = 4096;
  done = std::min<size_t>(-reinterpret_cast<uintptr_t>(to) % kLine, from.size());
  std::copy_n(from.data(), done, to);
  for (; from.size() - done >= kLine; done += kLine) {
    if (from.size() - done > kAhead) __builtin_prefetch(&from[done + kAhead], /*write=*/0, /*locality=*/2);
    for (size_t at = done; at < done + kLine; at += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                       _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(from.data() + at)));
    }
  }
  // Whoever is told of the bytes next must see them.
  _mm_sfence();
#endif
  std::copy_n(from.data() + done, from.size() - done, to + done);
}

}  // namespace baton
