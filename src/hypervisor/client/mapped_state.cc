// Finds chunks in shared memory, trusting nothing that they say.
#include "hypervisor/client/mapped_state.h"

#include "hypervisor/shape.h"

namespace baton::hypervisor {
namespace {

constexpr Bytes kWorthAHugePage = 256_KiB;

// A real guest's pages are in short runs, with pages of zeros between them. So it counts the chunk's pages in each huge
// page.
void allocate_where_dense(const MemoryFile& memory, const std::vector<Run>& runs) {
  constexpr uint64_t kHuge = MemoryFile::kHugePage.count();
  uint64_t huge_page = 0;
  Bytes in_it;
  for (const Run run : runs) {
    const uint64_t offset = run.first * kPage.count();
    if (std::exchange(huge_page, offset / kHuge) != offset / kHuge) in_it = {};
    in_it += kPage * run.count;
    if (in_it >= kWorthAHugePage / 2) memory.allocate(offset, run.count * kPage.count());
  }
}

}  // namespace

MappedState::MappedState(const vm::Sharing& sharing, Descriptor file, GuestFiles guest)
    : layout_(sharing, std::move(file)) {
  if (sharing.guest_pages() == 0) return;
  guest_ = std::make_unique<SharedLayout>(guest_memory(sharing.guest_pages(), std::move(guest.memory)),
                                          std::move(guest.bitmaps));
}

std::vector<std::span<std::byte>> MappedState::locate(const peer::Chunk& chunk) {
  if (chunk.has_device()) return locate_in_window(chunk);
  const auto [layout, runs] = pages_of(chunk);
  std::vector<std::span<std::byte>> parts;
  parts.reserve(runs.size());
  for (const Run run : runs)
    parts.push_back(layout.memory().bytes(run.first * kPage.count(), run.count * kPage.count()));
  return parts;
}

// Bytes that overtook the VM's process would get small pages, which cost seven times as much. That would take the
// processors which it needs to catch up.
void MappedState::await_huge_pages(const peer::Chunk& chunk) {
  if (!guest_ && !layout_.file().large()) return;
  const auto [layout, runs] = pages_of(chunk);
  if (!layout.memory().large()) return;
  if (layout.is_real_guests()) return allocate_where_dense(layout.memory(), runs);
  for (const Run run : runs) {
    if (kPage * run.count >= kWorthAHugePage)
      layout.memory().allocate(run.first * kPage.count(), run.count * kPage.count());
  }
}

// The agent's own thread lands chunks too, or waits for a landing. So the work must be in proportion to the chunk,
// however scattered its pages are.
void MappedState::before_landing(const peer::Chunk& chunk) {
  const auto [layout, runs] = pages_of(chunk);
  for (const Run run : runs) layout.memory().allocate_pages(run.first * kPage.count(), run.count * kPage.count());
}

void MappedState::after_landing(const peer::Chunk& chunk) {
  const auto [layout, runs] = pages_of(chunk);
  for (const Run run : runs) layout.landed().set(run);
}

// It has no runs unless it is a well-formed chunk of this VM's memory.
MappedState::Pages MappedState::pages_of(const peer::Chunk& chunk) const {
  if (chunk.has_device() || chunk.pages().empty() || chunk.pages_size() % 2 != 0) return {layout_};
  const bool is_guests = guest_ && chunk.pages(0) >= layout_.sharing().pages();
  const SharedLayout& layout = is_guests ? *guest_ : layout_;
  const uint64_t first_page = is_guests ? layout_.sharing().pages() : 0;
  const uint64_t pages = layout.sharing().pages();
  std::vector<Run> runs;
  runs.reserve(chunk.pages_size() / 2);
  uint64_t total = 0;
  for (int i = 0; i < chunk.pages_size(); i += 2) {
    const Run run{chunk.pages(i) - first_page, chunk.pages(i + 1)};
    if (run.count == 0 || run.first >= pages || run.count > pages - run.first) return {layout};
    total += run.count;
    runs.push_back(run);
  }
  if (total > pages || total * kPage.count() != chunk.bytes()) return {layout};
  return {layout, std::move(runs)};
}

std::vector<std::span<std::byte>> MappedState::locate_in_window(const peer::Chunk& chunk) const {
  if (!chunk.pages().empty() || std::cmp_greater_equal(chunk.device(), layout_.sharing().window_sizes_size())) {
    return {};
  }
  const std::span<std::byte> window = layout_.window(chunk.device());
  if (chunk.bytes() == 0 || chunk.bytes() > window.size()) return {};
  const std::span<std::byte> to_end = window.subspan(chunk.offset() % window.size());
  if (chunk.bytes() <= to_end.size()) return {to_end.first(chunk.bytes())};
  return {to_end, window.first(chunk.bytes() - to_end.size())};
}

}  // namespace baton::hypervisor
