// A destination, when the agent lands the guest's pages in shared memory and the stream has only the rest.
#pragma once

#include "qemu/pages/allocator.h"
#include "qemu/pages/frame_reader.h"
#include "qemu/pages/page_hashes.h"

namespace baton::qemu {

class ArrivingPages {
 public:
  // Whether a stream that begins with this byte is of that kind. Any other is QEMU's own.
  static bool begins(std::byte first);

  // Throws std::system_error.
  explicit ArrivingPages(const hypervisor::SharedLayout& layout)
      : layout_(layout), allocator_(layout.memory()), hashes_(layout) {}

  // More of the source's stream. Throws handover::CorruptState.
  void add(std::span<const std::byte> frames);
  // What QEMU may load now.
  ByteQueue& for_qemu() { return for_qemu_; }
  const ByteQueue& for_qemu() const { return for_qemu_; }

  // Hashing begins only then, so that it would notice if QEMU wrote to the memory as it started.
  void on_machine_built();
  void watch(hypervisor::Poller& poller) const { hashes_.watch(poller); }
  // True if all that has landed is hashed.
  bool hash_some() { return is_built_ && hashes_.advance(); }
  void hash_all();
  uint64_t digest() const { return hashes_.digest(); }
  // Every page has landed and is hashed, so the devices' state may be loaded. Throws handover::CorruptState.
  void on_all_landed();

 private:
  const hypervisor::SharedLayout& layout_;
  FrameReader reader_;
  ByteQueue for_qemu_;
  ByteQueue held_;
  bool is_built_ = false;
  Allocator allocator_;
  PageHashes hashes_;
};

}  // namespace baton::qemu
