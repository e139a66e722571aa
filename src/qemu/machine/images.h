// The files that a spec may have QEMU open: those in one folder of the storage that the hosts share.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "baton/v1/qemu.pb.h"

namespace baton::qemu {

// Each throws, and says what to do, if the image is missing or must not be used.
class Images {
 public:
  explicit Images(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::filesystem::path find(const std::string& name) const;
  // QEMU's BlockdevOptions. An image that is written becomes that VM's, and no other VM can use it from then on.
  nlohmann::json open_disk(const v1::QemuDisk& disk, const VmName& vm) const;

 private:
  const std::filesystem::path folder_;
};

}  // namespace baton::qemu
