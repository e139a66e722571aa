// An address stands for its whole IOMMU group, since the kernel cannot keep a group's functions apart.
#include "qemu/vfio/inventory.h"

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "qemu/settings/vfio.h"

namespace baton::qemu::vfio {
namespace {

namespace fs = std::filesystem;

// A device that has been found in sysfs.
struct Candidate {
  Device device;
  std::string group;
  std::string hardware;
};

template <typename... Values>
[[noreturn]] void leave_out(fmt::format_string<Values...> why, Values&&... values) {
  throw std::runtime_error(fmt::format(why, std::forward<Values>(values)...));
}

// Such as "10de", from a file that holds "0x10de".
std::string hex_in(const fs::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word.starts_with("0x") ? word.substr(2) : word;
}

// Empty if it has none.
std::string driver_of(const fs::path& function) {
  std::error_code none;
  return fs::read_symlink(function / "driver", none).filename();
}

// Drivers that can migrate a device have names of their own, such as mlx5_vfio_pci.
bool has_vfio_driver(const fs::path& function) {
  return fs::exists(function / "vfio-dev");
}

// The kernel lets a guest have a group in which such a function stays with the host.
bool does_no_dma(const fs::path& function) {
  const std::string driver = driver_of(function);
  return driver.empty() || driver == "pci-stub" || driver == "pcieport";
}

std::string group_or_leave_out(const fs::path& function) {
  const std::optional<std::string> group = group_of(function);
  if (!group)
    leave_out("{} is in no IOMMU group; turn the IOMMU on, in the firmware and the kernel",
              function.filename().native());
  return *group;
}

Candidate find_pci(const std::string& model, const std::string& address, const Kernel& kernel) {
  const fs::path named = kernel.pci_functions() / address;
  if (!fs::exists(named)) leave_out("there is no PCI device {}; `lspci -D` lists them", address);
  Candidate found{.device = {model}, .group = group_or_leave_out(named)};
  if (!has_vfio_driver(named))
    leave_out("{0} has no VFIO driver; bind it to one, as with `driverctl set-override {0} vfio-pci`", address);
  std::set<fs::path> members;
  for (const auto& member : fs::directory_iterator(named / "iommu_group/devices"))
    members.insert(kernel.pci_functions() / member.path().filename());
  std::vector<std::string> ids;
  for (const fs::path& member : members) {
    if (has_vfio_driver(member)) {
      found.device.functions.push_back(member);
      ids.push_back(hex_in(member / "vendor") + ":" + hex_in(member / "device"));
    } else if (!does_no_dma(member)) {
      leave_out("{} shares IOMMU group {} with {}, which the host's driver {} has; bind that to vfio-pci too", address,
                found.group, member.filename().native(), driver_of(member));
    }
  }
  if (ids.empty() || ids.size() > kMostFunctions)
    leave_out("{} is in an IOMMU group of {} functions, and a device can have {}", address, ids.size(), kMostFunctions);
  found.hardware = fmt::format("{}", fmt::join(ids, "+"));
  return found;
}

Candidate find_mediated(const std::string& model, const Mediated& kind, const std::string& uuid, const Kernel& kernel) {
  if (!fs::exists(kernel.mediated_type(kind.parent, kind.type)))
    leave_out("{} offers no mediated devices of type {}; `mdevctl types` lists them", kind.parent, kind.type);
  const fs::path folder = kernel.mediated_devices() / uuid;
  if (!fs::exists(folder)) {
    leave_out("not all {} devices of type {} have been made on {}; check its room, and run `baton-host --prepare-vfio`",
              kind.count, kind.type, kind.parent);
  }
  return {{model, {folder}}, group_or_leave_out(folder), kind.type};
}

class Survey {
 public:
  Survey(const Kernel& kernel, const Examine& examine) : kernel_(kernel), examine_(examine) {}

  void add_model(const std::string& name, const ModelSettings& settings) {
    v1::VfioModel& model = inventory_.models.emplace_back();
    model.set_name(name);
    model.set_tag(settings.tag);
    for (const std::string& address : settings.addresses)
      try_to_add(model, [&] { return find_pci(name, address, kernel_); });
    for (const Mediated& kind : settings.mediated) {
      for (const std::string& uuid : kind.uuids())
        try_to_add(model, [&] { return find_mediated(name, kind, uuid, kernel_); });
    }
  }

  Inventory finish() && { return std::move(inventory_); }

 private:
  void try_to_add(v1::VfioModel& model, const auto& find) try {
    add(model, find());
  } catch (const std::runtime_error& error) {
    if (std::ranges::count(model.problems(), error.what()) == 0) model.add_problems(error.what());
  }

  void add(v1::VfioModel& model, Candidate found) {
    const std::string name = found.device.name();
    const auto [owner, is_new] = model_of_group_.emplace(found.group, model.name());
    if (owner->second != model.name())
      leave_out("IOMMU group {} belongs to model {}, and cannot be divided; name it under one model", found.group,
                owner->second);
    if (!is_new) return;
    if (model.count() > 0 && found.hardware != model.hardware())
      leave_out("{} is {}, and the others are {}; give it a model of its own", name, found.hardware, model.hardware());
    const v1::VfioMigration migration = examine_(found.device, found.group);
    *model.mutable_migration() = model.count() == 0 ? migration : common_to(model.migration(), migration);
    model.set_hardware(found.hardware);
    model.set_count(model.count() + 1);
    inventory_.devices.push_back(std::move(found.device));
  }

  const Kernel& kernel_;
  const Examine& examine_;
  std::map<std::string, std::string> model_of_group_;
  Inventory inventory_;
};

}  // namespace

Inventory take_inventory(const HostSettings& settings, const Kernel& kernel, const Examine& examine) {
  Survey survey(kernel, examine);
  for (const auto& [name, model] : settings.models()) survey.add_model(name, model);
  return std::move(survey).finish();
}

}  // namespace baton::qemu::vfio
