// A port of a Linux bridge.
#include <linux/sockios.h>

#include "base/system_error.h"
#include "base/units.h"
#include "qemu/network/bridge_port.h"
#include "qemu/settings/nics.h"

namespace baton::qemu {
namespace {

// The kernel enables a new port within a second.
constexpr Duration kLongestDisabled = 10s;

class LinuxBridgePort : public BridgePort {
 public:
  LinuxBridgePort(const Tap& tap, v1::QemuNic nic) : tap_(tap), nic_(std::move(nic)) {}

  void join() override {
    bridge_index_ = index_of(nic_.bridge());
    if (bridge_index_ == 0)
      throw std::runtime_error("there is no bridge " + nic_.bridge() + " on this host; create it");
    if (has_vlans(nic_)) {
      filtering_bridge();
      tap_.set_up(false);
    }
    if (!change_membership(SIOCBRADDIF)) throw_system_error("cannot put a tap on bridge " + nic_.bridge());
    keep_in_vlans();
    tap_.set_up(true);
    enabled_at_ = Time::clock::now();
  }

  bool forwards(const Link& tap) override {
    if (tap.master == 0) {
      join();
      return false;
    }
    if (tap.master != bridge_index_) bridge_index_ = index_of(nic_.bridge());
    if (tap.master != bridge_index_) {
      throw std::runtime_error("tap " + tap_.name + " has been taken off bridge " + nic_.bridge() + "; put it back");
    }
    keep_in_vlans();
    if (tap.state != kPortDisabled) enabled_at_ = Time::clock::now();
    if (Time::clock::now() > enabled_at_ + kLongestDisabled) {
      throw std::runtime_error("bridge " + nic_.bridge() + " or its tap " + tap_.name + " is down; bring it up");
    }
    return tap.state == kPortForwarding;
  }

 private:
  bool change_membership(unsigned long call) const {
    ifreq request = request_for(nic_.bridge());
    request.ifr_ifindex = tap_.index;
    return control_link(call, request);
  }

  Link filtering_bridge() const {
    const std::optional<Link> bridge = link_at(bridge_index_);
    if (bridge && bridge->filters_vlans) return *bridge;
    throw std::runtime_error("bridge " + nic_.bridge() + " does not keep VLANs apart; give it vlan_filtering 1");
  }

  // A tap that somebody else puts back is in the default VLAN. No network is better than the wrong one.
  void keep_in_vlans() const try {
    if (has_vlans(nic_)) set_vlans(tap_.index, filtering_bridge(), nic_);
  } catch (const std::exception&) {
    change_membership(SIOCBRDELIF);
    throw;
  }

  const Tap& tap_;
  const v1::QemuNic nic_;
  int bridge_index_ = 0;
  // When it was last seen to be enabled, or was made.
  Time enabled_at_{};
};

}  // namespace

std::unique_ptr<BridgePort> linux_bridge_port(const Tap& tap, const v1::QemuNic& nic) {
  return std::make_unique<LinuxBridgePort>(tap, nic);
}

}  // namespace baton::qemu
