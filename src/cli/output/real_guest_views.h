// The lines of `baton vm show` for a real guest. Each is empty for any other VM.
#pragma once

#include <string>

#include "baton/v1/api.pb.h"

namespace baton::cli {

std::string machine_of(const v1::VmSpec& spec);
std::string uefi_of(const v1::QemuSettings& settings);
std::string uuid_of(const v1::Vm& vm);
// The first leaves out what the second has.
std::string features_of(const v1::HostSpec& host);
std::string cpu_flags_of(const v1::HostSpec& host);
std::string disks_of(const v1::QemuSettings& settings);
std::string nics_of(const v1::Vm& vm);
std::string vfio_of(const v1::QemuSettings& settings);

// A table for `baton host show`, and why any device is left out. Empty for a host that has no VFIO models.
std::string vfio_models_of(const v1::HostSpec& host);

}  // namespace baton::cli
