// A drain's dry run: deals its VMs out to the free slots of each kind of host, and takes none of them.
#include <algorithm>

#include "control/placement.h"

namespace baton::control {
namespace {

using Unplaced = std::vector<std::pair<const Vm*, v1::Reason>>;

// VMs with the same need, and the free slots of each kind of host that meets it. Groups share those.
struct Group {
  std::vector<const Vm*> vms;
  std::vector<size_t*> free_slots;
};

std::map<Need, Group> leaving(const Names& hosts, const Fleet& fleet) {
  std::map<Need, Group> groups;
  for (const auto& name : hosts) {
    const Host& host = *fleet.host(name);
    for (const Vm* vm : host.vms) {
      if (vm->owner == &host && !vm->record.has_attempt()) groups[Need::to_migrate(*vm)].vms.push_back(vm);
    }
  }
  return groups;
}

// The VMs with the fewest kinds of host to choose from go first.
Unplaced deal_out(std::vector<Group> groups, bool any_host_is_left) {
  std::ranges::stable_sort(groups, {}, [](const Group& group) { return group.free_slots.size(); });
  Unplaced unplaced;
  for (const Group& group : groups) {
    const bool incompatible = any_host_is_left && group.free_slots.empty();
    for (const Vm* vm : group.vms) {
      const auto slots = std::ranges::find_if(group.free_slots, [](const size_t* count) { return *count > 0; });
      if (slots != group.free_slots.end()) {
        --**slots;
      } else {
        unplaced.emplace_back(vm, incompatible ? v1::REASON_INCOMPATIBLE : v1::REASON_NO_CAPACITY);
      }
    }
  }
  return unplaced;
}

}  // namespace

Unplaced Placement::rehearse(const Names& hosts) const {
  // What would be left of each kind.
  struct Rest {
    size_t hosts;
    size_t free_slots;
  };
  std::map<const Kind*, Rest> rests;
  for (const auto& [offer, kind] : kinds_) rests[&kind] = {kind.hosts, kind.free_slots};
  for (const auto& name : hosts) {
    const Seat& seat = seats_.at(name);
    if (!seat.kind) continue;
    rests[seat.kind].hosts -= 1;
    rests[seat.kind].free_slots -= seat.free_slots;
  }

  std::vector<Group> groups;
  for (auto& [need, group] : leaving(hosts, fleet_)) {
    for (const auto& [offer, kind] : kinds_) {
      if (rests[&kind].hosts > 0 && need.met_by(kind.offer)) group.free_slots.push_back(&rests[&kind].free_slots);
    }
    groups.push_back(std::move(group));
  }
  const bool any_host_is_left = std::ranges::any_of(rests, [](const auto& rest) { return rest.second.hosts > 0; });
  return deal_out(std::move(groups), any_host_is_left);
}

}  // namespace baton::control
