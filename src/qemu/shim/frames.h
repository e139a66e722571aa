// What the shim sends to baton-qemu, and what one baton-qemu sends to another when the guest's memory goes apart from
// QEMU's stream. Both are series of frames. The shim includes this file, so it needs no library.
#pragma once

#include <endian.h>

#include <array>
#include <cstdint>

namespace baton::qemu {

// The descriptors of the shim's socket and of the guest's memory, and the name of that memory's block.
inline constexpr const char* kShimVariable = "BATON_SHIM";
// The descriptor of a socket on which the shim passes on VFIO devices. Without it, they are left to QEMU.
inline constexpr const char* kDevicesVariable = "BATON_SHIM_VFIO";
// The descriptor on which it is asked to reclaim memory.
inline constexpr const char* kReclaimVariable = "BATON_SHIM_RECLAIM";

// In QEMU's address space.
struct AddressRange {
  void* begin;
  uint64_t length;
};

enum class FrameKind : uint32_t {
  // From the shim: bytes of QEMU's main channel.
  kMain = 1,
  // The same, but they end with the flag that follows a pass over QEMU's bitmap. QEMU now waits for a permit.
  kMainAfterSync = 2,
  // All that one of QEMU's multifd channels wrote at once, except for the pages of the guest's memory.
  kPacket = 3,
  // Ranges of the guest's memory that QEMU has discarded, so that they now read as zeros.
  kDiscarded = 7,

  // Between hosts: bytes of a migration stream without multifd. No kind begins as that does, with a 'Q'.
  kStream = 4,
  // The same, from stop-copy. Devices read the guest's memory as they load, so these wait until all of it is there.
  kStreamAfterPages = 5,
  // The numbers of huge pages that are mostly in use, in 4 bytes each, so that the destination can allocate them early.
  kHugePages = 6,

  // In a VFIO device's own stream: the start of a batch of its initial state, more of that, and any other state.
  kNewBatch = 16,
  kMoreOfBatch = 17,
  kBulk = 18,
};

// Little-endian, as is every host that runs real guests.
struct FrameHeader {
  FrameKind kind;
  uint32_t length;
};

struct DiscardedRange {
  uint64_t offset;
  uint64_t length;
};

// QEMU's MultiFDPacket_t, since version 9.0. It is big-endian.
struct Packet {
  static constexpr uint32_t kMagic = 0x11223344;
  static constexpr uint32_t kVersion = 1;
  static constexpr uint32_t kSync = 1;

  uint32_t magic;
  uint32_t version;
  uint32_t flags;
  uint32_t pages_allocated;
  uint32_t normal_pages;
  uint32_t payload_size;
  uint64_t number;
  uint32_t zero_pages;
  std::array<uint32_t, 7> unused;
  std::array<char, 256> block;
  std::array<uint64_t, 128> offsets;

  bool is_known() const { return be32toh(magic) == kMagic && be32toh(version) == kVersion; }
};
static_assert(sizeof(Packet) == 1344);

}  // namespace baton::qemu
