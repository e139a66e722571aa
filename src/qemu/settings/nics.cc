// VLANs, queues and their limits.
#include "qemu/settings/nics.h"

#include <fmt/core.h>

#include <vector>

namespace baton::qemu {
namespace {

constexpr uint32_t kLastVlan = 4094;
// A guest that arrives is announced on each, within its pause.
constexpr int kMostTrunkVlans = 256;
// Each takes a descriptor, and with vhost another and a thread.
constexpr uint32_t kMostQueues = 32;

}  // namespace

bool has_vlans(const v1::QemuNic& nic) {
  return nic.vlan() != 0 || !nic.trunk().empty();
}

uint32_t queues_of(const v1::QemuNic& nic) {
  return std::max(nic.queues(), 1U);
}

std::set<std::string> features_of_nics(const v1::QemuSettings& settings) {
  std::set<std::string> features;
  for (const v1::QemuNic& nic : settings.nics()) {
    if (has_vlans(nic)) features.insert(kNicVlans);
    if (queues_of(nic) > 1) features.insert(kNicQueues);
    if (nic.vhost()) features.insert(kNicVhost);
  }
  return features;
}

std::string problem_with_port(const v1::QemuNic& nic) {
  if (nic.queues() > kMostQueues) return fmt::format("a NIC can have {} queues at most", kMostQueues);
  if (nic.trunk_size() > kMostTrunkVlans) return fmt::format("a trunk can have {} VLANs at most", kMostTrunkVlans);
  std::vector<uint32_t> vlans(nic.trunk().begin(), nic.trunk().end());
  if (nic.vlan() != 0) vlans.push_back(nic.vlan());
  for (const uint32_t vlan : vlans) {
    if (vlan == 0 || vlan > kLastVlan) return fmt::format("there is no VLAN {}; they go from 1 to {}", vlan, kLastVlan);
    if (std::ranges::count(vlans, vlan) > 1) return fmt::format("VLAN {} is given twice for one NIC", vlan);
  }
  return "";
}

}  // namespace baton::qemu
