// Follows the memory from the source's copy to the destination's, and blames the first step at which it differs.
#include "qemu/comparison/verdict.h"

#include "hypervisor/handover/failure.h"

namespace baton::qemu {
namespace {

using handover::CorruptState;

constexpr const char* kSuspectTracking =
    "suspect a write that the source's QEMU or kernel did not track, and move no guest with those versions";

}  // namespace

// A page is hashed before it is sent, so an untracked write between the two looks just like damage.
void require_same_pages(PagesDigests pages) {
  if (pages.named == pages.landed) return;
  throw CorruptState(
      "the guest's memory was damaged on its way here, or was written on the source without QEMU's tracking it",
      "check both hosts' memory and network cards; moving a guest that has --compare-memory shows which it was");
}

void require_same_memory(const MemoryDigest& here, const vm::MemorySummary& source, uint64_t stream_digest,
                         std::optional<PagesDigests> pages) {
  const std::string differences = here.differences_from(source);
  // Such a write may have been sent all the same, and the two copies are then equal only by luck.
  if (pages && pages_digest_of(source) != pages->named) {
    const std::string effect = differences.empty() ? "" : ", so it differs from the source's in " + differences;
    throw CorruptState("the guest's memory was written on the source without QEMU's tracking it" + effect,
                       kSuspectTracking);
  }
  if (differences.empty()) return;
  if (stream_digest != source.stream_digest() || (pages && pages->landed != pages->named)) {
    throw CorruptState("the guest's memory was damaged on its way here, in " + differences);
  }
  const std::string what =
      "all that was sent has arrived intact, and yet the guest's memory differs from the source's in " + differences;
  if (pages) throw CorruptState(what, "it changed on this host; check its memory, and suspect its QEMU and kernel");
  throw CorruptState(what, kSuspectTracking);
}

}  // namespace baton::qemu
