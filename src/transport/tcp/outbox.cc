// Queues frames, and writes them a piece at a time.
#include "transport/tcp/outbox.h"

#include <fmt/format.h>

#include "base/check.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

constexpr std::array<std::byte, 16384> kZeros{};

Bytes memory_of(const Outgoing& frame) {
  return Bytes{frame.header.size() + std::span(frame.payload).size_bytes()};
}

}  // namespace

Outgoing Outgoing::of(const peer::Frame& frame) {
  Outgoing outgoing{.urgent = frame.has_grant() || frame.has_prepared()};
  append_header(frame, outgoing.header);
  for (size_t left = frame.chunk().bytes(); left > 0; left -= outgoing.payload.back().size()) {
    outgoing.payload.push_back(std::span{kZeros}.first(std::min(left, kZeros.size())));
  }
  return outgoing;
}

Outgoing Outgoing::of(const peer::Frame& frame, std::shared_ptr<hypervisor::SharedState> state) {
  const auto parts = state ? state->locate(frame.chunk()) : std::vector<std::span<std::byte>>{};
  if (parts.empty()) {
    peer::Frame padding;
    padding.mutable_chunk()->set_bytes(frame.chunk().bytes());
    return of(padding);
  }
  Outgoing outgoing{.payload = {parts.begin(), parts.end()}, .owner = std::move(state)};
  append_header(frame, outgoing.header);
  return outgoing;
}

Outgoing Outgoing::of(const peer::Frame& frame, Compressed payload) {
  BATON_CHECK(!payload.bytes.empty() && payload.bytes.size() == frame.chunk().compressed_bytes());
  Outgoing outgoing{.payload = {payload.bytes}, .owner = std::move(payload.owner)};
  append_header(frame, outgoing.header);
  return outgoing;
}

void Outgoing::corrupt() {
  if (payload.empty() || payload.front().empty()) return;
  header.push_back(static_cast<char>(payload.front().front() ^ std::byte{1}));
  payload.front() = payload.front().subspan(1);
}

void Outbox::push(Outgoing frame) {
  held_ += memory_of(frame);
  if (held_ > kLimit) {
    throw ConnectionError(fmt::format("the peer is not reading: {} of frames are waiting for it", to_string(held_)));
  }
  if (queue_.empty() || !queue_.back().payload.empty()) {
    queue_.push_back(std::move(frame));
    return;
  }
  // Headers with nothing between them share a TLS record.
  Outgoing& last = queue_.back();
  last.header += frame.header;
  last.payload = std::move(frame.payload);
  last.owner = std::move(frame.owner);
}

void Outbox::write_to(Stream& stream) {
  for (; !queue_.empty(); queue_.pop_front(), part_ = 0) {
    const Outgoing& frame = queue_.front();
    for (; part_ <= frame.payload.size(); ++part_, offset_in_part_ = 0) {
      const auto part = part_ == 0 ? std::as_bytes(std::span{frame.header}) : frame.payload[part_ - 1];
      while (offset_in_part_ < part.size()) {
        const size_t count = stream.write(part.subspan(offset_in_part_));
        if (count == 0) return;
        offset_in_part_ += count;
      }
    }
    held_ -= memory_of(frame);
  }
}

}  // namespace baton::transport
