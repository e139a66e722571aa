// Feeds a peer's bytes to the reader of TLS records: as they are, and sealed with the right key, as a host that was
// taken over could. The input's first byte is then the record's type, or 0 to have the type found within it.
#include <vector>

#include "base/check.h"
#include "transport/tcp/wire/frame.h"
#include "transport/tcp/wire/records.h"

namespace baton::transport {
namespace {

constexpr RecordKeys::Secret kSecret{1};

// Returns whether it had content.
bool open(std::vector<std::byte> wire) try {
  const std::optional<Records::Opened> opened = Records(kSecret, kSecret).open(wire);
  if (!opened || opened->content.empty()) return false;
  BATON_CHECK(opened->size <= wire.size() && opened->content.size() <= Records::kLargestContent);
  BATON_CHECK(&opened->content.front() > wire.data() && &opened->content.back() < wire.data() + opened->size);
  return true;
} catch (const ConnectionError&) {
  return false;
}

void fuzz(std::span<const std::byte> input) {
  if (input.empty() || input.size() > 2 * Records::kLargestContent) return;
  BATON_CHECK(!open({input.begin(), input.end()}));

  const size_t body = input.size() + RecordKeys::kTagSize;
  std::vector wire{std::byte{23}, std::byte{3}, std::byte{3}, std::byte(body >> 8), std::byte(body)};
  const size_t header = wire.size();
  wire.resize(header + body);
  RecordKeys(RecordKeys::Use::kSealing, kSecret)
      .seal(std::span{wire}.first(header), std::array{input.subspan(1)}, input[0], std::span{wire}.subspan(header));
  const bool is_data = input[0] == wire[0] && input.size() > 1 && input.size() <= Records::kLargestContent + 1;
  BATON_CHECK(open(wire) == is_data || input[0] == std::byte{0});
}

}  // namespace
}  // namespace baton::transport

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  baton::transport::fuzz(std::as_bytes(std::span{data, size}));
  return 0;
}
