// Shows the settings with their defaults filled in.
#include "cli/output/real_guest_views.h"

#include <fmt/format.h>

#include "cli/output/table.h"
#include "hypervisor/backends.h"
#include "qemu/settings/identity.h"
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
  const v1::QemuSettings& settings = spec.qemu();
  std::string cpu = qemu::cpu_model_of(settings);
  for (const std::string& flag : settings.cpu_flags()) cpu += "," + flag;
  return fmt::format("{}, with {} x {}{}", qemu::machine_type_of(settings), qemu::vcpus_of(settings), cpu,
                     settings.guest_agent() ? " and a guest agent's channel" : "");
}

std::string uefi_of(const v1::QemuSettings& settings) {
  if (!settings.has_uefi()) return "";
  const v1::QemuUefi& uefi = settings.uefi();
  return fmt::format("{}, with {}variables in {}", uefi.firmware(), uefi.secure() ? "protected " : "",
                     uefi.variables());
}

std::string disks_of(const v1::QemuSettings& settings) {
  std::vector<std::string> disks;
  for (const v1::QemuDisk& disk : settings.disks()) {
    std::string& text = disks.emplace_back(disk.image());
    for (const std::string& base : disk.bases()) text += " over " + base;
    std::vector<std::string> notes;
    if (disk.bus() != v1::QemuDisk::VIRTIO) notes.emplace_back(disk.bus() == v1::QemuDisk::CDROM ? "CD-ROM" : "SCSI");
    if (disk.read_only()) notes.emplace_back("read-only");
    if (disk.write_through()) notes.emplace_back("write-through");
    if (!disk.serial().empty()) notes.push_back("serial " + disk.serial());
    if (!notes.empty()) text += fmt::format(" ({})", fmt::join(notes, ", "));
  }
  return fmt::format("{}", fmt::join(disks, ", "));
}

std::string uuid_of(const v1::Vm& vm) {
  return qemu::uuid_of(VmName{vm.name()}, vm.spec().qemu());
}

std::string features_of(const v1::HostSpec& host) {
  std::vector<std::string> features(host.features().begin(), host.features().end());
  std::erase_if(features, [](const std::string& feature) { return feature.starts_with(qemu::kCpuFlagFeature); });
  return fmt::format("{}", fmt::join(features, " "));
}

std::string cpu_flags_of(const v1::HostSpec& host) {
  std::vector<std::string> flags;
  for (const std::string& feature : host.features()) {
    if (feature.starts_with(qemu::kCpuFlagFeature)) flags.push_back(feature.substr(qemu::kCpuFlagFeature.size()));
  }
  return fmt::format("{}", fmt::join(flags, " "));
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
