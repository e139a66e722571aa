// Finds chunks in shared memory, trusting nothing that they say.
#include "hypervisor/client/mapped_state.h"

#include "hypervisor/shape.h"

namespace baton::hypervisor {

std::vector<std::span<std::byte>> MappedState::locate(const peer::Chunk& chunk) {
  if (chunk.has_device()) return locate_in_window(chunk);
  std::vector<std::span<std::byte>> parts;
  for (const Run run : pages_of(chunk)) {
    parts.push_back(layout_.file().bytes(run.first * kPage.count(), run.count * kPage.count()));
  }
  return parts;
}

// Bytes that overtook the VM's process would get small pages, which cost seven times as much. That would take the
// processors which it needs to catch up.
void MappedState::await_huge_pages(const peer::Chunk& chunk) {
  constexpr Bytes kLongRun = 256_KiB;
  if (!layout_.file().large()) return;
  for (const Run run : pages_of(chunk)) {
    if (kPage * run.count >= kLongRun) layout_.file().allocate(run.first * kPage.count(), run.count * kPage.count());
  }
}

// The agent's own thread lands chunks too, or waits for a landing. So the work must be in proportion to the chunk,
// however scattered its pages are.
void MappedState::before_landing(const peer::Chunk& chunk) {
  for (const Run run : pages_of(chunk)) {
    layout_.file().allocate_pages(run.first * kPage.count(), run.count * kPage.count());
  }
}

void MappedState::after_landing(const peer::Chunk& chunk) {
  for (const Run run : pages_of(chunk)) layout_.landed().set(run);
}

// Empty unless it is a well-formed chunk of this VM's memory.
std::vector<Run> MappedState::pages_of(const peer::Chunk& chunk) const {
  if (chunk.has_device() || chunk.pages_size() % 2 != 0) return {};
  const uint64_t pages = layout_.sharing().pages();
  std::vector<Run> runs;
  runs.reserve(chunk.pages_size() / 2);
  uint64_t total = 0;
  for (int i = 0; i < chunk.pages_size(); i += 2) {
    const Run run{chunk.pages(i), chunk.pages(i + 1)};
    if (run.count == 0 || run.first >= pages || run.count > pages - run.first) return {};
    total += run.count;
    runs.push_back(run);
  }
  if (total > pages || total * kPage.count() != chunk.bytes()) return {};
  return runs;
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
