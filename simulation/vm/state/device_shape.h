// How a device's state is divided into blocks.
#pragma once

#include <array>
#include <vector>

#include "baton/v1/spec.pb.h"
#include "simulation/model/rhythm.h"
#include "simulation/vm/base/region.h"

namespace baton::sim {

enum Part : uint8_t { kInitial, kBulk, kFinal };
inline constexpr std::array kParts{kInitial, kBulk, kFinal};

// The most initial state that one such device can come to hold.
uint64_t most_initial_bytes(const v1::DeviceGroup& group);

struct DeviceShape {
  DeviceShape(const v1::DeviceGroup& group, const v1::GuestBehaviour& guest, uint32_t device);

  // Rounded up, and no more than the part has.
  uint64_t blocks_for(Part part, uint64_t bytes) const;

  // The initial part is a ring, with room for the largest regrowth.
  std::array<RegionShape, kParts.size()> parts;
  uint64_t initial_blocks_at_boot;
  double dirty_bytes_per_s;
  model::Rhythm rhythm;
};

std::vector<DeviceShape> device_shapes(const v1::VmSpec& spec);

}  // namespace baton::sim
