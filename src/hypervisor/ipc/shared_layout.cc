// Works out where each part of the shared memory file lies.
#include "hypervisor/ipc/shared_layout.h"

#include "hypervisor/shape.h"

namespace baton::hypervisor {
namespace {

constexpr uint64_t kBitmaps = 3;

vm::Sharing only_pages_of(const MemoryFile& memory) {
  vm::Sharing sharing;
  sharing.set_pages(memory.size().count() / kPage.count());
  return sharing;
}

uint64_t bitmap_offset(const vm::Sharing& sharing, uint64_t count_offset, uint64_t index) {
  return count_offset + (1 + index * SharedBitmap::storage_for(sharing.pages())) * sizeof(uint64_t);
}

std::vector<uint64_t> window_offsets(const vm::Sharing& sharing, uint64_t count_offset) {
  std::vector<uint64_t> offsets{(bitmap_offset(sharing, count_offset, kBitmaps) / kPage.count() + 1) * kPage.count()};
  for (const uint64_t size : sharing.window_sizes()) offsets.push_back(offsets.back() + size);
  return offsets;
}

}  // namespace

vm::Sharing sharing_of(const v1::VmSpec& spec) {
  vm::Sharing sharing;
  sharing.set_pages(page_count(spec));
  for (const v1::DeviceGroup* device : devices_of(spec)) sharing.add_window_sizes(window_size(*device).count());
  return sharing;
}

// Its unit is the least that a huge page allows, so that what the guest has never touched stays unallocated.
std::shared_ptr<const MemoryFile> guest_memory(uint64_t pages, std::optional<Descriptor> file) {
  if (file) return std::make_shared<MemoryFile>(*std::move(file), kPage * pages, MemoryFile::kHugePage);
  return std::make_shared<MemoryFile>("guest-memory", kPage * pages, MemoryFile::kHugePage);
}

SharedLayout::SharedLayout(const vm::Sharing& sharing)
    : sharing_(sharing),
      count_offset_(sharing.pages() * kPage.count()),
      window_offsets_(window_offsets(sharing_, count_offset_)),
      file_("baton-vm", Bytes{window_offsets_.back()}) {}

SharedLayout::SharedLayout(const vm::Sharing& sharing, Descriptor file)
    : sharing_(sharing),
      count_offset_(sharing.pages() * kPage.count()),
      window_offsets_(window_offsets(sharing_, count_offset_)),
      file_(std::move(file), Bytes{window_offsets_.back()}) {}

SharedLayout::SharedLayout(std::shared_ptr<const MemoryFile> memory)
    : memory_apart_(std::move(memory)),
      sharing_(only_pages_of(*memory_apart_)),
      window_offsets_(window_offsets(sharing_, count_offset_)),
      file_("baton-bitmaps", Bytes{window_offsets_.back()}) {}

SharedLayout::SharedLayout(std::shared_ptr<const MemoryFile> memory, Descriptor file)
    : memory_apart_(std::move(memory)),
      sharing_(only_pages_of(*memory_apart_)),
      window_offsets_(window_offsets(sharing_, count_offset_)),
      file_(std::move(file), Bytes{window_offsets_.back()}) {}

std::atomic_ref<int64_t> SharedLayout::dirty_count() const {
  return std::atomic_ref(reinterpret_cast<int64_t&>(file_.words(count_offset_, 1)[0]));
}

SharedBitmap SharedLayout::bitmap(uint64_t index) const {
  const uint64_t pages = sharing_.pages();
  return {file_.words(bitmap_offset(sharing_, count_offset_, index), SharedBitmap::storage_for(pages)), pages};
}

std::span<std::byte> SharedLayout::window(size_t device) const {
  return file_.bytes(window_offsets_.at(device), window_offsets_.at(device + 1) - window_offsets_[device]);
}

// A huge page that two windows share is left to the first of them.
void SharedLayout::allocate_window(size_t device) const {
  const uint64_t begin = window_offsets_.at(device);
  const uint64_t end = window_offsets_.at(device + 1);
  if (Bytes{end - begin} < MemoryFile::kHugePage * 2) return;
  file_.allocate_huge_pages(begin, std::min(end + MemoryFile::kHugePage.count() - 1, window_offsets_.back()) - begin);
}

void SharedLayout::release_windows() const {
  file_.release(window_offsets_.front(), window_offsets_.back() - window_offsets_.front());
}

}  // namespace baton::hypervisor
