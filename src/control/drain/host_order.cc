// Rehearses the hosts together and one by one, then bisects.
#include "control/drain/host_order.h"

#include <algorithm>
#include <utility>

namespace baton::control {
namespace {

// A rehearsal holds up the controller's one thread, for about 4 microseconds a VM.
constexpr size_t kMostVmsRehearsed = 4096;

}  // namespace

Names hosts_to_empty_first(const Names& hosts, const Fleet& fleet, const Placement& placement) {
  Names loaded;
  size_t vms = 0;
  for (const std::string& name : hosts) {
    const Host* host = fleet.host(name);
    if (!host || !host->up() || host->owned == 0) continue;
    loaded.insert(name);
    vms += host->owned;
  }
  if (loaded.size() < 2 || vms > kMostVmsRehearsed) return {};
  const size_t unplaced_together = placement.rehearse(loaded, {}).unplaced.size();
  if (unplaced_together == 0) return {};

  std::vector<std::string> order;
  size_t unplaced_alone = 0;
  for (const std::string& name : loaded) {
    const size_t unplaced = placement.rehearse({name}, {}).unplaced.size();
    unplaced_alone += unplaced;
    if (unplaced == 0) order.push_back(name);
  }
  if (unplaced_together <= unplaced_alone) return {};
  std::ranges::stable_sort(order, {}, [&](const std::string& name) { return fleet.host(name)->taken; });
  const auto fits_with_those_before = [&](const std::string& last) {
    return placement.rehearse(Names(std::as_const(order).data(), &last + 1), {}).unplaced.empty();
  };
  return {order.begin(), std::ranges::partition_point(order, fits_with_those_before)};
}

}  // namespace baton::control
