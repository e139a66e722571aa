// What a spec's VFIO devices mean, and which hosts' devices are alike.
#pragma once

#include <string>

#include "baton/v1/qemu.pb.h"

namespace baton::qemu {

// For one guest, and on one host.
inline constexpr uint32_t kMostVfioDevices = 32;
inline constexpr int kMostVfioModels = 16;
// A host reports no more for one model, and logs the rest.
inline constexpr int kMostVfioProblems = 2;

// The model's name among those of simulated devices, such as "vfio:gpu". No spec can give a simulated one that name.
std::string resource_of(const std::string& vfio_model);

// A device's state can be loaded only into one for which this is the same.
std::string compatibility_of(const v1::VfioModel& model);

uint64_t count_vfio_devices(const v1::QemuSettings& settings);
// Empty if there is none.
std::string problem_with_vfio(const v1::QemuSettings& settings);

}  // namespace baton::qemu
