// Swaps fields by their names.
#include "qemu/settings/changes.h"

#include "base/check.h"

namespace baton::qemu {
namespace {

constexpr std::string_view kMemory = "memory_bytes";

}  // namespace

bool is_changeable(const std::string& field) {
  return field == kMemory || (field != "hardware_version" && v1::QemuSettings::descriptor()->FindFieldByName(field));
}

v1::VmSpec with_changes(v1::VmSpec spec, v1::VmSpec given, const std::set<std::string>& fields) {
  for (int place = 0; place < std::min(spec.qemu().nics_size(), given.qemu().nics_size()); ++place) {
    v1::QemuNic& nic = *given.mutable_qemu()->mutable_nics(place);
    if (nic.pci_bus() == 0) nic.set_pci_bus(spec.qemu().nics(place).pci_bus());
    if (nic.mac().empty()) nic.set_mac(spec.qemu().nics(place).mac());
  }
  if (!given.qemu().smbios().empty())
    given.mutable_qemu()->mutable_smbios()->insert(spec.qemu().smbios().begin(), spec.qemu().smbios().end());
  std::vector<const google::protobuf::FieldDescriptor*> swapped;
  for (const std::string& field : fields) {
    BATON_CHECK(is_changeable(field));
    if (field == kMemory) {
      spec.set_memory_bytes(given.memory_bytes());
    } else {
      swapped.push_back(v1::QemuSettings::descriptor()->FindFieldByName(field));
    }
  }
  v1::QemuSettings::GetReflection()->SwapFields(spec.mutable_qemu(), given.mutable_qemu(), swapped);
  return spec;
}

}  // namespace baton::qemu
