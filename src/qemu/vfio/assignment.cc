// Guests that start together need no lock but those of the devices, since none ever holds more than it needs.
#include "qemu/vfio/assignment.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/system_error.h"
#include "hypervisor/disk/disk.h"

namespace baton::qemu::vfio {
namespace {

constexpr Duration kLongestWaitForDisk = 1s;

// Which slot of which guest last had each device.
class LastUsers {
 public:
  LastUsers(const VmName& vm, const Host& host) : vm_(vm), folder_(host.data_dir) {
    try {
      for (const Device& device : host.devices) users_[device.name()] = disk_.read_small_file(file_of(device));
    } catch (const std::system_error&) {
      disk_works_ = false;
    }
  }

  // The lowest is the best for that slot.
  int rank(const Device& device, size_t slot) {
    const std::string& user = users_[device.name()];
    if (user == user_in(slot)) return 0;
    if (user.empty()) return 1;
    return user.starts_with(vm_.value + " ") ? 2 : 3;
  }

  void note(const Device& device, size_t slot) {
    if (!disk_works_ || rank(device, slot) == 0) return;
    const std::filesystem::path file = file_of(device);
    disk_works_ = disk_.with_lock(file, [&] { return disk_.overwrite(file, user_in(slot)) && disk_.sync(); });
  }

 private:
  // No VM's name starts with a dot.
  std::filesystem::path file_of(const Device& device) const { return folder_ / (".vfio-" + device.name()); }
  std::string user_in(size_t slot) const { return fmt::format("{} {}\n", vm_.value, slot); }

  const VmName& vm_;
  const std::filesystem::path folder_;
  hypervisor::Disk disk_{kLongestWaitForDisk};
  bool disk_works_ = true;
  std::map<std::string, std::string> users_;
};

Descriptor name_of(const std::filesystem::path& node) {
  Descriptor name{::open(node.c_str(), O_PATH | O_CLOEXEC)};
  if (!name) throw_system_error("cannot find " + node.string());
  return name;
}

// The group may also be open in a QEMU that has yet to finish exiting, or in a program that is not Baton's.
std::optional<Assignment::Slot> try_to_take(const Device& device, const Host& host) {
  const std::optional<std::string> group = group_of(device.functions.front());
  if (!group) return std::nullopt;
  GroupLock lock(host.run_dir, *group);
  if (!lock.try_lock() || !host.kernel.open_group(*group)) return std::nullopt;
  return Assignment::Slot{device, std::move(lock), name_of(host.kernel.nodes() / *group)};
}

Assignment::Slot take_best(const v1::VfioDevices& wanted, size_t slot, const Host& host, LastUsers& last_users) {
  std::vector<Device> choices;
  std::ranges::copy_if(host.devices, std::back_inserter(choices),
                       [&](const Device& device) { return device.model == wanted.model(); });
  std::ranges::stable_sort(choices, {}, [&](const Device& device) { return last_users.rank(device, slot); });
  for (const Device& device : choices) {
    if (std::optional<Assignment::Slot> taken = try_to_take(device, host)) return *std::move(taken);
  }
  throw std::runtime_error(fmt::format(
      "it needs {} VFIO devices of model {}, and too few of this host's {} are free and present; see `baton host show`",
      wanted.count(), wanted.model(), choices.size()));
}

}  // namespace

Assignment::Assignment(const VmName& vm, const v1::QemuSettings& settings, const Host& host) {
  if (settings.vfio().empty()) return;
  LastUsers last_users(vm, host);
  for (const v1::VfioDevices& wanted : settings.vfio()) {
    for (uint32_t number = 0; number < wanted.count(); ++number)
      slots_.push_back(take_best(wanted, slots_.size(), host, last_users));
  }
  container_ = name_of(host.kernel.container());
  for (size_t slot = 0; slot < slots_.size(); ++slot) last_users.note(slots_[slot].device, slot);
}

}  // namespace baton::qemu::vfio
