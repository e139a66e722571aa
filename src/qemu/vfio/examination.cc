// The answer is kept in the group's lock file.
#include "qemu/vfio/examination.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/vfio.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/system_error.h"

namespace baton::qemu::vfio {
namespace {

// Debian 12's headers lack these two.
constexpr uint64_t kPrecopyFlag = 1 << 2;
constexpr uint32_t kPrecopyInfoV2 = 12;

// A vfio_device_feature, with room for the answer.
struct FeatureCall {
  uint32_t size = sizeof(FeatureCall);
  uint32_t flags = 0;
  uint64_t answer = 0;
};

std::optional<uint64_t> ask_feature(const Descriptor& function, uint32_t flags) {
  FeatureCall call{.flags = flags};
  return ::ioctl(function.get(), VFIO_DEVICE_FEATURE, &call) == 0 ? std::optional(call.answer) : std::nullopt;
}

v1::VfioMigration migration_of(const std::vector<Descriptor>& functions) {
  uint64_t flags = ~uint64_t{0};
  for (const Descriptor& function : functions)
    flags &= ask_feature(function, VFIO_DEVICE_FEATURE_GET | VFIO_DEVICE_FEATURE_MIGRATION).value_or(0);
  const auto all_take = [&](uint32_t feature) {
    return std::ranges::all_of(functions, [&](const Descriptor& function) {
      return ask_feature(function, VFIO_DEVICE_FEATURE_PROBE | VFIO_DEVICE_FEATURE_SET | feature).has_value();
    });
  };
  v1::VfioMigration migration;
  if ((flags & VFIO_MIGRATION_STOP_COPY) == 0) return migration;
  migration.set_stop_copy(true);
  migration.set_p2p((flags & VFIO_MIGRATION_P2P) != 0);
  migration.set_precopy((flags & kPrecopyFlag) != 0);
  migration.set_reports_regrowth(migration.precopy() && all_take(kPrecopyInfoV2));
  migration.set_logs_dma(all_take(VFIO_DEVICE_FEATURE_DMA_LOGGING_START));
  return migration;
}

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
    std::vector<Descriptor> functions;
    for (const std::filesystem::path& function : device.functions) {
      const std::string name = function.filename();
      if (!functions.emplace_back(::ioctl(group.get(), VFIO_GROUP_GET_DEVICE_FD, name.c_str())))
        throw_system_error(fmt::format("the driver of {} will not open it; see the kernel's log", name));
    }
    return migration_of(functions);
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
