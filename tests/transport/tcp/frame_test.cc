// The bytes of a frame.
#include "transport/tcp/wire/frame.h"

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

TEST(Frame, IsRefusedIfItsHeaderWouldBeHugeOnceParsed) {
  peer::Frame frame;
  for (int i = 0; i < 100'000; ++i) frame.mutable_loading()->add_devices();
  std::string bytes;
  append_header(frame, bytes);
  ASSERT_LT(bytes.size(), kLargestHeader.count());
  expect_refusal(bytes, "too many parts");
}

// Protobuf would build every element before it noticed.
TEST(Frame, IsRefusedUnparsedIfAPartRunsPastTheEndOfWhatHoldsIt) {
  // An Abort of 6 bytes. Its Failure says that it has 2 MiB, and its first field lies across the Abort's end.
  std::string header{"\xaa\x01\x06\x0a\xff\xff\x7f\xf8\x7f\x01"};
  for (int i = 0; i < 100'000; ++i) header += "\xfb\x7f\xfc\x7f";  // Empty groups.
  expect_refusal(lengths(static_cast<uint32_t>(header.size()), 0) + header, "too many parts");
}

TEST(Frame, HoldsTheLargestThatAnHonestHostSends) {
  peer::Frame finish;
  finish.mutable_finish()->mutable_machine_state()->resize((272_KiB).count());
  finish.mutable_finish()->mutable_stream_ends()->Resize(256, UINT64_MAX);
  peer::Frame scattered = chunk({});
  for (uint64_t page = 0; page < kLargestPayload.count() / kPageSize; ++page) {
    scattered.mutable_chunk()->add_pages(UINT32_MAX - 2 * page);
    scattered.mutable_chunk()->add_pages(1);
  }
  std::string bytes;
  append_header(scattered, bytes);
  EXPECT_LT(bytes.size(), kLargestChunkHeader.count());
  append_header(finish, bytes);
  EXPECT_EQ(decode(bytes).size(), 2);
}

TEST(Frame, KeepsNeitherALongExplanationNorAnUnknownField) {
  peer::Frame frame;
  v1::Failure& failure = *frame.mutable_abort()->mutable_failure();
  failure.set_detail("x");
  for (int i = 0; i < 50'000; ++i) failure.mutable_detail()->append("é");
  failure.set_advice(failure.detail());
  failure.mutable_devices()->Resize(10'000, 1);
  v1::Failure::GetReflection()->MutableUnknownFields(&failure)->AddLengthDelimited(99, std::string(100'000, 'x'));
  std::string bytes;
  append_header(frame, bytes);

  const std::string kept = decode(bytes).at(0).SerializeAsString();
  EXPECT_LT(kept.size(), 4096);
  EXPECT_TRUE(frame.ParseFromString(kept)) << "a character was cut in half";
}

}  // namespace
}  // namespace baton::transport
