// Why a VM's process cannot go on, and how it says so.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "baton/vm.pb.h"

namespace baton::handover {

// The state that a destination was sent is damaged.
struct CorruptState : std::runtime_error {
  explicit CorruptState(const std::string& what, std::string what_to_do = "")
      : std::runtime_error(what), remedy(std::move(what_to_do)) {}

  // Empty if the hosts' hardware is the suspect.
  std::string remedy;
};

// A destination's hypervisor would not load the state. It may be damaged, or may not suit this host.
struct RejectedState : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The VM cannot go on without these devices.
struct DeviceFailure : std::runtime_error {
  DeviceFailure(std::vector<uint32_t> numbers, std::string_view what_happened);

  std::vector<uint32_t> devices;
};

// The last event of a process that met this error.
vm::Event failed_event(uint64_t attempt, const std::exception& error);

}  // namespace baton::handover
