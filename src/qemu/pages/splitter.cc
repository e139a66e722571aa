// The formats are those of migration/multifd.h and migration/ram.c in QEMU.
#include "qemu/pages/splitter.h"

#include <cstring>

#include "hypervisor/shape.h"

namespace baton::qemu {
namespace {

constexpr uint64_t kPage = hypervisor::kPage.count();
// MultiFDInit_t, with which each channel begins.
constexpr size_t kGreetingSize = 64;
// RAM_SAVE_FLAG_PAGE and RAM_SAVE_FLAG_MULTIFD_FLUSH.
constexpr uint64_t kPageRecord = 0x08;
constexpr uint64_t kFlushRecord = 0x200;
// A machine's firmware and tables come to a few MiB.
constexpr size_t kMostCarried = 64 << 20;

void require(bool condition, const char* what_is_wrong) {
  if (!condition) throw GarbledFrame(what_is_wrong);
}

template <typename Value>
std::span<const std::byte> bytes_of(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

}  // namespace

Splitter::Splitter(std::string guest_block, uint64_t guest_pages, std::function<void(hypervisor::Run)> on_named)
    : guest_block_(std::move(guest_block)), guest_pages_(guest_pages), on_named_(std::move(on_named)) {}

void Splitter::add(std::span<const std::byte> bytes) {
  reader_.add(bytes);
  while (const std::optional<FrameReader::Frame> frame = reader_.next()) {
    switch (frame->kind) {
      case FrameKind::kMain:
        stream_.add_frames(kind_, frame->payload);
        break;
      case FrameKind::kMainAfterSync:
        on_sync(frame->payload);
        break;
      case FrameKind::kPacket:
        on_packet(frame->payload);
        break;
      case FrameKind::kDiscarded:
        on_discarded(frame->payload);
        break;
      default:
        throw GarbledFrame("a frame is of an unknown kind");
    }
  }
}

void Splitter::on_packet(std::span<const std::byte> bytes) {
  Packet packet{};
  require(bytes.size() == kGreetingSize || bytes.size() >= sizeof packet, "a packet has an unknown size");
  std::memcpy(&packet, bytes.data(), std::min(bytes.size(), sizeof packet));
  require(packet.is_known(), "a packet is of an unknown version");
  if (bytes.size() == kGreetingSize) return;

  const std::span<const std::byte> payload = bytes.subspan(sizeof packet);
  const uint32_t count = be32toh(packet.normal_pages);
  require(be32toh(packet.flags) <= Packet::kSync && packet.zero_pages == 0, "a packet uses an unknown feature");
  require(count <= packet.offsets.size() && be32toh(packet.payload_size) == count * kPage, "a packet's sizes disagree");
  require(packet.block.back() == 0, "a block's name has no end");
  const std::span<uint64_t> offsets = std::span(packet.offsets).first(count);
  for (uint64_t& offset : offsets) {
    offset = be64toh(offset);
    require(offset % kPage == 0, "a packet names part of a page");
  }
  const std::string_view block = packet.block.data();
  require(payload.size() == (block == guest_block_ ? 0 : count * kPage), "a packet's payload has the wrong size");
  block == guest_block_ ? name_pages(offsets) : carry_pages(block, offsets, payload);
}

void Splitter::name_pages(std::span<const uint64_t> offsets) {
  hypervisor::Run run;
  for (const uint64_t offset : offsets) {
    const uint64_t page = offset / kPage;
    require(page < guest_pages_, "a packet names a page that the guest does not have");
    if (page != run.end() && run.count > 0) on_named_(std::exchange(run, {}));
    if (run.count++ == 0) run.first = page;
  }
  if (run.count > 0) on_named_(run);
  pages_named_ += offsets.size();
}

// QEMU sends a page at most once between two syncs, so the order of the channels does not matter.
void Splitter::carry_pages(std::string_view block, std::span<const uint64_t> offsets,
                           std::span<const std::byte> pages) {
  require(carried_.size() < kMostCarried, "the machine has memory of an unknown kind");
  for (size_t page = 0; page < offsets.size(); ++page) {
    carried_.add(bytes_of(htobe64(offsets[page] | kPageRecord)));
    carried_.add(bytes_of(static_cast<uint8_t>(block.size())));
    carried_.add(std::as_bytes(std::span(block)));
    carried_.add(pages.subspan(page * kPage, kPage));
  }
}

void Splitter::on_discarded(std::span<const std::byte> bytes) {
  require(bytes.size() % sizeof(DiscardedRange) == 0, "a list of discards is incomplete");
  for (DiscardedRange range{}; !bytes.empty(); bytes = bytes.subspan(sizeof range)) {
    std::memcpy(&range, bytes.data(), sizeof range);
    const hypervisor::Run run{range.offset / kPage, range.length / kPage};
    require((range.offset | range.length) % kPage == 0 && run.count > 0 && run.end() <= guest_pages_,
            "a discard is not of the guest's pages");
    on_named_(run);
  }
}

// The record that tells a destination to wait for its other channels is replaced by what they would have brought.
void Splitter::on_sync(std::span<const std::byte> bytes) {
  const uint64_t flush = htobe64(kFlushRecord);
  require(bytes.size() >= sizeof flush && std::ranges::equal(bytes.last(sizeof flush), bytes_of(flush)),
          "a sync is not where it was expected");
  if (bytes.size() > sizeof flush) stream_.add_frames(kind_, bytes.first(bytes.size() - sizeof flush));
  if (carried_.size() > 0) stream_.add_frames(kind_, carried_.bytes());
  carried_ = {};
  ++syncs_;
}

}  // namespace baton::qemu
