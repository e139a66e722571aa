// Splits what a source's QEMU writes, as the shim frames it, into the names of the guest's dirty pages and a stream of
// all else. That is the stream of a migration without multifd, so the destination's QEMU needs no other channel: the
// pages of firmware and ROMs are put back into it. It does no I/O, and trusts nothing.
#pragma once

#include <functional>
#include <string>

#include "hypervisor/ipc/shared_bitmap.h"
#include "qemu/pages/frame_reader.h"

namespace baton::qemu {

class Splitter {
 public:
  // `on_named` gets only runs within the guest's pages.
  Splitter(std::string guest_block, uint64_t guest_pages, std::function<void(hypervisor::Run)> on_named);

  // Throws GarbledFrame.
  void add(std::span<const std::byte> bytes);
  bool is_between_frames() const { return reader_.is_between_frames(); }
  // How often QEMU has asked for a permit, and how many pages it has named, repeats included and discards not.
  uint64_t syncs() const { return syncs_; }
  uint64_t pages_named() const { return pages_named_; }

  // In frames, for the destination.
  ByteQueue& stream() { return stream_; }
  const ByteQueue& stream() const { return stream_; }
  void begin_stop_copy() { kind_ = FrameKind::kStreamAfterPages; }

 private:
  void on_packet(std::span<const std::byte> bytes);
  void name_pages(std::span<const uint64_t> offsets);
  void carry_pages(std::string_view block, std::span<const uint64_t> offsets, std::span<const std::byte> pages);
  void on_discarded(std::span<const std::byte> bytes);
  void on_sync(std::span<const std::byte> bytes);

  const std::string guest_block_;
  const uint64_t guest_pages_;
  const std::function<void(hypervisor::Run)> on_named_;
  FrameReader reader_;
  // The records of other blocks' pages, until the stream has a place for them.
  ByteQueue carried_;
  ByteQueue stream_;
  FrameKind kind_ = FrameKind::kStream;
  uint64_t syncs_ = 0;
  uint64_t pages_named_ = 0;
};

}  // namespace baton::qemu
