// Feeds a peer's bytes to the header decoder. It must find the same frames however the bytes are cut up, and
// each must survive being sent on.
#include <cstring>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

// Each frame as it would be sent, up to the first that is refused. Payloads are left out of `bytes`.
std::vector<std::string> decode(std::string_view bytes, size_t piece) {
  std::vector<std::string> frames;
  HeaderDecoder decoder{kLargestHeader};
  try {
    while (!bytes.empty()) {
      BATON_CHECK(!decoder.space().empty() && decoder.space().size() <= kLargestHeader.count());
      const size_t count = std::min({piece, bytes.size(), decoder.space().size()});
      std::memcpy(decoder.space().data(), bytes.data(), count);
      bytes.remove_prefix(count);
      if (const auto frame = decoder.filled(count)) append_header(*frame, frames.emplace_back());
    }
  } catch (const ConnectionError&) {
    // The link would end here.
  }
  return frames;
}

}  // namespace
}  // namespace baton::transport

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using baton::transport::decode;
  google::protobuf::SetLogHandler(nullptr);
  const std::string_view bytes{reinterpret_cast<const char*>(data), size};
  const std::vector<std::string> frames = decode(bytes, SIZE_MAX);
  BATON_CHECK(decode(bytes, 1 + size % 7) == frames);
  for (const std::string& frame : frames) BATON_CHECK(decode(frame, SIZE_MAX) == std::vector{frame});
  return 0;
}
