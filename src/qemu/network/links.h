// What the kernel says of a host's bridges and taps, and the changes that Baton makes to them.
#pragma once

#include <net/if.h>

#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "qemu/settings/levels.h"

namespace baton::qemu {

// As in <linux/if_bridge.h>, which clashes with the C library's headers.
inline constexpr uint8_t kPortDisabled = 0;
inline constexpr uint8_t kPortForwarding = 3;

struct Link {
  // Such as "bridge". Empty for hardware.
  std::string kind;
  // How many want all of its frames, as its bridge does.
  uint32_t promiscuity = 0;
  // The index of its bridge, or 0.
  int master = 0;
  // As a port of a Linux bridge.
  uint8_t state = kPortDisabled;
  // As a Linux bridge.
  bool filters_vlans = false;
  uint16_t default_vlan = 0;

  // With the datapath in user space, the device that has the bridge's name is a tap.
  bool is_open_vswitch() const { return kind == "openvswitch" || kind == "tun"; }
  bool keeps_vlans_apart() const { return filters_vlans || is_open_vswitch(); }
};

// 0 if there is no such device.
int index_of(const std::string& name);
// Nothing if the kernel will not say. This waits for the kernel's lock on all network devices, as the next does.
std::optional<Link> link_at(int index);
// Puts a port of that Linux bridge in the NIC's VLANs, and takes it out of the bridge's default one. Throws if it
// fails.
void set_vlans(int port, const Link& bridge, const v1::QemuNic& nic);

ifreq request_for(const std::string& name);
// False, with errno set, if it fails.
bool control_link(unsigned long call, ifreq& request);
// 0 if there is no such device, and nothing if the kernel will not say. This waits for no lock.
std::optional<uint32_t> mtu_of(const std::string& name);

// The kernel puts the lowest free number in the name.
inline constexpr const char* kNumberedTap = "baton%d";

struct Tap {
  // Throws if the process lacks /dev/net/tun or CAP_NET_ADMIN.
  explicit Tap(std::string wanted_name = kNumberedTap, uint32_t queue_count = 1);

  // Throws if it fails.
  void set_up(bool up) const;

  std::vector<Descriptor> queues;
  std::string name;
  int index = 0;
  // The host's level of kUdpSegmentation.
  uint32_t udp_segmentation = 0;
};

}  // namespace baton::qemu
