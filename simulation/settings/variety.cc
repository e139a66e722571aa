// Draws a VM's seed, and scales its sizes and rates together.
#include "simulation/settings/variety.h"

#include <cmath>

namespace baton::sim {
namespace {

uint64_t times(uint64_t bytes, double factor) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * factor);
}

void scale(v1::VmSpec& spec, double factor) {
  spec.set_memory_bytes(times(spec.memory_bytes(), factor));
  spec.mutable_behaviour()->set_dirty_bytes_per_s(spec.behaviour().dirty_bytes_per_s() * factor);
  for (v1::DeviceGroup& devices : *spec.mutable_devices()) {
    devices.set_initial_bytes(times(devices.initial_bytes(), factor));
    devices.set_state_bytes(times(devices.state_bytes(), factor));
    v1::DeviceBehaviour& behaviour = *devices.mutable_behaviour();
    behaviour.set_dirty_bytes_per_s(behaviour.dirty_bytes_per_s() * factor);
    for (v1::Regrowth& regrowth : *behaviour.mutable_regrow()) regrowth.set_bytes(times(regrowth.bytes(), factor));
    for (v1::Shrink& shrink : *behaviour.mutable_shrink()) shrink.set_bytes(times(shrink.bytes(), factor));
  }
}

}  // namespace

cli::VmGroup::Variety variety(double size_spread) {
  return [size_spread](v1::VmSpec& spec, std::mt19937_64& random) {
    spec.mutable_behaviour()->set_seed(random());
    scale(spec, std::pow(size_spread, std::uniform_real_distribution<double>(-1, 1)(random)));
  };
}

}  // namespace baton::sim
