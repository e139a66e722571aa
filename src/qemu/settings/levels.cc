// Nothing shows what a guest does with its host's network, so it is taken to use all that it booted with.
#include "qemu/settings/levels.h"

#include <fmt/format.h>

#include <array>
#include <sstream>
#include <vector>

#include "qemu/settings/nics.h"

namespace baton::qemu {
namespace {

constexpr std::string_view kMtuOf = "mtu:";
constexpr std::string_view kHasBridge = "has-bridge:";
constexpr std::string_view kVlansOn = "vlans:";

std::string describe(const std::string& name, uint32_t level) {
  if (name.starts_with(kMtuOf)) return fmt::format("an MTU of {} on bridge {}", level, name.substr(kMtuOf.size()));
  if (name.starts_with(kHasBridge)) return "bridge " + name.substr(kHasBridge.size());
  if (name.starts_with(kVlansOn)) return "VLAN filtering on bridge " + name.substr(kVlansOn.size());
  if (name == kLoadsLongQueues) return "a QEMU that loads the virtio queues of 10.0.13 (11.1 does not)";
  return "the UDP segmentation offload of Linux 6.2";
}

using Version = std::array<int, 3>;

Version parse_version(const std::string& text) {
  Version version{};
  char dot = 0;
  std::istringstream(text) >> version[0] >> dot >> version[1] >> dot >> version[2];
  return version;
}

}  // namespace

bool makes_long_queues(const std::string& version) {
  return parse_version(version) >= Version{10, 0, 13} && parse_version(version) < Version{10, 1, 0};
}

bool loads_long_queues(const std::string& version) {
  return parse_version(version) < Version{11, 1, 0};
}

std::string bridge_level(const std::string& bridge) {
  return std::string(kHasBridge) + bridge;
}

std::string mtu_level(const std::string& bridge) {
  return std::string(kMtuOf) + bridge;
}

std::string vlan_level(const std::string& bridge) {
  return std::string(kVlansOn) + bridge;
}

Levels to_levels(const google::protobuf::Map<std::string, uint32_t>& levels) {
  return {levels.begin(), levels.end()};
}

Levels levels_needed_to_boot(const v1::VmSpec& spec) {
  Levels needed;
  for (const v1::QemuNic& nic : spec.qemu().nics()) {
    if (has_vlans(nic)) needed[vlan_level(nic.bridge())] = 1;
  }
  return needed;
}

Levels levels_needed_by(const v1::VmSpec& spec, const Levels& of_host, const Arrival& arrival) {
  Levels needed = levels_needed_to_boot(spec);
  const auto add = [&](const std::string& name) {
    if (!of_host.contains(name)) return;
    const bool is_as_on_arrival = arrival.offered.contains(name) && arrival.offered.at(name) == of_host.at(name);
    const Levels& least = is_as_on_arrival && arrival.needed.contains(name) ? arrival.needed : of_host;
    needed[name] = std::min(least.at(name), of_host.at(name));
  };
  if (const auto queues = arrival.needed.find(kLoadsLongQueues); queues != arrival.needed.end()) needed.insert(*queues);
  for (const v1::QemuNic& nic : spec.qemu().nics()) {
    needed[bridge_level(nic.bridge())] = 1;
    add(mtu_level(nic.bridge()));
    if (spec.qemu().hardware_version() == 0) add(kUdpSegmentation);
  }
  return needed;
}

Levels shortfall(const Levels& needed, const Levels& offered) {
  Levels lacking;
  for (const auto& [name, least] : needed) {
    if (const auto level = offered.find(name); level != offered.end() && level->second < least) lacking[name] = least;
  }
  return lacking;
}

std::string describe(const Levels& levels) {
  std::vector<std::string> parts;
  for (const auto& [name, level] : levels) {
    if (level > 0) parts.push_back(describe(name, level));
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

}  // namespace baton::qemu
