// A backend is a kind of VM process. A spec names one, and a host says which it has.
#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "base/units.h"
#include "baton/v1/spec.pb.h"

namespace baton::hypervisor {

inline constexpr const char* kSimulatedBackend = "simulated";
inline constexpr const char* kQemuBackend = "qemu";
// Flushing its disks may take QEMU a while, but an attempt should not wait for one that hangs.
inline constexpr Duration kLongestSilenceOfQemu = 20s;
// A vm.DeviceStatus.stop_us of at least this says only that no pause may begin now.
inline constexpr Duration kUnknownTime = 24h;

inline std::string backend_of(const v1::VmSpec& spec) {
  return spec.backend().empty() ? kSimulatedBackend : spec.backend();
}

// `host` is a v1::HostSpec. VM processes include this file, and are built without the API's messages.
std::set<std::string> backends_of(const auto& host) {
  if (host.backends().empty()) return {kSimulatedBackend};
  return {host.backends().begin(), host.backends().end()};
}

bool has_backend(const auto& host, const std::string& backend) {
  return host.backends().empty() ? backend == kSimulatedBackend : std::ranges::count(host.backends(), backend) > 0;
}

// It has effects outside itself, on its disks and its network, that nothing can replay or take back.
inline bool is_real_guest(const v1::VmSpec& spec) {
  return spec.backend() == kQemuBackend;
}

// Whether the store keeps the guest's inputs, in place of a disk (proto/baton/journal.proto).
inline bool has_journal(const v1::VmSpec& spec) {
  return backend_of(spec) == kSimulatedBackend;
}

}  // namespace baton::hypervisor
