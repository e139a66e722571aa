// Calls the library's one-shot functions, which need no window of their own.
#include "transport/tcp/compression/codec.h"

#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "transport/compressor.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

size_t size_of(Parts parts) {
  size_t size = 0;
  for (const std::span<std::byte> part : parts) size += part.size();
  return size;
}

}  // namespace

// Counts the pairs of equal bytes. Random bytes have 511 on average, with a deviation of 23.
bool looks_compressible(Parts parts) {
  constexpr size_t kPlaces = 8;
  constexpr size_t kAtEachPlace = 64;
  constexpr size_t kMostPairsIfRandom = 640;
  const size_t stride = size_of(parts) / kPlaces;
  if (stride < kAtEachPlace) return false;
  std::array<uint16_t, 256> seen{};
  size_t pairs = 0;
  // Not at the starts of pages, where even encrypted data may have a header.
  size_t at = (stride - kAtEachPlace) / 3;
  for (const std::span<std::byte> part : parts) {
    for (; at < part.size(); at += stride) {
      for (const std::byte byte : part.subspan(at, std::min(kAtEachPlace, part.size() - at)))
        pairs += seen[std::to_integer<size_t>(byte)]++;
    }
    at -= part.size();
  }
  return pairs > kMostPairsIfRandom;
}

Encoder::Encoder() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx), copy_(kLargestCompressedChunk.count()) {
  if (!context_) throw std::bad_alloc();
  // This makes the library allocate the largest of its tables.
  std::array<std::byte, 256> ignored{};
  ZSTD_compressCCtx(context_.get(), ignored.data(), ignored.size(), copy_.data(), copy_.size(), kUsualLevel);
}

// The library reads its input more than once. If that changed meanwhile, pages that nobody wrote could arrive damaged.
size_t Encoder::compress(Parts parts, int level, std::span<std::byte> into) {
  const size_t size = size_of(parts);
  BATON_CHECK(size <= copy_.size());
  std::byte* end = copy_.data();
  for (const std::span<std::byte> part : parts) end = std::ranges::copy(part, end).out;
  const size_t result = ZSTD_compressCCtx(context_.get(), into.data(), into.size(), copy_.data(), size, level);
  return ZSTD_isError(result) ? 0 : result;
}

void expand(std::span<const std::byte> payload, Parts parts) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext{ZSTD_createDCtx(), ZSTD_freeDCtx};
  thread_local std::vector<std::byte> whole;
  if (!kContext) throw ConnectionError("there is no memory to expand a chunk");
  // The library would also take its formats from before 2016, with decoders that are no longer kept up.
  constexpr std::array kMagic{std::byte{0x28}, std::byte{0xb5}, std::byte{0x2f}, std::byte{0xfd}};
  if (payload.size() < kMagic.size() || !std::ranges::equal(payload.first(kMagic.size()), kMagic) ||
      ZSTD_findFrameCompressedSize(payload.data(), payload.size()) != payload.size()) {
    throw ConnectionError("garbled frame: a compressed chunk is not one Zstandard frame");
  }
  const size_t size = size_of(parts);
  BATON_CHECK(size <= kLargestCompressedChunk.count());
  // Not straight into the VM's state: the library reads back what it wrote, and the VM's process can write there too.
  if (whole.size() < size) whole.resize(size);
  const size_t result = ZSTD_decompressDCtx(kContext.get(), whole.data(), size, payload.data(), payload.size());
  if (result != size) {
    throw ConnectionError(fmt::format("garbled frame: a compressed chunk does not expand to its {} bytes: {}", size,
                                      ZSTD_isError(result) ? ZSTD_getErrorName(result) : "it is shorter"));
  }
  const std::byte* next = whole.data();
  for (const std::span<std::byte> part : parts) {
    std::copy_n(next, part.size(), part.data());
    next += part.size();
  }
}

}  // namespace baton::transport
