// How much more memory Linux would let this process and its children have.
#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>

#include "base/units.h"

namespace baton::hypervisor {

struct OutOfMemory : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct AvailableMemory {
  // The kernel's own estimate of what it could give without swapping.
  std::optional<Bytes> machine;
  // Until the tightest of its cgroups would kill for memory. Nothing if none has a limit that can be read.
  std::optional<Bytes> cgroup;

  // Each throws OutOfMemory, with a reason for the operator, if a VM does not fit beside what other VMs are about to
  // take.
  void require_of_machine(Bytes wanted, Bytes promised) const;
  void require_of_cgroup(Bytes wanted, Bytes promised) const;
};

// Reads `proc` and `sys` in `root`.
AvailableMemory available_memory(const std::filesystem::path& root = "/");

}  // namespace baton::hypervisor
