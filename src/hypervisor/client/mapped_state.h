// The agent's mapping of the memory file that a VM's process shares with it.
#pragma once

#include "hypervisor/ipc/shared_layout.h"
#include "hypervisor/shared_state.h"

namespace baton::hypervisor {

class MappedState final : public SharedState {
 public:
  // Throws std::system_error.
  MappedState(const vm::Sharing& sharing, Descriptor file) : layout_(sharing, std::move(file)) {}

  const SharedLayout& layout() const { return layout_; }

  std::vector<std::span<std::byte>> locate(const peer::Chunk& chunk) override;
  void await_huge_pages(const peer::Chunk& chunk) override;
  void before_landing(const peer::Chunk& chunk) override;
  void after_landing(const peer::Chunk& chunk) override;

 private:
  std::vector<Run> pages_of(const peer::Chunk& chunk) const;
  std::vector<std::span<std::byte>> locate_in_window(const peer::Chunk& chunk) const;

  const SharedLayout layout_;
};

}  // namespace baton::hypervisor
