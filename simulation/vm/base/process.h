// What baton-vm and baton-device have in common: their command line, their history, and their clock.
#pragma once

#include <string>

#include "base/history.h"
#include "hypervisor/ipc/vm_arguments.h"

namespace baton::sim {

// After its channel and the VM's lock, baton-device inherits its state and the file that holds its window.
inline constexpr int kDeviceStateFd = 5;
inline constexpr int kSharedFileFd = 6;

using Arguments = hypervisor::VmArguments;

// Who this process is, for the events that it records.
struct Identity {
  explicit Identity(Arguments arguments) : arguments(std::move(arguments)), history(this->arguments.history) {}
  // This process records its own events there instead.
  Identity(Arguments arguments, const std::string& history) : arguments(std::move(arguments)), history(history) {}

  History::Field vm() const { return {"vm", arguments.vm.value}; }
  History::Field host() const { return {"host", arguments.host.value}; }
  std::string label(uint64_t attempt) const { return attempt_label(arguments.vm, AttemptNumber{attempt}); }

  const Arguments arguments;
  const History history;
};

inline Time now() {
  return std::chrono::steady_clock::now();
}

}  // namespace baton::sim
