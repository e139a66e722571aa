// Looks in the mirror, and orders the writes that could make that look stale.
#include "control/api/mac_addresses.h"

#include <xxhash.h>

#include "control/requests/calls.h"
#include "control/state/keys.h"
#include "qemu/settings/settings.h"

namespace baton::control {
namespace {

// Addresses share this many keys, so that none need ever be erased. A collision costs only a repeated write.
constexpr uint64_t kAddressKeys = 4096;

// Empty if there is none.
std::string other_holder_of(const std::string& address, const std::string& vm, const Fleet& fleet) {
  for (const std::string& holder : fleet.vms_with_address(address)) {
    if (holder != vm) return holder;
  }
  for (const auto& [name, hosts] : fleet.hosts_by_unrecorded_vm().groups()) {
    for (const std::string& each : hosts) {
      const Host& host = fleet.hosts().at(each);
      if (name == vm || !host.up() || host.unrecorded.generation() != host.record.generation()) continue;
      const auto copy = std::ranges::find(host.unrecorded.copies(), name, &cluster::Copy::vm);
      if (copy == host.unrecorded.copies().end() || copy->end()) continue;
      if (std::ranges::count(qemu::addresses_of(VmName{name}, copy->spec().qemu()), address) > 0) return name;
    }
  }
  return "";
}

}  // namespace

std::string clash_of_addresses(const cluster::VmRecord& vm, const Fleet& fleet) {
  for (const std::string& address : qemu::addresses_of(VmName{vm.name()}, vm.spec().qemu())) {
    if (const std::string holder = other_holder_of(address, vm.name(), fleet); !holder.empty())
      return fmt::format("VM {} has the MAC address {}", holder, address);
  }
  return "";
}

absl::Status reserve_mac_addresses(store::Transaction& transaction, const cluster::VmRecord& vm, const Fleet& fleet) {
  std::set<std::string> topics;
  const std::vector<std::string> addresses = qemu::addresses_of(VmName{vm.name()}, vm.spec().qemu());
  for (const std::string& address : addresses) {
    if (std::ranges::count(addresses, address) > 1) {
      return absl::InvalidArgumentError(fmt::format("two NICs have the MAC address {}; give each its own", address));
    }
    topics.insert(fmt::format("{}mac-{}", keys::kTopic, XXH3_64bits(address.data(), address.size()) % kAddressKeys));
  }
  if (const std::string clash = clash_of_addresses(vm, fleet); !clash.empty())
    return refused("{}; choose another, or delete that VM", clash);
  for (const std::string& key : topics) {
    transaction.conditions.push_back(fleet.no_new_decisions(key));
    transaction.puts.push_back({key, vm.name()});
  }
  return absl::OkStatus();
}

}  // namespace baton::control
