// Makes a tap a port of its bridge, in its NIC's VLANs, and keeps it so. No frame passes before the VLANs are set.
#pragma once

#include <memory>

#include "qemu/network/links.h"

namespace baton::qemu {

class BridgePort {
 public:
  virtual ~BridgePort() = default;

  // Throws if the bridge will not have it.
  virtual void join() = 0;
  // Whether the bridge passes the tap's frames, given what the kernel says of the tap. One that has lost its bridge is
  // put back. Throws if it is not going to forward.
  virtual bool forwards(const Link& tap) = 0;
};

// The tap must outlast its port.
std::unique_ptr<BridgePort> linux_bridge_port(const Tap& tap, const v1::QemuNic& nic);
std::unique_ptr<BridgePort> open_vswitch_port(const Tap& tap, const v1::QemuNic& nic);

// Open vSwitch remembers a port when its tap is gone, and would put the next tap of that name in its VLANs. So this
// name has never been used.
std::string new_name_for_open_vswitch();

}  // namespace baton::qemu
