// What the shim writes, made by hand.
#pragma once

#include <algorithm>
#include <string_view>

#include "qemu/pages/frame_reader.h"

namespace baton::qemu {

inline constexpr uint64_t kPageSize = 4096;

inline Packet packet_of(std::string_view block, const std::vector<uint64_t>& pages) {
  Packet packet{.magic = htobe32(Packet::kMagic),
                .version = htobe32(Packet::kVersion),
                .pages_allocated = htobe32(128),
                .normal_pages = htobe32(pages.size()),
                .payload_size = htobe32(pages.size() * kPageSize)};
  std::ranges::copy(block, packet.block.begin());
  std::ranges::transform(pages, packet.offsets.begin(), [](uint64_t page) { return htobe64(page * kPageSize); });
  return packet;
}

inline void add_packet(ByteQueue& to, const Packet& packet, std::string_view payload = "") {
  ByteQueue whole;
  whole.add(std::as_bytes(std::span(&packet, 1)));
  whole.add(std::as_bytes(std::span(payload)));
  to.add_frames(FrameKind::kPacket, whole.bytes());
}

inline void add_text(ByteQueue& to, FrameKind kind, std::string_view text) {
  to.add_frames(kind, std::as_bytes(std::span(text)));
}

// With the flag that QEMU writes after a sync.
inline void add_sync(ByteQueue& to, const std::string& before = "") {
  add_text(to, FrameKind::kMainAfterSync, before + std::string("\0\0\0\0\0\0\2\0", 8));
}

inline std::string_view text_of(const ByteQueue& queue) {
  return {reinterpret_cast<const char*>(queue.bytes().data()), queue.size()};
}

}  // namespace baton::qemu
