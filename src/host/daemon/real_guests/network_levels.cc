// The kernel is tried once, with a tap that is made for the purpose. Bridges are read each time.
#include "host/daemon/real_guests/network_levels.h"

#include "base/log.h"
#include "qemu/network/links.h"

namespace baton::host {

NetworkLevels::NetworkLevels(std::vector<std::string> bridges) : bridges_(std::move(bridges)) {
  try {
    if (!bridges_.empty()) of_kernel_[qemu::kUdpSegmentation] = qemu::Tap().udp_segmentation;
  } catch (const std::exception& error) {
    log::warning("real guests cannot have NICs on this host", {{"why", error.what()}});
  }
}

qemu::Levels NetworkLevels::read() const {
  qemu::Levels levels = of_kernel_;
  for (const std::string& bridge : bridges_) {
    const std::optional<uint32_t> mtu = qemu::mtu_of(bridge);
    if (mtu) levels[qemu::bridge_level(bridge)] = *mtu > 0 ? 1 : 0;
    if (mtu > 0U) levels[qemu::mtu_level(bridge)] = *mtu;
  }
  return levels;
}

}  // namespace baton::host
