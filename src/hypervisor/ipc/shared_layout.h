// The memory file that a VM's process shares with its agent:
//
//   guest memory | count of dirty pages | populated bitmap | dirty bitmap | landed bitmap | each device's window
#pragma once

#include <vector>

#include "baton/vm.pb.h"
#include "hypervisor/ipc/memory_file.h"
#include "hypervisor/ipc/shared_bitmap.h"

namespace baton::hypervisor {

vm::Sharing sharing_of(const v1::VmSpec& spec);

class SharedLayout {
 public:
  // Makes the file, or maps the one that is given. Both throw std::system_error.
  explicit SharedLayout(const vm::Sharing& sharing);
  SharedLayout(const vm::Sharing& sharing, Descriptor file);

  const vm::Sharing& sharing() const { return sharing_; }
  const MemoryFile& file() const { return file_; }

  // The pages that may not be zero. The VM sets them.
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

  const vm::Sharing sharing_;
  // Where each window begins, and then where the last one ends.
  const std::vector<uint64_t> window_offsets_;
  const MemoryFile file_;
};

}  // namespace baton::hypervisor
