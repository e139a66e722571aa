// Reads resources from specs, and does their arithmetic.
#include "control/state/resources.h"

#include <algorithm>

#include "hypervisor/shape.h"
#include "qemu/settings/vfio.h"

namespace baton::control {
namespace {

constexpr int64_t kUnlimited = Resources::kUnlimited;

int64_t amount(uint64_t count) {
  return static_cast<int64_t>(std::min<uint64_t>(count, kUnlimited));
}

int64_t limit(uint64_t declared) {
  return declared == 0 ? kUnlimited : amount(declared);
}

void change(int64_t& total, int64_t by) {
  if (total != kUnlimited) total = std::clamp(total + by, -kUnlimited, kUnlimited);
}

bool is_enough(int64_t free, int64_t wanted) {
  return wanted <= 0 || wanted <= free;
}

}  // namespace

Resources Resources::of(const v1::VmSpec& vm) {
  Resources needs{.memory_bytes = amount((hypervisor::kPage * hypervisor::page_count(vm)).count()), .slots = 1};
  for (const v1::DeviceGroup& group : vm.devices()) {
    needs.devices += group.count();
    if (group.count() > 0) needs.of_model[group.model()] += group.count();
  }
  for (const v1::VfioDevices& group : vm.qemu().vfio()) {
    needs.devices += group.count();
    needs.of_model[qemu::resource_of(group.model())] += group.count();
  }
  return needs;
}

Resources Resources::of(const v1::HostSpec& host) {
  Resources limits{.memory_bytes = limit(host.memory_bytes()), .slots = host.vm_slots()};
  for (const v1::VfioModel& model : host.vfio_models()) {
    if (limits.of_model.emplace(qemu::resource_of(model.name()), model.count()).second)
      change(limits.devices, model.count());
  }
  for (const std::string& model : host.device_models()) {
    const auto declared = host.device_counts().find(model);
    const int64_t count = declared == host.device_counts().end() ? kUnlimited : declared->second;
    if (limits.of_model.emplace(model, count).second) change(limits.devices, count);
  }
  limits.devices = std::min(limits.devices, limit(host.device_slots()));
  return limits;
}

Resources& Resources::add(const Resources& other, int64_t sign) {
  change(slots, sign * other.slots);
  change(memory_bytes, sign * other.memory_bytes);
  change(devices, sign * other.devices);
  for (const auto& [model, count] : other.of_model) change(of_model[model], sign * count);
  std::erase_if(of_model, [](const auto& entry) { return entry.second == 0; });
  return *this;
}

int64_t Resources::devices_of(const std::string& model) const {
  const auto found = of_model.find(model);
  return found == of_model.end() ? 0 : found->second;
}

bool Resources::covers(const Resources& request) const {
  return is_enough(slots, request.slots) && is_enough(memory_bytes, request.memory_bytes) &&
         is_enough(devices, request.devices) && std::ranges::all_of(request.of_model, [this](const auto& wanted) {
           return is_enough(devices_of(wanted.first), wanted.second);
         });
}

}  // namespace baton::control
