// Whatever a source's QEMU writes, only the guest's own pages are named, and the destination understands the stream.
// And whatever a source sends, a destination takes it or says that it is damaged.
#include "base/check.h"
#include "hypervisor/handover/failure.h"
#include "qemu/pages/arriving_pages.h"
#include "qemu/pages/splitter.h"
#include "tests/qemu/shim_frames.h"

namespace baton::qemu::fuzzing {
namespace {

constexpr uint64_t kPages = 300;

const hypervisor::SharedLayout& layout() {
  static const hypervisor::SharedLayout kLayout(hypervisor::guest_memory(kPages));
  return kLayout;
}

// A fuzzer would be slow to find a packet's shape, so the input says which bytes to change in frames that are right.
std::vector<std::byte> changed_frames(std::span<const std::byte> changes) {
  ByteQueue frames;
  add_text(frames, FrameKind::kMain, "QEVM");
  add_packet(frames, packet_of("pc.ram", {0, 1, 2, 64, kPages - 1}));
  add_packet(frames, packet_of("rom", {3}), std::string(kPageSize, 'r'));
  const std::array discarded{DiscardedRange{kPageSize, 2 * kPageSize}};
  frames.add_frames(FrameKind::kDiscarded, std::as_bytes(std::span(discarded)));
  add_sync(frames, "section");
  std::vector<std::byte> bytes(frames.bytes().begin(), frames.bytes().end());
  for (; changes.size() >= 3; changes = changes.subspan(3)) {
    bytes[(std::to_integer<size_t>(changes[0]) << 8 | std::to_integer<size_t>(changes[1])) % bytes.size()] = changes[2];
  }
  return bytes;
}

void split(std::span<const std::byte> bytes, size_t cut) {
  Splitter splitter("pc.ram", kPages, [](hypervisor::Run run) {
    BATON_CHECK(run.count > 0 && run.first < kPages && run.count <= kPages - run.first);
  });
  try {
    splitter.add(bytes.first(cut));
    splitter.begin_stop_copy();
    splitter.add(bytes.subspan(cut));
  } catch (const GarbledFrame&) {
    // What came before that still holds.
  }
  ArrivingPages arriving(layout());
  arriving.add(splitter.stream().bytes());
  arriving.on_all_landed();
}

void receive(std::span<const std::byte> bytes) try {
  ArrivingPages arriving(layout());
  arriving.add(bytes);
  arriving.on_all_landed();
  BATON_CHECK(arriving.for_qemu().size() <= bytes.size());
} catch (const handover::CorruptState&) {
  // The attempt would end.
}

}  // namespace
}  // namespace baton::qemu::fuzzing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace baton::qemu::fuzzing;
  const std::span<const std::byte> bytes = std::as_bytes(std::span(data, size));
  split(bytes, size / 2);
  const std::vector<std::byte> frames = changed_frames(bytes);
  split(frames, size * 97 % frames.size());
  receive(bytes);
  return 0;
}
