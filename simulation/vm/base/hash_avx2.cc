// XXH3 again, compiled for AVX2. Include nothing else here: the linker might keep this file's copy of an inline
// function.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace baton::sim {

uint64_t hash_with_avx2(const void* bytes, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}

}  // namespace baton::sim
