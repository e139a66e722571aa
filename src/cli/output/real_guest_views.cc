// Shows the settings with their defaults filled in.
#include "cli/output/real_guest_views.h"

#include <fmt/format.h>

#include "hypervisor/backends.h"
#include "qemu/settings/settings.h"

namespace baton::cli {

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

}  // namespace baton::cli
