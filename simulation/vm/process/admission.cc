// A VM's whole size must fit the machine, with all that its devices may regrow by.
// A cgroup is charged only for pages that are touched, so zero pages are free.
#include "simulation/vm/process/admission.h"

#include <stdexcept>

#include "hypervisor/shape.h"
#include "simulation/vm/state/device_shape.h"

namespace baton::sim {
namespace {

Bytes share_of(Bytes bytes, double fraction) {
  return fraction > 0 ? Bytes{static_cast<uint64_t>(bytes.real() * std::min(fraction, 1.0))} : Bytes{};
}

void require(Bytes wanted, Bytes promised, std::optional<Bytes> available, const std::string& whose) {
  if (!available || wanted + promised <= *available) return;
  const std::string others = promised.none() ? "" : ", and " + to_string(promised) + " is promised to other VMs";
  throw std::runtime_error("cannot allocate " + to_string(wanted) + " for the VM, since " + whose + " has " +
                           to_string(*available) + " available" + others + "; free some memory or use another host");
}

}  // namespace

void check_room_for(const v1::VmSpec& spec, Bytes promised, const AvailableMemory& available) {
  Bytes whole = hypervisor::state_size(spec);
  for (const v1::DeviceGroup& group : spec.devices()) {
    whole += Bytes{most_initial_bytes(group) - group.initial_bytes()} * group.count();
  }
  require(whole, promised, available.machine, "the host");

  const Bytes touched = whole - share_of(Bytes{spec.memory_bytes()}, spec.behaviour().zero_fraction());
  // The agent cannot know how much of the others is zero pages, so they are taken to be like this one.
  require(touched, share_of(promised, touched.real() / std::max(whole.real(), 1.0)), available.cgroup,
          "the host's cgroup");
}

}  // namespace baton::sim
