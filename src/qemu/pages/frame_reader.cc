// Trusts no length.
#include "qemu/pages/frame_reader.h"

#include <cstring>

namespace baton::qemu {
namespace {

// A full packet of QEMU's has a little over half of this.
constexpr size_t kLargestFrame = 1 << 20;

}  // namespace

void ByteQueue::add(std::span<const std::byte> more) {
  if (taken_ >= size()) {
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(taken_));
    taken_ = 0;
  }
  bytes_.insert(bytes_.end(), more.begin(), more.end());
}

void ByteQueue::add_frames(FrameKind kind, std::span<const std::byte> payload) {
  do {
    const FrameHeader header{kind, static_cast<uint32_t>(std::min(payload.size(), kLargestFrame))};
    add(std::as_bytes(std::span(&header, 1)));
    add(payload.first(header.length));
    payload = payload.subspan(header.length);
  } while (!payload.empty());
}

std::optional<FrameReader::Frame> FrameReader::next() {
  FrameHeader header{};
  if (queue_.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, queue_.bytes().data(), sizeof header);
  if (header.length > kLargestFrame) throw GarbledFrame("a frame is too long");
  if (queue_.size() - sizeof header < header.length) return std::nullopt;
  const Frame frame{header.kind, queue_.bytes().subspan(sizeof header, header.length)};
  queue_.drop(sizeof header + header.length);
  return frame;
}

}  // namespace baton::qemu
