// The lines of `baton vm show` for a real guest. Each is empty for any other VM.
#pragma once

#include <string>

#include "baton/v1/api.pb.h"

namespace baton::cli {

std::string machine_of(const v1::VmSpec& spec);
std::string disks_of(const v1::QemuSettings& settings);
std::string nics_of(const v1::Vm& vm);

}  // namespace baton::cli
