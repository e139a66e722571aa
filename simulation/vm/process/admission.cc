// A VM's whole size must fit the machine, with all that its devices may regrow by.
// A cgroup is charged only for pages that are touched, so zero pages are free.
#include "simulation/vm/process/admission.h"

#include "hypervisor/shape.h"
#include "simulation/vm/state/device_shape.h"

namespace baton::sim {
namespace {

Bytes share_of(Bytes bytes, double fraction) {
  return fraction > 0 ? Bytes{static_cast<uint64_t>(bytes.real() * std::min(fraction, 1.0))} : Bytes{};
}

}  // namespace

void check_room_for(const v1::VmSpec& spec, Bytes promised, const hypervisor::AvailableMemory& available) {
  Bytes whole = hypervisor::state_size(spec);
  for (const v1::DeviceGroup& group : spec.devices()) {
    whole += Bytes{most_initial_bytes(group) - group.initial_bytes()} * group.count();
  }
  available.require_of_machine(whole, promised);

  const Bytes touched = whole - share_of(Bytes{spec.memory_bytes()}, spec.behaviour().zero_fraction());
  // The agent cannot know how much of the others is zero pages, so they are taken to be like this one.
  available.require_of_cgroup(touched, share_of(promised, touched.real() / std::max(whole.real(), 1.0)));
}

}  // namespace baton::sim
