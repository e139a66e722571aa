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
  for (; !queue_.empty(); queue_.pop_front(), written_ = {}) {
    const Outgoing& frame = queue_.front();
    while (written_.part <= frame.payload.size()) {
      if (!write_some(frame, stream)) return;
    }
    held_ -= memory_of(frame);
  }
}

// Scattered pages share a TLS record. A header does not, so that the records of a long run begin where pages do.
bool Outbox::write_some(const Outgoing& frame, Stream& stream) {
  constexpr size_t kMostPieces = 4;
  std::array<std::span<const std::byte>, kMostPieces> pieces;
  size_t count = 0;
  Position next = written_;
  const size_t last_part = next.part == 0 ? 0 : frame.payload.size();
  for (size_t room = Stream::kLargestWrite; room > 0 && count < kMostPieces && next.part <= last_part;) {
    const auto part = next.part == 0 ? std::as_bytes(std::span{frame.header}) : frame.payload[next.part - 1];
    const size_t size = std::min(room, part.size() - next.offset);
    if (size > 0) pieces[count++] = part.subspan(next.offset, size);
    room -= size;
    next = next.offset + size == part.size() ? Position{next.part + 1, 0} : Position{next.part, next.offset + size};
  }
  if (count > 0 && stream.write(std::span{pieces}.first(count)) == 0) return false;
  written_ = next;
  return true;
}

}  // namespace baton::transport
