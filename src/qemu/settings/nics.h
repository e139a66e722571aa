// What a NIC's settings mean, and what they need of a host.
#pragma once

#include <set>
#include <string>

#include "baton/v1/qemu.pb.h"

namespace baton::qemu {

// Of v1.HostSpec.features. An agent that lacks one would overlook that setting.
inline constexpr const char* kNicVlans = "nic:vlans";
inline constexpr const char* kNicQueues = "nic:queues";
// Its agent can also open kVhostDevice.
inline constexpr const char* kNicVhost = "nic:vhost";

inline constexpr const char* kVhostDevice = "/dev/vhost-net";

bool has_vlans(const v1::QemuNic& nic);
uint32_t queues_of(const v1::QemuNic& nic);
// Of those three.
std::set<std::string> features_of_nics(const v1::QemuSettings& settings);
// Of its VLANs and queues. Empty if there is none.
std::string problem_with_port(const v1::QemuNic& nic);

}  // namespace baton::qemu
