// What a spec's VFIO devices mean, and which hosts' devices are alike.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "baton/v1/spec.pb.h"

namespace baton::qemu {

// For one guest, and on one host.
inline constexpr uint32_t kMostVfioDevices = 32;
inline constexpr int kMostVfioModels = 16;
// A host reports no more for one model, and logs the rest.
inline constexpr int kMostVfioProblems = 2;

// The model's name among those of simulated devices, such as "vfio:gpu". No spec can give a simulated one that name.
std::string resource_of(const std::string& vfio_model);

// A running device can move only to a host whose model has all of these too: its hardware and tag, and what its driver
// offers.
std::vector<std::string> features_of(const v1::VfioModel& model);
// Such as "precopy".
std::vector<std::string> words_for(const v1::VfioMigration& migration);
v1::VfioMigration common_to(const v1::VfioMigration& one, const v1::VfioMigration& other);

// Why a guest's VFIO devices keep it from moving while it runs. Each is empty if there is no such reason. The first
// needs no driver's word, the second takes one for each device, and the third is both, by its host's models.
std::string why_vfio_cannot_move(const v1::VmSpec& spec, bool a_device_has_several_functions);
std::string why_drivers_cannot_move(std::span<const v1::VfioMigration> devices);
std::string why_vfio_cannot_move(const v1::VmSpec& spec,
                                 const google::protobuf::RepeatedPtrField<v1::VfioModel>& models);

uint64_t count_vfio_devices(const v1::QemuSettings& settings);
// Empty if there is none.
std::string problem_with_vfio(const v1::QemuSettings& settings);

}  // namespace baton::qemu
