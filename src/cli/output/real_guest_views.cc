// Shows the settings with their defaults filled in.
#include "cli/output/real_guest_views.h"

#include <fmt/format.h>

#include "cli/output/table.h"
#include "hypervisor/backends.h"
#include "qemu/settings/settings.h"

namespace baton::cli {
namespace {

std::string in_words(const v1::VfioMigration& migration) {
  if (!migration.stop_copy()) return "none";
  return fmt::format("stop-copy{}{}{}{}", migration.precopy() ? ",precopy" : "", migration.p2p() ? ",p2p" : "",
                     migration.reports_regrowth() ? ",regrowth" : "", migration.logs_dma() ? ",dma-log" : "");
}

}  // namespace

std::string machine_of(const v1::VmSpec& spec) {
  if (!hypervisor::is_real_guest(spec)) return "";
  return fmt::format("{}, with {} x {}", qemu::machine_type_of(spec.qemu()), qemu::vcpus_of(spec.qemu()),
                     qemu::cpu_model_of(spec.qemu()));
}

std::string disks_of(const v1::QemuSettings& settings) {
  std::vector<std::string> disks;
  for (const v1::QemuDisk& disk : settings.disks())
    disks.push_back(disk.image() + (disk.read_only() ? " (read-only)" : ""));
  return fmt::format("{}", fmt::join(disks, ", "));
}

std::string nics_of(const v1::Vm& vm) {
  std::vector<std::string> nics = qemu::addresses_of(VmName{vm.name()}, vm.spec().qemu());
  for (auto text = nics.begin(); const v1::QemuNic& nic : vm.spec().qemu().nics()) {
    std::vector<std::string> options;
    if (nic.vlan() != 0) options.push_back(fmt::format("VLAN {}", nic.vlan()));
    if (!nic.trunk().empty()) options.push_back(fmt::format("trunk {}", fmt::join(nic.trunk(), "+")));
    if (nic.queues() > 1) options.push_back(fmt::format("{} queues", nic.queues()));
    if (nic.vhost()) options.emplace_back("vhost");
    *text++ += options.empty() ? "" : fmt::format(" ({})", fmt::join(options, ", "));
  }
  return fmt::format("{}", fmt::join(nics, ", "));
}

std::string vfio_of(const v1::QemuSettings& settings) {
  std::vector<std::string> parts;
  for (const v1::VfioDevices& devices : settings.vfio())
    parts.push_back(fmt::format("{} x {}", devices.count(), devices.model()));
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string vfio_models_of(const v1::HostSpec& host) {
  if (host.vfio_models().empty()) return "";
  Table table({"VFIO MODEL", "COUNT", "HARDWARE", "TAG", "MIGRATION"});
  std::string problems;
  for (const v1::VfioModel& model : host.vfio_models()) {
    table.add(
        {model.name(), std::to_string(model.count()), model.hardware(), model.tag(), in_words(model.migration())});
    for (const std::string& problem : model.problems())
      problems += fmt::format("Left out of {}: {}\n", model.name(), problem);
  }
  return "\n" + table.text() + problems;
}

}  // namespace baton::cli
