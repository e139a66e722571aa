// What a guest's firmware tells it of the machine: a UUID, and SMBIOS's strings about the system.
#pragma once

#include <string>

#include "base/ids.h"
#include "baton/v1/qemu.pb.h"

namespace baton::qemu {

// Empty if it has none.
std::string uuid_of(const VmName& vm, const v1::QemuSettings& settings);
// For QEMU's -smbios. Empty if the spec has no such strings.
std::string smbios_option_of(const v1::QemuSettings& settings);

// Empty if there is none.
std::string problem_with_identity(const v1::QemuSettings& settings);

}  // namespace baton::qemu
