// The bytes of a frame.
#include "transport/tcp/frame.h"

#include <cstring>

#include "tests/transport/tcp/rig.h"

namespace baton::transport {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::vector<peer::Frame> decode(std::string_view bytes, size_t piece = SIZE_MAX) {
  HeaderDecoder decoder{kLargestHeader};
  std::vector<peer::Frame> frames;
  while (!bytes.empty()) {
    const size_t count = std::min({piece, bytes.size(), decoder.space().size()});
    std::memcpy(decoder.space().data(), bytes.data(), count);
    bytes.remove_prefix(count);
    if (auto frame = decoder.filled(count)) frames.push_back(*frame);
  }
  return frames;
}

void expect_refusal(const std::string& bytes, const std::string& reason) {
  EXPECT_THAT([&] { decode(bytes); }, ThrowsMessage<ConnectionError>(HasSubstr(reason)));
}

TEST(Frame, IsTwoBigEndianLengthsAndThenTheHeader) {
  std::string bytes;
  append_header(chunk({5, 1}), bytes);
  EXPECT_EQ(bytes, "\0\0\0\x0f\0\0\x10\0"s + "\x0a\x02vm\x10\x01\x62\x07\x08\x80\x20\x12\x02\x05\x01");
}

TEST(Frame, DecodesFromPiecesOfAnySize) {
  std::string bytes;
  for (const uint64_t stamp : {1, 1 << 20}) append_header(ping(stamp), bytes);
  for (size_t piece = 1; piece <= bytes.size(); ++piece) {
    const auto frames = decode(bytes, piece);
    ASSERT_EQ(frames.size(), 2) << piece;
    EXPECT_EQ(frames[1].ping().stamp(), 1 << 20);
  }
}

TEST(Frame, IsRefusedAsOversizedOnItsLengthsAlone) {
  expect_refusal(lengths(UINT32_MAX, 0), "oversized frame: its header");
  expect_refusal(lengths(4, UINT32_MAX), "oversized frame: its payload");
}

TEST(Frame, IsRefusedIfItsHeaderIsNotAFrame) {
  expect_refusal(lengths(3, 0) + "\xff\xff\xff", "cannot be parsed");
  expect_refusal(lengths(0, 0), "no known kind");
}

TEST(Frame, IsRefusedIfItsPayloadIsNotWhatItsHeaderDescribes) {
  for (const peer::Frame& frame : {ping(1), chunk({0, 1})}) {
    const std::string header = frame.SerializeAsString();
    expect_refusal(lengths(static_cast<uint32_t>(header.size()), 9) + header, "its payload is 9 bytes");
  }
}

}  // namespace
}  // namespace baton::transport
