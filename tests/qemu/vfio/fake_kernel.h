// A sysfs and a /dev/vfio of plain files, laid out as Linux does.
#pragma once

#include <fstream>

#include "qemu/vfio/inventory.h"
#include "tests/support/scratch.h"

namespace baton::qemu::vfio {

class FakeKernel {
 public:
  struct Function {
    // Empty if the IOMMU is off.
    std::string group;
    std::string driver = "vfio-pci";
    std::string id = "0x20b0";
  };

  FakeKernel() { write(kernel.container(), ""); }

  void add_function(const std::string& address, const Function& function) const {
    const std::filesystem::path folder = kernel.pci_functions() / address;
    write(folder / "vendor", "0x10de\n");
    write(folder / "device", function.id + "\n");
    if (!function.driver.empty()) std::filesystem::create_symlink("../drivers/" + function.driver, folder / "driver");
    if (function.driver.find("vfio") != std::string::npos) create_directory(folder / "vfio-dev");
    if (!function.group.empty()) join(folder, function.group);
  }

  void add_type(const std::string& parent, const std::string& type) const {
    write(kernel.mediated_type(parent, type) / "create", "");
  }

  void add_mediated(const std::string& uuid, const std::string& group) const {
    write(kernel.mediated_devices() / uuid / "remove", "");
    join(kernel.mediated_devices() / uuid, group);
  }

  static void write(const std::filesystem::path& file, const std::string& text) {
    create_directories(file.parent_path());
    std::ofstream(file) << text;
  }

  testing::Scratch scratch;
  const Kernel kernel{scratch.path()};
  const std::filesystem::path run_dir = scratch.path() / "run";

 private:
  void join(const std::filesystem::path& device, const std::string& group) const {
    const std::filesystem::path folder = kernel.root / "sys/kernel/iommu_groups" / group;
    create_directories(folder / "devices");
    create_symlink(device, folder / "devices" / device.filename());
    create_symlink(folder, device / "iommu_group");
    write(kernel.nodes() / group, "");
  }
};

}  // namespace baton::qemu::vfio
