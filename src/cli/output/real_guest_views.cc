// Shows the settings with their defaults filled in.
#include "cli/output/real_guest_views.h"

#include <fmt/format.h>

#include "cli/output/table.h"
#include "hypervisor/backends.h"
#include "qemu/settings/settings.h"
#include "qemu/settings/vfio.h"

namespace baton::cli {
namespace {

std::string in_words(const v1::VfioMigration& migration) {
  return migration.stop_copy() ? fmt::format("{}", fmt::join(qemu::words_for(migration), ",")) : "none";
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
  return fmt::format("{}", fmt::join(qemu::addresses_of(VmName{vm.name()}, vm.spec().qemu()), ", "));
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
