// Nothing shows what a guest does with its host's network, so it is taken to use all that it has been offered.
#include "qemu/settings/levels.h"

#include <fmt/format.h>

#include <vector>

namespace baton::qemu {
namespace {

constexpr std::string_view kMtuOf = "mtu:";

}  // namespace

std::string mtu_level(const std::string& bridge) {
  return std::string(kMtuOf) + bridge;
}

Levels levels_needed_by(const v1::VmSpec& spec, const Levels& of_host) {
  Levels needed;
  const auto add = [&](const std::string& name) {
    if (const auto level = of_host.find(name); level != of_host.end() && level->second > 0) needed.insert(*level);
  };
  for (const v1::QemuNic& nic : spec.qemu().nics()) {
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
    parts.push_back(name.starts_with(kMtuOf)
                        ? fmt::format("an MTU of {} on bridge {}", level, name.substr(kMtuOf.size()))
                        : "the UDP segmentation offload of Linux 6.2");
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

}  // namespace baton::qemu
