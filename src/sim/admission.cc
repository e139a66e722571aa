// Goes by the kernel's own estimate of what it could give without swapping.
#include "sim/admission.h"

#include <fstream>
#include <limits>
#include <optional>
#include <stdexcept>

#include "hypervisor/shape.h"

namespace baton::sim {
namespace {

std::optional<Bytes> available_memory() {
  std::ifstream meminfo("/proc/meminfo");
  std::string name;
  for (uint64_t kib = 0; meminfo >> name >> kib; meminfo.ignore(std::numeric_limits<int>::max(), '\n')) {
    if (name == "MemAvailable:") return 1_KiB * kib;
  }
  return std::nullopt;
}

}  // namespace

void check_room_for(const v1::VmSpec& spec, Bytes promised) {
  const Bytes wanted = hypervisor::state_size(spec);
  const std::optional<Bytes> available = available_memory();
  if (!available || wanted + promised <= *available) return;
  const std::string others = promised.none() ? "" : ", and " + to_string(promised) + " is promised to other VMs";
  throw std::runtime_error("cannot allocate " + to_string(wanted) + " for the VM, since the host has " +
                           to_string(*available) + " available" + others + "; free some memory or use another host");
}

}  // namespace baton::sim
