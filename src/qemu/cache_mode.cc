// The monitor can write to I/O ports but not to memory, so this uses the disk's legacy virtio interface.
#include "qemu/cache_mode.h"

#include <fmt/core.h>

namespace baton::qemu {
namespace {

// The configuration begins at 20, or at 24 with MSI-X. Either way this is a byte of the capacity, which ignores writes.
constexpr int kHarmlessByte = 24;

// A region that the guest has switched off has no address, or -1.
std::optional<int64_t> address_of(const nlohmann::json& device, std::string_view type) {
  for (const nlohmann::json& region : device.at("regions")) {
    if (region.at("type") == type && region.at("address") != -1) return region.at("address");
  }
  return std::nullopt;
}

void restore(const nlohmann::json& device, Monitor& monitor) {
  const auto refuse = [name = device.at("qdev_id").get<std::string>()](const std::string& why) {
    throw std::runtime_error(fmt::format("the cache mode of the guest's {} cannot be restored: {}", name, why));
  };
  const std::optional<int64_t> ports = address_of(device, "io");
  if (!ports && address_of(device, "memory")) refuse("the guest uses it with its I/O ports switched off");
  // No driver has it, and one that takes it resets it.
  if (!ports) return;
  const auto on_return = [refuse](const nlohmann::json& complaint) {
    if (!complaint.get<std::string>().empty()) refuse(complaint);
  };
  monitor.post({.name = "human-monitor-command",
                .arguments = {{"command-line", fmt::format("o /b {} 0", *ports + kHarmlessByte)}},
                .on_return = on_return});
}

}  // namespace

void restore_cache_modes(const Disks& disks, Monitor& monitor) {
  if (disks.written().empty()) return;
  const auto on_return = [&disks, &monitor](const nlohmann::json& buses) {
    for (const nlohmann::json& device : buses.at(0).at("devices")) {
      const auto disk = std::ranges::find(disks.all(), device.value("qdev_id", ""), &Disks::Disk::device);
      if (disk != disks.all().end() && disk->is_written() && disk->kind == Disks::Kind::kVirtio)
        restore(device, monitor);
    }
  };
  monitor.post({.name = "query-pci", .on_return = on_return});
}

}  // namespace baton::qemu
