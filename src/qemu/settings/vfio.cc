// Names, counts and their limits.
#include "qemu/settings/vfio.h"

#include <fmt/core.h>

#include <set>

#include "base/ids.h"

namespace baton::qemu {

std::string resource_of(const std::string& vfio_model) {
  return "vfio:" + vfio_model;
}

std::string compatibility_of(const v1::VfioModel& model) {
  return fmt::format("{}/{}/{}", resource_of(model.name()), model.hardware(), model.tag());
}

uint64_t count_vfio_devices(const v1::QemuSettings& settings) {
  uint64_t count = 0;
  for (const v1::VfioDevices& devices : settings.vfio()) count += devices.count();
  return count;
}

std::string problem_with_vfio(const v1::QemuSettings& settings) {
  std::set<std::string> models;
  for (const v1::VfioDevices& devices : settings.vfio()) {
    if (!is_valid_name(devices.model()))
      return fmt::format("\"{}\" is not the name of a VFIO model; `baton host show` lists a host's", devices.model());
    if (!models.insert(devices.model()).second)
      return fmt::format("VFIO model {} is given twice; give one count for it", devices.model());
    if (devices.count() == 0) return fmt::format("the count of VFIO model {} must be at least 1", devices.model());
  }
  if (count_vfio_devices(settings) <= kMostVfioDevices) return "";
  return fmt::format("a guest can have {} VFIO devices at most", kMostVfioDevices);
}

}  // namespace baton::qemu
