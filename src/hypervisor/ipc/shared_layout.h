// The memory file that a VM's process shares with its agent:
//
//   guest memory | count of dirty pages | populated bitmap | dirty bitmap | landed bitmap | each device's window
//
// A real guest has a second layout, with no windows. Its memory is a file apart, which is all that QEMU is given.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "baton/vm.pb.h"
#include "hypervisor/ipc/memory_file.h"
#include "hypervisor/ipc/shared_bitmap.h"

namespace baton::hypervisor {

vm::Sharing sharing_of(const v1::VmSpec& spec);

// Makes a real guest's memory, or maps the one that is given. Throws std::system_error.
std::shared_ptr<const MemoryFile> guest_memory(uint64_t pages, std::optional<Descriptor> file = std::nullopt);

class SharedLayout {
 public:
  // Makes the file, or maps the one that is given. Both throw std::system_error.
  explicit SharedLayout(const vm::Sharing& sharing);
  SharedLayout(const vm::Sharing& sharing, Descriptor file);
  // The same, for a real guest's memory.
  explicit SharedLayout(std::shared_ptr<const MemoryFile> memory);
  SharedLayout(std::shared_ptr<const MemoryFile> memory, Descriptor file);

  const vm::Sharing& sharing() const { return sharing_; }
  const MemoryFile& file() const { return file_; }
  const MemoryFile& memory() const { return memory_apart_ ? *memory_apart_ : file_; }
  bool is_real_guests() const { return memory_apart_ != nullptr; }

  // The pages that may not be zero. The VM sets them. A real guest's are found as the first round goes on, and the
  // agent clears each bit as it takes the page into that round.
  SharedBitmap populated() const { return bitmap(0); }
  // The VM sets a page's bit after writing to it, and the agent clears it before sending the page.
  SharedBitmap dirty() const { return bitmap(1); }
  // The agent sets a page's bit after it lands, and the VM clears it before hashing the page.
  SharedBitmap landed() const { return bitmap(2); }
  // Follows the dirty bitmap a moment behind, so it can briefly be negative.
  std::atomic_ref<int64_t> dirty_count() const;

  std::span<std::byte> window(size_t device) const;
  // Readies a large window that is about to be used. A small one is allocated as it fills.
  void allocate_window(size_t device) const;
  void release_windows() const;

 private:
  SharedBitmap bitmap(uint64_t index) const;

  const std::shared_ptr<const MemoryFile> memory_apart_;
  const vm::Sharing sharing_;
  const uint64_t count_offset_ = 0;
  // Where each window begins, and then where the last one ends.
  const std::vector<uint64_t> window_offsets_;
  const MemoryFile file_;
};

}  // namespace baton::hypervisor
