// Feeds a peer's bytes to the decoder of compressed chunks: as they are, and as damage to a sound payload. Each part of
// the VM's state is an allocation of its own, so that the sanitizer sees a write past any of them.
#include <algorithm>
#include <vector>

#include "base/check.h"
#include "transport/tcp/compression/codec.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

using Buffer = std::vector<std::byte>;

// Empty if it is refused, which must leave the state as it was.
Buffer expanded(std::span<const std::byte> payload, size_t size) {
  Buffer front(size / 3);
  Buffer back(size - front.size());
  const std::array parts{std::span{front}, std::span{back}};
  bool refused = false;
  try {
    expand(payload, parts);
  } catch (const ConnectionError&) {
    refused = true;
  }
  front.insert(front.end(), back.begin(), back.end());
  BATON_CHECK(!refused || front == Buffer(size));
  return refused ? Buffer{} : front;
}

void fuzz(std::span<const std::byte> input) {
  static Encoder encoder;
  constexpr size_t kRepeats = 5;
  if (input.size() < 3 || input.size() > 65536) return;
  const auto number = [&](size_t at) {
    return std::to_integer<size_t>(input[at]) << 8 | std::to_integer<size_t>(input[at + 1]);
  };
  expanded(input.subspan(2), 1 + number(0));

  Buffer state;
  for (size_t repeat = 0; repeat < kRepeats; ++repeat) state.insert(state.end(), input.begin(), input.end());
  Buffer payload(state.size() + 64);
  const int level = number(0) % 2 == 0 ? Encoder::kFastestLevel : Encoder::kUsualLevel;
  payload.resize(encoder.compress(std::array{std::span{state}}, level, payload));
  BATON_CHECK(expanded(payload, state.size()) == state);
  BATON_CHECK(expanded(payload, state.size() - 1).empty() && expanded(payload, state.size() + 1).empty());
  for (size_t at = 0; at + 2 < std::min<size_t>(input.size(), 24); at += 3) {
    payload[number(at) % payload.size()] ^= input[at + 2];
    expanded(payload, state.size());
  }
}

}  // namespace
}  // namespace baton::transport

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  baton::transport::fuzz(std::as_bytes(std::span{data, size}));
  return 0;
}
