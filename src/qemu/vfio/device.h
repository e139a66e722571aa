// One real device of a host's, as guests are given it: a whole IOMMU group.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"

namespace baton::qemu::vfio {

// Each is a function of one PCI slot in the guest.
inline constexpr size_t kMostFunctions = 8;

struct Device {
  std::string model;
  // The folders in sysfs of the group's PCI functions, or that of a mediated device. Never empty.
  std::vector<std::filesystem::path> functions;

  // A PCI address or a UUID. Unlike the group's number, it is the same after a reboot.
  std::string name() const { return functions.front().filename(); }
  bool is_mediated() const { return functions.front().parent_path().parent_path().filename() == "mdev"; }
  bool operator==(const Device&) const = default;
};

// For baton-qemu's command line. The second throws std::runtime_error.
std::string to_word(const Device& device);
Device from_word(const std::string& word);

// Empty if the function is gone, or is behind no IOMMU.
std::optional<std::string> group_of(const std::filesystem::path& function);

// Where the kernel's files are. `root` is "/", except in tests.
struct Kernel {
  std::filesystem::path root = "/";

  std::filesystem::path pci_functions() const { return root / "sys/bus/pci/devices"; }
  std::filesystem::path mediated_devices() const { return root / "sys/bus/mdev/devices"; }
  std::filesystem::path mediated_type(const std::string& parent, const std::string& type) const {
    return root / "sys/class/mdev_bus" / parent / "mdev_supported_types" / type;
  }
  std::filesystem::path nodes() const { return root / "dev/vfio"; }
  std::filesystem::path container() const { return nodes() / "vfio"; }
  // Only one process can have a group open. Empty, with errno EBUSY, while another has.
  Descriptor open_group(const std::string& group) const;
};

// Whoever opens a group for a guest holds the lock on this file, from before it chooses that group until the guest has
// ended. So the kernel keeps the host's only list of the devices in use, and no crash can leave that wrong.
class GroupLock {
 public:
  // Throws std::system_error.
  GroupLock(const std::filesystem::path& run_dir, const std::string& group);

  [[nodiscard]] bool try_lock();
  // The file's contents, which last until the host reboots.
  std::string read_note() const;
  void write_note(const std::string& note);

 private:
  Descriptor file_;
};

}  // namespace baton::qemu::vfio
