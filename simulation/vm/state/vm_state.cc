// Makes, boots and replays a VM's state.
#include "simulation/vm/state/vm_state.h"

#include <numeric>
#include <stdexcept>

namespace baton::sim {
namespace {

std::unique_ptr<hypervisor::SharedLayout> share(const v1::VmSpec& spec, Keeping keeping, Bytes last_window) {
  if (spec.memory_bytes() == 0) throw std::invalid_argument("the VM has no memory; give it at least one page");
  if (keeping == Keeping::kDigestOnly) return nullptr;
  vm::Sharing sharing = hypervisor::sharing_of(spec);
  if (!last_window.none()) sharing.add_window_sizes(last_window.count());
  return std::make_unique<hypervisor::SharedLayout>(sharing);
}

template <typename Value>
Value sum_over(const std::vector<const Region*>& regions, Value (Region::*measure)() const) {
  return std::transform_reduce(regions.begin(), regions.end(), Value{}, std::plus(), std::mem_fn(measure));
}

}  // namespace

VmState::VmState(const v1::VmSpec& spec, Keeping keeping, Bytes last_window)
    : fold_rules_(spec),
      shared_(share(spec, keeping, last_window)),
      memory_(spec, shared_.get()),
      regions_{&memory_.region()} {
  for (const DeviceShape& shape : fold_rules_.devices()) devices_.emplace_back(shape, keeping);
  for (const DeviceState& device : devices_) {
    for (const Part part : kParts) regions_.push_back(&device.region(part));
  }
}

void VmState::boot() {
  memory_.boot();
  for (DeviceState& device : devices_) device.boot();
}

void VmState::assume(uint64_t step, const wire::Fold& fold) {
  memory_.assume(step);
  for (int device = 0; device < fold.devices_size(); ++device) devices_[device].assume(step, fold.devices(device));
}

void VmState::become(uint64_t step, const wire::Fold& fold) {
  memory_.advance(step);
  memory_.write_slots(fold);
  for (int device = 0; device < fold.devices_size(); ++device) devices_[device].become(step, fold.devices(device));
}

uint64_t VmState::digest() const {
  return sum_over(regions_, &Region::digest);
}

uint64_t VmState::audit() const {
  return sum_over(regions_, &Region::audit);
}

Bytes VmState::nonzero_bytes() const {
  return sum_over(regions_, &Region::nonzero_bytes);
}

uint64_t reference_digest(const v1::VmSpec& spec, uint64_t step, const std::vector<wire::Input>& inputs) {
  VmState state(spec, Keeping::kDigestOnly);
  wire::Fold fold = state.fold_rules().at_boot();
  for (const wire::Input& input : inputs) {
    if (!state.fold_rules().accepts(fold, input)) {
      throw std::invalid_argument("the VM cannot take \"" + to_text(input) + '"');
    }
    state.fold_rules().add(fold, input);
  }
  if (step < fold.step() || step > kLastStep) {
    throw std::invalid_argument("step " + std::to_string(step) + " does not follow the last input");
  }
  state.boot();
  state.become(step, fold);
  return state.digest();
}

}  // namespace baton::sim
