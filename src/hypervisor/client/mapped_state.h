// The agent's mapping of the memory file that a VM's process shares with it.
#pragma once

#include "hypervisor/ipc/shared_layout.h"
#include "hypervisor/shared_state.h"

namespace baton::hypervisor {

class MappedState final : public SharedState {
 public:
  // See vm::Sharing::guest_pages.
  struct GuestFiles {
    Descriptor bitmaps;
    Descriptor memory;
  };

  // Throws std::system_error.
  MappedState(const vm::Sharing& sharing, Descriptor file, GuestFiles guest = {});

  const SharedLayout& layout() const { return layout_; }
  // Null unless a real guest's memory is shared.
  const SharedLayout* guest() const { return guest_.get(); }

  std::vector<std::span<std::byte>> locate(const peer::Chunk& chunk) override;
  void await_huge_pages(const peer::Chunk& chunk) override;
  void before_landing(const peer::Chunk& chunk) override;
  void after_landing(const peer::Chunk& chunk) override;

 private:
  // A chunk's pages are all of one layout.
  struct Pages {
    const SharedLayout& layout;
    std::vector<Run> runs;
  };

  Pages pages_of(const peer::Chunk& chunk) const;
  std::vector<std::span<std::byte>> locate_in_window(const peer::Chunk& chunk) const;

  const SharedLayout layout_;
  std::unique_ptr<const SharedLayout> guest_;
};

}  // namespace baton::hypervisor
