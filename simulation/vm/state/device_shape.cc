// Chooses block sizes.
#include "simulation/vm/state/device_shape.h"

#include "hypervisor/shape.h"
#include "simulation/vm/base/random.h"

namespace baton::sim {
namespace {

// A small part has small blocks, so that rounding up adds little to it.
RegionShape shape_for(uint64_t bytes, uint64_t key) {
  const uint64_t block_size = std::clamp<uint64_t>(std::bit_floor(bytes / 128), 512, Region::kLargestBlock);
  return {block_size, (bytes + block_size - 1) / block_size, key};
}

}  // namespace

uint64_t most_initial_bytes(const v1::DeviceGroup& group) {
  uint64_t most = group.initial_bytes();
  for (const v1::Regrowth& regrowth : group.behaviour().regrow()) {
    most = std::max({most, regrowth.bytes(), uint64_t{1}});
  }
  return most;
}

DeviceShape::DeviceShape(const v1::DeviceGroup& group, const v1::GuestBehaviour& guest, uint32_t device)
    : dirty_bytes_per_s(group.behaviour().dirty_bytes_per_s()), rhythm(guest) {
  const uint64_t seed = draw(key_for(guest.seed(), Purpose::kDevices), device);
  parts[kInitial] = shape_for(most_initial_bytes(group), key_for(seed, Purpose::kInitial));
  parts[kBulk] = shape_for(group.state_bytes(), key_for(seed, Purpose::kBulk));
  parts[kFinal] = shape_for(group.final_bytes(), key_for(seed, Purpose::kFinal));
  initial_blocks_at_boot = blocks_for(kInitial, group.initial_bytes());
}

uint64_t DeviceShape::blocks_for(Part part, uint64_t bytes) const {
  const RegionShape& shape = parts[part];
  return (std::min(bytes, shape.size()) + shape.block_size - 1) / shape.block_size;
}

std::vector<DeviceShape> device_shapes(const v1::VmSpec& spec) {
  std::vector<DeviceShape> shapes;
  for (const v1::DeviceGroup* group : hypervisor::devices_of(spec)) {
    shapes.emplace_back(*group, spec.behaviour(), static_cast<uint32_t>(shapes.size()));
  }
  return shapes;
}

}  // namespace baton::sim
