// A VM's memory and device windows, mapped into the agent, so that chunks are sent from them and land in them.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "baton/peer.pb.h"

namespace baton::hypervisor {

// Any thread may use it. The mapping lasts as long as this object, even if the VM's process does not.
class SharedState {
 public:
  virtual ~SharedState() = default;

  // Where a chunk's payload lies, in order. Empty if the chunk does not fit this VM, or its parts do not add
  // up to its `bytes`: it may come from a peer that cannot be trusted.
  virtual std::vector<std::span<std::byte>> locate(const peer::Chunk& chunk) = 0;
  // On a destination's thread that may be kept waiting: gives the long runs of a chunk huge pages.
  virtual void await_huge_pages(const peer::Chunk& /*chunk*/) {}
  // On a destination, just before a payload is written there: allocates its pages in bulk.
  virtual void before_landing(const peer::Chunk& chunk) = 0;
  // And just after: marks its pages for the VM's process to hash.
  virtual void after_landing(const peer::Chunk& chunk) = 0;
};

}  // namespace baton::hypervisor
