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
// QEMU 10.0.13 and later 10.0 give every virtio queue 1,024 entries, and such a host has this feature. A guest keeps
// its queues until it boots again.
inline constexpr const char* kMakesLongQueues = "virtio:long-queues";
// 0 from QEMU 11.1, which refuses to load those. Other hosts do not state it.
inline constexpr const char* kLoadsLongQueues = "long-virtio-queues";
// 1 while that bridge exists; and the MTU that it has, or had last.
std::string bridge_level(const std::string& bridge);
std::string mtu_level(const std::string& bridge);
// 1 while that bridge keeps VLANs apart.
std::string vlan_level(const std::string& bridge);

Levels to_levels(const google::protobuf::Map<std::string, uint32_t>& levels);

// What a guest needed as it moved to its present host, and what that had then. If it booted there, only what its
// boot has made it need.
struct Arrival {
  Levels needed;
  Levels offered;
};

// Both take a version of QEMU, such as "10.0.13".
bool makes_long_queues(const std::string& version);
bool loads_long_queues(const std::string& version);

Levels levels_needed_to_boot(const v1::VmSpec& spec);
// Those, and those of its present host's levels that the guest can use. It does not come to need more merely by moving
// to a host that has more, or it could never move back; but it does if an operator changes a level under it.
Levels levels_needed_by(const v1::VmSpec& spec, const Levels& of_host, const Arrival& arrival);
// Those of `needed` that are lower in `offered`.
Levels shortfall(const Levels& needed, const Levels& offered);
// Such as "an MTU of 9000 on bridge br0".
std::string describe(const Levels& levels);

}  // namespace baton::qemu
