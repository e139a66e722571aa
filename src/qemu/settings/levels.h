// What a running guest may have come to depend on, and so must find at least as high on its next host.
#pragma once

#include <map>
#include <string>

#include "baton/v1/spec.pb.h"

namespace baton::qemu {

// As in v1.HostSpec.levels.
using Levels = std::map<std::string, uint32_t>;

// 1 if the kernel's taps have that offload. A guest that has accepted it does not load without it.
inline constexpr const char* kUdpSegmentation = "udp-segmentation";
// 0 while there is no such bridge.
std::string mtu_level(const std::string& bridge);

// Those of its present host's levels that the guest can use.
Levels levels_needed_by(const v1::VmSpec& spec, const Levels& of_host);
// Those of `needed` that are lower in `offered`.
Levels shortfall(const Levels& needed, const Levels& offered);
// Such as "an MTU of 9000 on bridge br0".
std::string describe(const Levels& levels);

}  // namespace baton::qemu
