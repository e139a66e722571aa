// Keeps a count of their VMs by class, so that in a roomy fleet a beginning visits none of them.
#include "control/rollout/unplaced_hosts.h"

namespace baton::control {
namespace {

Demand demand_of(const Host& host) {
  Demand demand;
  for (const Vm* vm : host.vms) demand.add(Need::to_migrate(*vm));
  return demand;
}

bool has_vms_in_groups(const Host& host) {
  return std::ranges::any_of(host.vms, [](const Vm* vm) { return !vm->record.policy().group().empty(); });
}

}  // namespace

void UnplacedHosts::set(const Host& host, bool is_unplaced) {
  with_groups_.erase(host.name);
  if (is_unplaced && has_vms_in_groups(host)) with_groups_.insert(host.name);
  if (is_unplaced == demands_.contains(&host)) return;
  if (is_unplaced) return total_.add(demands_[&host] = demand_of(host));
  const auto gone = demands_.extract(&host);
  for (const auto& [key, each] : gone.mapped().classes()) total_.add(each.need, -each.vms);
}

Names UnplacedHosts::to_rehearse_with(const std::vector<const Host*>& more, const Placement& placement) const {
  Names hosts = with_groups_;
  Demand demand = total_;
  for (const Host* host : more) {
    hosts.insert(host->name);
    demand.add(demand_of(*host));
  }
  if (placement.has_a_host_for_each(demand, /*besides=*/more.size())) return hosts;
  for (const auto& [host, its] : demands_) hosts.insert(host->name);
  return hosts;
}

}  // namespace baton::control
