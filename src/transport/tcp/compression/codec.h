// Compresses and expands one chunk's payload with Zstandard. No chunk depends on another, and there is no dictionary,
// so the size of one VM's chunk says nothing of any other's.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

struct ZSTD_CCtx_s;

namespace baton::transport {

// Where a payload lies in a VM's state, in order.
using Parts = std::span<const std::span<std::byte>>;

// From a sample of 512 bytes, in about a microsecond. Encrypted and compressed data fail it, and so does a tiny chunk.
bool looks_compressible(Parts parts);

// For one thread at a time.
class Encoder {
 public:
  // It allocates all that it will need. Throws std::bad_alloc.
  Encoder();

  // Returns the size of the result, or 0 if that does not fit `into`. The guest may be writing to `parts`.
  size_t compress(Parts parts, int level, std::span<std::byte> into);

  static constexpr int kFastestLevel = -3;
  static constexpr int kUsualLevel = 1;

 private:
  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> context_;
  std::vector<std::byte> copy_;
};

// Throws ConnectionError unless `payload` fills `parts` exactly. It writes nowhere else, whatever the payload says.
void expand(std::span<const std::byte> payload, Parts parts);

}  // namespace baton::transport
