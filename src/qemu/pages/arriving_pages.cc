// Takes the stream out of its frames, and holds back the part from stop-copy.
#include "qemu/pages/arriving_pages.h"

#include "hypervisor/handover/failure.h"
#include "hypervisor/shape.h"

namespace baton::qemu {
namespace {

// A machine's firmware and devices come to a few MiB.
constexpr size_t kMostWaiting = 256 << 20;
constexpr const char* kDamaged = "the VM's state was damaged on its way here";

}  // namespace

bool ArrivingPages::begins(std::byte first) {
  const auto kind = static_cast<FrameKind>(first);
  return kind == FrameKind::kStream || kind == FrameKind::kStreamAfterPages || kind == FrameKind::kHugePages;
}

void ArrivingPages::add(std::span<const std::byte> frames) try {
  reader_.add(frames);
  while (const std::optional<FrameReader::Frame> frame = reader_.next()) {
    if (frame->kind == FrameKind::kHugePages) {
      std::vector<uint32_t> numbers(frame->payload.size() / sizeof(uint32_t));
      std::ranges::copy(frame->payload.first(numbers.size() * sizeof(uint32_t)),
                        std::as_writable_bytes(std::span(numbers)).begin());
      allocator_.allocate(numbers);
      continue;
    }
    const bool is_held = frame->kind == FrameKind::kStreamAfterPages;
    if (!is_held && (frame->kind != FrameKind::kStream || held_.size() > 0)) throw handover::CorruptState(kDamaged);
    (is_held ? held_ : for_qemu_).add(frame->payload);
    if (held_.size() + for_qemu_.size() > kMostWaiting) throw handover::CorruptState(kDamaged);
  }
} catch (const GarbledFrame&) {
  throw handover::CorruptState(kDamaged);
}

// QEMU leaves an incoming guest's memory alone. If one did not, a page that the source never sends would not be zero.
void ArrivingPages::on_machine_built() {
  if (std::exchange(is_built_, true)) return;
  constexpr auto kPage = static_cast<off_t>(hypervisor::kPage.count());
  const int file = layout_.memory().fd();
  const auto size = static_cast<off_t>(layout_.memory().size().count());
  for (off_t begin = 0, end = 0; (begin = ::lseek(file, end, SEEK_DATA)) >= 0 && begin < size;) {
    end = std::clamp(::lseek(file, begin, SEEK_HOLE), begin + kPage, size);
    layout_.landed().set({static_cast<uint64_t>(begin / kPage), static_cast<uint64_t>((end - begin) / kPage)});
  }
}

void ArrivingPages::hash_all() {
  if (is_built_) hashes_.finish();
}

void ArrivingPages::on_all_landed() {
  if (!reader_.is_between_frames()) throw handover::CorruptState(kDamaged);
  for_qemu_.add(held_.bytes());
  held_ = {};
}

}  // namespace baton::qemu
