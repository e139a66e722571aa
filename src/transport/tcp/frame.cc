// Writes and reads a frame's two lengths and its header.
#include "transport/tcp/frame.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "base/check.h"

namespace baton::transport {

void append_header(const peer::Frame& frame, std::string& out) {
  const size_t header_size = frame.ByteSizeLong();
  BATON_CHECK(frame.chunk().bytes() <= kLargestPayload.count());
  const size_t start = out.size();
  out.resize(start + 8 + header_size);
  auto* at = reinterpret_cast<unsigned char*>(out.data() + start);
  boost::endian::store_big_u32(at, static_cast<uint32_t>(header_size));
  boost::endian::store_big_u32(at + 4, static_cast<uint32_t>(frame.chunk().bytes()));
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
  peer::Frame frame;
  if (!frame.ParseFromString(header_)) throw ConnectionError("garbled frame: its header cannot be parsed");
  if (frame.kind_case() == peer::Frame::KIND_NOT_SET) throw ConnectionError("garbled frame: it is of no known kind");
  const uint32_t payload = boost::endian::load_big_u32(lengths_.data() + 4);
  if (payload != frame.chunk().bytes()) {
    throw ConnectionError(fmt::format("garbled frame: its payload is {} bytes, but its header describes {}", payload,
                                      frame.chunk().bytes()));
  }
  return frame;
}

}  // namespace baton::transport
