// The files that a guest's spec names, and what it does with each.
#pragma once

#include <string>
#include <vector>

#include "baton/v1/qemu.pb.h"

namespace baton::qemu {

// QEMU gets a copy of the first three, and opens the rest. The guest writes the last two.
enum class ImageUse { kKernel, kInitrd, kFirmware, kBase, kReadOnlyDisk, kDisk, kUefiVariables };

struct NamedImage {
  std::string name;
  ImageUse use;

  bool is_written() const { return use >= ImageUse::kDisk; }
};

// The kernel, the initrd, each disk followed by its bases, and UEFI's two. The hosts of a migration compare their files
// in this order, in every version.
std::vector<NamedImage> images_of(const v1::QemuSettings& settings);

// The name says what format an image is. If the contents did, a guest could rewrite its raw disk to name any file of
// the host.
inline bool is_named_qcow2(const std::string& name) {
  return name.ends_with(".qcow2");
}

inline bool is_on_scsi(const v1::QemuDisk& disk) {
  return disk.bus() != v1::QemuDisk::VIRTIO;
}

// Empty if there is none.
std::string problem_with_images(const v1::QemuSettings& settings);

}  // namespace baton::qemu
