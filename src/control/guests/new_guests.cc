// Goes by the features that hosts have reported.
#include "control/guests/new_guests.h"

#include <algorithm>
#include <ranges>

#include "control/placement/need.h"
#include "hypervisor/backends.h"
#include "qemu/settings/settings.h"

namespace baton::control {
namespace {

bool offers(const Host& host, const std::string& feature) {
  return std::ranges::count(host.spec().features(), feature) > 0;
}

// Of the hosts to which a guest could ever move from this one. One that is down or cordoned may return.
std::set<std::string> features_common_to_pool(const Host& host, const Fleet& fleet) {
  std::set<std::string> common(host.spec().features().begin(), host.spec().features().end());
  const std::string pool = pool_label(host.spec());
  const char* accelerator = common.contains(qemu::kKvm) ? qemu::kKvm : qemu::kEmulation;
  for (const Host& other : fleet.hosts() | std::views::values) {
    if (pool_label(other.spec()) != pool || !offers(other, accelerator)) continue;
    const std::set<std::string_view> offered(other.spec().features().begin(), other.spec().features().end());
    std::erase_if(common, [&offered](const std::string& feature) { return !offered.contains(feature); });
  }
  return common;
}

}  // namespace

void complete_guest(v1::VmSpec& spec, const Host& host, const Fleet& fleet) {
  if (!spec.has_qemu()) return;
  v1::QemuSettings& settings = *spec.mutable_qemu();
  if (settings.cpu_model().empty() && offers(host, qemu::cpu_model_feature(qemu::kCpuModelOfNewGuests)))
    settings.set_cpu_model(qemu::kCpuModelOfNewGuests);
  if (settings.cpu_model() == qemu::kBestCpuModel)
    settings.set_cpu_model(qemu::best_cpu_model(features_common_to_pool(host, fleet)));
  qemu::mark_machine_type(settings);
}

void complete_new_guest(v1::VmSpec& spec, const Host& host, const Fleet& fleet) {
  if (!spec.has_qemu()) return;
  v1::QemuSettings& settings = *spec.mutable_qemu();
  if (offers(host, qemu::hardware_feature(qemu::kHardwareVersion)))
    settings.set_hardware_version(qemu::kHardwareVersion);
  complete_guest(spec, host, fleet);
}

}  // namespace baton::control
