// The kernel is tried once, with a tap that is made for the purpose. Bridges are read each time.
#include "host/daemon/real_guests/network_levels.h"

#include <fcntl.h>

#include "base/log.h"
#include "qemu/network/links.h"
#include "qemu/settings/nics.h"

namespace baton::host {
namespace {

constexpr Duration kReadVlansEvery = 1s;

qemu::Levels vlan_levels_of(const std::vector<std::string>& bridges) {
  qemu::Levels levels;
  for (const std::string& bridge : bridges) {
    if (const std::optional<qemu::Link> link = qemu::link_at(qemu::index_of(bridge)))
      levels[qemu::vlan_level(bridge)] = link->keeps_vlans_apart() ? 1 : 0;
  }
  return levels;
}

}  // namespace

NetworkLevels::NetworkLevels(std::vector<std::string> bridges)
    : bridges_(std::move(bridges)),
      of_vlans_(vlan_levels_of(bridges_)),
      read_vlans_at_(Time::clock::now() + kReadVlansEvery) {
  try {
    if (!bridges_.empty()) of_kernel_[qemu::kUdpSegmentation] = qemu::Tap().udp_segmentation;
  } catch (const std::exception& error) {
    log::warning("real guests cannot have NICs on this host", {{"why", error.what()}});
  }
}

std::set<std::string> NetworkLevels::features() const {
  if (bridges_.empty()) return {};
  std::set<std::string> features{qemu::kNicVlans, qemu::kNicQueues};
  if (Descriptor{::open(qemu::kVhostDevice, O_RDWR | O_CLOEXEC)}) features.insert(qemu::kNicVhost);
  for (const std::string& bridge : bridges_) features.insert("bridge:" + bridge);
  return features;
}

qemu::Levels NetworkLevels::read() const {
  if (next_of_vlans_.valid() && next_of_vlans_.wait_for(0s) == std::future_status::ready)
    of_vlans_ = std::exchange(next_of_vlans_, {}).get();
  if (next_of_vlans_.valid() && next_of_vlans_.wait_for(0s) == std::future_status::deferred) next_of_vlans_ = {};
  if (!bridges_.empty() && !next_of_vlans_.valid() && Time::clock::now() >= read_vlans_at_) {
    // With no thread to be had, it is deferred, and so tried again later.
    next_of_vlans_ = std::async(std::launch::async | std::launch::deferred, vlan_levels_of, bridges_);
    read_vlans_at_ = Time::clock::now() + kReadVlansEvery;
  }
  qemu::Levels levels = of_kernel_;
  levels.insert(of_vlans_.begin(), of_vlans_.end());
  for (const std::string& bridge : bridges_) {
    const std::optional<uint32_t> mtu = qemu::mtu_of(bridge);
    if (mtu) levels[qemu::bridge_level(bridge)] = *mtu > 0 ? 1 : 0;
    if (mtu > 0U) levels[qemu::mtu_level(bridge)] = *mtu;
  }
  return levels;
}

}  // namespace baton::host
