// Checks the names, and each disk's options.
#include "qemu/settings/images.h"

#include <fmt/core.h>

#include <filesystem>

#include "qemu/settings/settings.h"

namespace baton::qemu {
namespace {

constexpr int kMostDisks = 16;
constexpr int kMostBases = 8;
// As much as QEMU takes for a SCSI disk, and enough for a UUID.
constexpr size_t kLongestSerial = 36;

// QEMU splits some of its options at commas and spaces.
std::string problem_with_name(const std::string& name) {
  const std::filesystem::path path = name;
  const auto is_plain = [](const std::filesystem::path& part) {
    const auto is_special = [](unsigned char letter) { return letter <= ' ' || letter == ','; };
    return !part.empty() && !part.native().starts_with('.') && std::ranges::none_of(part.native(), is_special);
  };
  if (!name.empty() && path.is_relative() && std::ranges::all_of(path, is_plain)) return "";
  return fmt::format(
      "\"{}\" cannot name an image: give its path within the folder \"{}\" of the hosts' storage, such as "
      "web/root.qcow2, with no comma, space or leading dot",
      name, kImageFolder);
}

std::string problem_with_disk(const v1::QemuDisk& disk) {
  if (!v1::QemuDisk::Bus_IsValid(disk.bus())) return fmt::format("disk {} is on an unknown bus", disk.image());
  if (disk.bus() == v1::QemuDisk::CDROM && !disk.read_only())
    return fmt::format("CD-ROM {} must be read-only", disk.image());
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("-_.+ ").find(static_cast<char>(letter)) != std::string::npos;
  };
  if (disk.serial().size() > kLongestSerial || !std::ranges::all_of(disk.serial(), is_plain)) {
    return fmt::format("the serial number of disk {} can have up to {} letters, digits, spaces and any of -_.+",
                       disk.image(), kLongestSerial);
  }
  if (disk.bases_size() > kMostBases) return fmt::format("a disk can have {} bases at most", kMostBases);
  for (const std::string* above = &disk.image(); const std::string& base : disk.bases()) {
    if (!is_named_qcow2(*above)) return fmt::format("image {} can have no base, since it is not named .qcow2", *above);
    above = &base;
  }
  return "";
}

std::string problem_with_uefi(const v1::QemuUefi& uefi) {
  if (uefi.firmware().empty() || uefi.variables().empty())
    return "UEFI needs its firmware and its variables: give --uefi FIRMWARE,vars=IMAGE";
  if (is_named_qcow2(uefi.firmware()) || is_named_qcow2(uefi.variables()))
    return "UEFI's firmware and variables must be raw; use qemu-img convert -O raw";
  return "";
}

}  // namespace

std::vector<NamedImage> images_of(const v1::QemuSettings& settings) {
  using enum ImageUse;
  std::vector<NamedImage> images;
  if (!settings.kernel().empty()) images.push_back({settings.kernel(), kKernel});
  if (!settings.initrd().empty()) images.push_back({settings.initrd(), kInitrd});
  for (const v1::QemuDisk& disk : settings.disks()) {
    images.push_back({disk.image(), disk.read_only() ? kReadOnlyDisk : kDisk});
    for (const std::string& base : disk.bases()) images.push_back({base, kBase});
  }
  if (settings.has_uefi()) {
    images.push_back({settings.uefi().firmware(), kFirmware});
    images.push_back({settings.uefi().variables(), kUefiVariables});
  }
  return images;
}

std::string problem_with_images(const v1::QemuSettings& settings) {
  if (settings.kernel().empty() && settings.disks().empty()) return "a real guest needs a --disk or a --kernel";
  if (settings.kernel().empty() && !(settings.initrd().empty() && settings.command_line().empty())) {
    return "--initrd and --append need a --kernel";
  }
  if (settings.disks_size() > kMostDisks) return fmt::format("a guest can have {} disks at most", kMostDisks);
  for (const v1::QemuDisk& disk : settings.disks()) {
    if (std::ranges::count(settings.disks(), disk.image(), &v1::QemuDisk::image) > 1)
      return fmt::format("disk {} is given twice", disk.image());
    if (std::string problem = problem_with_disk(disk); !problem.empty()) return problem;
  }
  if (std::string problem = settings.has_uefi() ? problem_with_uefi(settings.uefi()) : ""; !problem.empty())
    return problem;
  const std::vector<NamedImage> images = images_of(settings);
  for (const NamedImage& image : images) {
    if (std::string problem = problem_with_name(image.name); !problem.empty()) return problem;
    // A guest of 0.3.0 may have its kernel as a disk.
    const auto is_another_use = [&image](const NamedImage& other) {
      return &other != &image && other.name == image.name && other.use >= ImageUse::kFirmware;
    };
    if (image.is_written() && std::ranges::any_of(images, is_another_use))
      return fmt::format("the guest writes image {}, so that can have no other use", image.name);
  }
  return settings.command_line().find('\0') == std::string::npos ? "" : "the kernel's command line holds a NUL";
}

}  // namespace baton::qemu
