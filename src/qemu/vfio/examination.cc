// The answer is kept in the group's lock file.
#include "qemu/vfio/examination.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/vfio.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "base/system_error.h"
#include "qemu/settings/vfio.h"
#include "qemu/vfio/driver.h"

namespace baton::qemu::vfio {
namespace {

// A group's node is made anew whenever a driver takes the group.
std::string stamp_of(const std::filesystem::path& node, const Device& device) {
  struct stat status = {};
  if (::stat(node.c_str(), &status) != 0 || ::access(node.c_str(), R_OK | W_OK) != 0)
    throw_system_error(
        fmt::format("run `baton-host --prepare-vfio` as root, since the agent cannot open {}", node.native()));
  return fmt::format("{} {}\n", status.st_ino, device.name());
}

}  // namespace

Examine ask_driver(const Kernel& kernel) {
  return [kernel](const Device& device, const std::string& number) {
    const Descriptor container{::open(kernel.container().c_str(), O_RDWR | O_CLOEXEC)};
    if (!container) throw_system_error("cannot open " + kernel.container().string());
    const Descriptor group = kernel.open_group(number);
    if (!group) throw_system_error(fmt::format("cannot open the IOMMU group of {}", device.name()));
    int container_fd = container.get();
    if (::ioctl(group.get(), VFIO_GROUP_SET_CONTAINER, &container_fd) != 0 ||
        ::ioctl(container_fd, VFIO_SET_IOMMU, VFIO_TYPE1v2_IOMMU) != 0)
      throw_system_error(
          fmt::format("the kernel will not isolate {}; see its log, and load vfio_iommu_type1", device.name()));
    std::optional<v1::VfioMigration> common;
    for (const std::filesystem::path& function : device.functions) {
      const std::string name = function.filename();
      Descriptor opened{::ioctl(group.get(), VFIO_GROUP_GET_DEVICE_FD, name.c_str())};
      if (!opened) throw_system_error(fmt::format("the driver of {} will not open it; see the kernel's log", name));
      const v1::VfioMigration own = kernel_driver(std::move(opened), device.is_mediated())->abilities();
      common = common_to(common.value_or(own), own);
    }
    return common.value();
  };
}

Examine ask_once(const Kernel& kernel, const std::filesystem::path& run_dir, Examine ask) {
  return [kernel, run_dir, ask = std::move(ask)](const Device& device, const std::string& group) {
    const std::string stamp = stamp_of(kernel.nodes() / group, device);
    GroupLock lock(run_dir, group);
    v1::VfioMigration migration;
    const std::string note = lock.read_note();
    if (note.starts_with(stamp) && migration.ParseFromString(note.substr(stamp.size()))) return migration;
    // It must still be counted, since the controller counts its guest.
    if (!lock.try_lock()) return v1::VfioMigration{};
    migration = ask(device, group);
    lock.write_note(stamp + migration.SerializeAsString());
    return migration;
  };
}

}  // namespace baton::qemu::vfio
