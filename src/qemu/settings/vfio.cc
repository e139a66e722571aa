// Names, counts and their limits, and what a live migration needs of the devices.
#include "qemu/settings/vfio.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/ids.h"

namespace baton::qemu {

std::string resource_of(const std::string& vfio_model) {
  return "vfio:" + vfio_model;
}

std::vector<std::string> features_of(const v1::VfioModel& model) {
  const std::string resource = resource_of(model.name());
  std::vector<std::string> features{fmt::format("{}/{}/{}", resource, model.hardware(), model.tag())};
  for (const std::string& word : words_for(model.migration())) features.push_back(fmt::format("{}+{}", resource, word));
  return features;
}

std::vector<std::string> words_for(const v1::VfioMigration& migration) {
  std::vector<std::string> words;
  if (migration.stop_copy()) words.emplace_back("stop-copy");
  if (migration.precopy()) words.emplace_back("precopy");
  if (migration.p2p()) words.emplace_back("p2p");
  if (migration.reports_regrowth()) words.emplace_back("regrowth");
  if (migration.logs_dma()) words.emplace_back("dma-log");
  return words;
}

v1::VfioMigration common_to(const v1::VfioMigration& one, const v1::VfioMigration& other) {
  v1::VfioMigration common;
  common.set_stop_copy(one.stop_copy() && other.stop_copy());
  common.set_precopy(one.precopy() && other.precopy());
  common.set_p2p(one.p2p() && other.p2p());
  common.set_reports_regrowth(one.reports_regrowth() && other.reports_regrowth());
  common.set_logs_dma(one.logs_dma() && other.logs_dma());
  common.set_mediated(one.mediated() && other.mediated());
  return common;
}

std::string why_vfio_cannot_move(const v1::VmSpec& spec, bool a_device_has_several_functions) {
  if (spec.qemu().vfio().empty()) return "";
  if (!spec.devices().empty()) return "it has both VFIO devices and simulated ones, which cannot move together";
  return a_device_has_several_functions ? "its VFIO devices have several PCI functions, and such cannot move" : "";
}

std::string why_drivers_cannot_move(std::span<const v1::VfioMigration> devices) {
  using Offer = v1::VfioMigration;
  const auto all = [&](auto has) { return std::ranges::all_of(devices, has); };
  if (!all(&Offer::stop_copy))
    return "its VFIO devices have a driver that cannot save their state, or say how large it is";
  if (devices.size() > 1 && !all(&Offer::p2p))
    return "its VFIO devices lack P2P, so one could lose another's DMA as they stop; such a guest can move with one";
  // QEMU uses the devices' own logs only if each has one.
  if (!all(&Offer::logs_dma) && !all(&Offer::mediated))
    return "its VFIO devices keep no log of their DMA, so all of its memory would have to go in the pause";
  return "";
}

std::string why_vfio_cannot_move(const v1::VmSpec& spec,
                                 const google::protobuf::RepeatedPtrField<v1::VfioModel>& models) {
  std::vector<v1::VfioMigration> devices;
  bool has_several_functions = false;
  for (const v1::VfioDevices& wanted : spec.qemu().vfio()) {
    const auto model = std::ranges::find(models, wanted.model(), &v1::VfioModel::name);
    if (model == models.end() || model->count() == 0)
      return fmt::format("its host no longer lists VFIO devices of model {}", wanted.model());
    devices.insert(devices.end(), std::min(wanted.count(), kMostVfioDevices), model->migration());
    has_several_functions |= model->hardware().find('+') != std::string::npos && !model->migration().mediated();
  }
  const std::string why = why_drivers_cannot_move(devices);
  return why.empty() ? why_vfio_cannot_move(spec, has_several_functions) : why;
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
