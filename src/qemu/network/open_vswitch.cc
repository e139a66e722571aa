// A port of an Open vSwitch bridge, which ovs-vsctl makes.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <future>
#include <random>
#include <regex>

#include "base/units.h"
#include "qemu/network/bridge_port.h"
#include "qemu/process/tool.h"

namespace baton::qemu {
namespace {

using Words = std::vector<std::string>;

std::string ovs_vsctl(Words words) try {
  words.insert(words.begin(), {"ovs-vsctl", "--timeout=5"});
  return run_tool(words);
} catch (const std::exception& error) {
  throw std::runtime_error(
      fmt::format("Open vSwitch did not take the tap: {:.200}; see docs/networks.md", error.what()));
}

// A VM's process may be killed, so each new port clears away those of taps that are gone.
Words remove_stale_ports(const std::string& bridge) {
  static const std::regex kOurs("baton[0-9a-f]{10}");
  Words words;
  for (const std::string& port : Words(absl::StrSplit(ovs_vsctl({"list-ports", bridge}), '\n'))) {
    if (std::regex_match(port, kOurs) && mtu_of(port) == 0U)
      words.insert(words.end(), {"--", "--if-exists", "del-port", port});
  }
  return words;
}

// One transaction makes the port and sets its VLANs. ovs-vsctl returns once the switch has carried that out.
void add_port(const std::string& tap, const v1::QemuNic& nic) {
  Words words = remove_stale_ports(nic.bridge());
  // Open vSwitch forgets a transient port when its host boots.
  words.insert(words.end(), {"--", "--if-exists", "del-port", tap, "--", "add-port", nic.bridge(), tap,
                             "other_config:transient=true"});
  if (nic.vlan() != 0) words.push_back(fmt::format("tag={}", nic.vlan()));
  if (!nic.trunk().empty()) {
    words.push_back(fmt::format("trunks={}", fmt::join(nic.trunk(), ",")));
    words.emplace_back(nic.vlan() != 0 ? "vlan_mode=native-untagged" : "vlan_mode=trunk");
  }
  ovs_vsctl(words);
}

class OpenVswitchPort : public BridgePort {
 public:
  OpenVswitchPort(const Tap& tap, v1::QemuNic nic) : tap_(tap), nic_(std::move(nic)) {}

  void join() override {
    tap_.set_up(true);
    add_port(tap_.name, nic_);
    if (const std::optional<Link> tap = link_at(tap_.index); tap && !is_taken(*tap)) throw std::runtime_error(loss());
  }

  // A running guest's disks depend on this thread, so another waits for the switch.
  bool forwards(const Link& tap) override {
    if (is_taken(tap)) return true;
    if (!rejoining_.valid() || rejoining_.wait_for(0s) == std::future_status::ready)
      rejoining_ = std::async(std::launch::async, add_port, tap_.name, nic_);
    throw std::runtime_error(loss());
  }

 private:
  // Both datapaths make a port promiscuous, and that can be seen without asking the switch.
  static bool is_taken(const Link& tap) { return tap.promiscuity > 0; }

  std::string loss() const {
    return fmt::format("Open vSwitch does not have tap {} on bridge {}; see `ovs-vsctl show`", tap_.name,
                       nic_.bridge());
  }

  const Tap& tap_;
  const v1::QemuNic nic_;
  std::future<void> rejoining_;
};

}  // namespace

std::unique_ptr<BridgePort> open_vswitch_port(const Tap& tap, const v1::QemuNic& nic) {
  return std::make_unique<OpenVswitchPort>(tap, nic);
}

std::string new_name_for_open_vswitch() {
  std::random_device random;
  return fmt::format("baton{:08x}{:02x}", random(), random() % 0x100);
}

}  // namespace baton::qemu
