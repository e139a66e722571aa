// Writes and reads a frame's two lengths and its header.
#include "transport/tcp/wire/frame.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "hypervisor/peer_messages.h"
#include "security/parse_cost.h"
#include "transport/compressor.h"

namespace baton::transport {
namespace {

constexpr Bytes kLargestParsedHeader = kLargestHeader + 64_KiB;
// A header that is shorter cannot come near that.
constexpr Bytes kHarmlessHeader = 1_KiB;
// A controller keeps no more of a failure.
constexpr size_t kLongestExplanation = 1536;
constexpr int kMostDevices = 256;
// Longer than any pause budget, and short enough to add up.
constexpr uint64_t kLongestWaitUs = 3'600'000'000;

// Protobuf refuses a string that ends in half of a UTF-8 character.
void cut_short(std::string& text) {
  if (text.size() <= kLongestExplanation) return;
  size_t size = kLongestExplanation;
  while (size > 0 && (static_cast<unsigned char>(text[size]) & 0xc0U) == 0x80U) --size;
  text.resize(size);
}

void enforce_bounds(peer::Frame& frame) {
  if (frame.vm().size() > kLargestGreeting.count()) throw ConnectionError("garbled frame: it names no valid VM");
  if (const peer::Chunk& chunk = frame.chunk(); chunk.compressed_bytes() != 0) {
    if (chunk.compressed_bytes() >= chunk.bytes() || Bytes{chunk.bytes()} > kLargestCompressedChunk) {
      throw ConnectionError(fmt::format("garbled frame: a chunk of {} bytes cannot be compressed to {}", chunk.bytes(),
                                        chunk.compressed_bytes()));
    }
  }
  if (frame.abort().has_failure()) {
    v1::Failure& failure = *frame.mutable_abort()->mutable_failure();
    cut_short(*failure.mutable_detail());
    cut_short(*failure.mutable_advice());
    failure.mutable_devices()->Truncate(std::min(failure.devices_size(), kMostDevices));
  }
  if (frame.has_turn_request()) {
    peer::TurnRequest& request = *frame.mutable_turn_request();
    request.set_transfer_us(std::min(request.transfer_us(), kLongestWaitUs));
    request.set_budget_us(std::min(request.budget_us(), kLongestWaitUs));
  }
  if (frame.has_turn()) {
    peer::Turn& turn = *frame.mutable_turn();
    turn.set_queue_us(std::min(turn.queue_us(), kLongestWaitUs));
    turn.set_lateness_us(std::min(turn.lateness_us(), kLongestWaitUs));
  }
}

}  // namespace

void append_header(const peer::Frame& frame, std::string& out) {
  const size_t header_size = frame.ByteSizeLong();
  BATON_CHECK(frame.chunk().bytes() <= kLargestPayload.count());
  const size_t start = out.size();
  out.resize(start + 8 + header_size);
  auto* at = reinterpret_cast<unsigned char*>(out.data() + start);
  boost::endian::store_big_u32(at, static_cast<uint32_t>(header_size));
  boost::endian::store_big_u32(at + 4, static_cast<uint32_t>(wire_bytes(frame.chunk())));
  frame.SerializeWithCachedSizesToArray(at + 8);
}

std::span<std::byte> HeaderDecoder::space() {
  if (have_ < kLengthsSize) return std::as_writable_bytes(std::span{lengths_}).subspan(have_);
  return std::as_writable_bytes(std::span{header_}).subspan(have_ - kLengthsSize);
}

std::optional<peer::Frame> HeaderDecoder::filled(size_t count) {
  BATON_CHECK(count > 0 && count <= space().size());
  have_ += count;
  if (have_ == kLengthsSize) begin_header();
  if (have_ < kLengthsSize + header_.size()) return std::nullopt;

  peer::Frame frame = parse();
  last_size_ = Bytes{header_.size()};
  have_ = 0;
  header_.clear();
  // A rare large header should not stay with an idle connection.
  if (header_.capacity() > (8_KiB).count()) header_.shrink_to_fit();
  return frame;
}

void HeaderDecoder::begin_header() {
  const Bytes header{boost::endian::load_big_u32(lengths_.data())};
  const Bytes payload{boost::endian::load_big_u32(lengths_.data() + 4)};
  if (header > largest_) {
    throw ConnectionError(
        fmt::format("oversized frame: its header is {}, and the limit is {}", to_string(header), to_string(largest_)));
  }
  if (payload > kLargestPayload) {
    throw ConnectionError(fmt::format("oversized frame: its payload is {}, and the limit is {}", to_string(payload),
                                      to_string(kLargestPayload)));
  }
  header_.resize(header.count());
}

peer::Frame HeaderDecoder::parse() const {
  if (header_.size() > kHarmlessHeader.count() &&
      !security::parses_within(header_, *peer::Frame::descriptor(), kLargestParsedHeader)) {
    throw ConnectionError("oversized frame: its header is garbled, or has too many parts");
  }
  peer::Frame frame;
  if (!frame.ParseFromString(header_)) throw ConnectionError("garbled frame: its header cannot be parsed");
  if (frame.kind_case() == peer::Frame::KIND_NOT_SET) throw ConnectionError("garbled frame: it is of no known kind");
  const uint32_t payload = boost::endian::load_big_u32(lengths_.data() + 4);
  if (payload != wire_bytes(frame.chunk())) {
    throw ConnectionError(fmt::format("garbled frame: its payload is {} bytes, but its header describes {}", payload,
                                      wire_bytes(frame.chunk())));
  }
  // This costs more than parsing does. Most frames are of kinds that nothing keeps.
  const bool fleeting = frame.has_chunk() || frame.has_received() || frame.has_loading();
  if (!fleeting || header_.size() > kHarmlessHeader.count()) frame.DiscardUnknownFields();
  enforce_bounds(frame);
  return frame;
}

}  // namespace baton::transport
