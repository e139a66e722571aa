// What the kernel says of a host's bridges and taps.
#pragma once

#include <net/if.h>

#include <optional>
#include <string>

#include "base/descriptor.h"
#include "qemu/settings/levels.h"

namespace baton::qemu {

// As in <linux/if_bridge.h>, which clashes with the C library's headers.
inline constexpr uint8_t kPortDisabled = 0;
inline constexpr uint8_t kPortForwarding = 3;

struct Port {
  // The index of its bridge, or 0.
  int master = 0;
  uint8_t state = kPortDisabled;
};

// Nothing if the kernel will not say. This waits for the kernel's lock on all network devices.
std::optional<Port> port_at(int index);

ifreq request_for(const std::string& name);
// False, with errno set, if it fails.
bool control_link(unsigned long call, ifreq& request);
// 0 if there is no such device, and nothing if the kernel will not say. This waits for no lock.
std::optional<uint32_t> mtu_of(const std::string& name);

struct Tap {
  // Throws if the process lacks /dev/net/tun or CAP_NET_ADMIN.
  Tap();

  Descriptor file;
  std::string name;
  // The host's level of kUdpSegmentation.
  uint32_t udp_segmentation = 0;
};

}  // namespace baton::qemu
