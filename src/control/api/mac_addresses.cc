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

}  // namespace

absl::Status reserve_mac_addresses(store::Transaction& transaction, const cluster::VmRecord& vm, const Fleet& fleet) {
  std::set<std::string> topics;
  const std::vector<std::string> addresses = qemu::addresses_of(VmName{vm.name()}, vm.spec().qemu());
  for (const std::string& address : addresses) {
    if (std::ranges::count(addresses, address) > 1) {
      return absl::InvalidArgumentError(fmt::format("two NICs have the MAC address {}; give each its own", address));
    }
    for (const std::string& holder : fleet.vms_with_address(address)) {
      if (holder != vm.name())
        return refused("VM {} has the MAC address {}; choose another, or delete that VM", holder, address);
    }
    topics.insert(fmt::format("{}mac-{}", keys::kTopic, XXH3_64bits(address.data(), address.size()) % kAddressKeys));
  }
  for (const std::string& key : topics) {
    transaction.conditions.push_back(fleet.no_new_decisions(key));
    transaction.puts.push_back({key, vm.name()});
  }
  return absl::OkStatus();
}

}  // namespace baton::control
