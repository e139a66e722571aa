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
  // How many it has taken of each.
  std::map<size_t*, size_t> taken;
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

// If all its kinds are full, a VM of another group makes way, and takes a slot of a kind that has not been tried.
bool take_a_slot(Group& group, std::vector<Group>& groups, std::set<const size_t*>& tried) {
  const auto free = std::ranges::find_if(group.free_slots, [](const size_t* count) { return *count > 0; });
  if (free != group.free_slots.end()) {
    --**free;
    ++group.taken[*free];
    return true;
  }
  for (size_t* kind : group.free_slots) {
    if (!tried.insert(kind).second) continue;
    for (Group& other : groups) {
      if (&other == &group || other.taken[kind] == 0 || !take_a_slot(other, groups, tried)) continue;
      --other.taken[kind];
      ++group.taken[kind];
      return true;
    }
  }
  return false;
}

// The VMs with the fewest kinds of host to choose from go first.
Unplaced deal_out(std::vector<Group> groups, bool any_host_is_left) {
  std::ranges::stable_sort(groups, {}, [](const Group& group) { return group.free_slots.size(); });
  Unplaced unplaced;
  for (Group& group : groups) {
    const bool incompatible = any_host_is_left && group.free_slots.empty();
    bool has_room = true;
    for (const Vm* vm : group.vms) {
      std::set<const size_t*> tried;
      has_room = has_room && take_a_slot(group, groups, tried);
      if (!has_room) unplaced.emplace_back(vm, incompatible ? v1::REASON_INCOMPATIBLE : v1::REASON_NO_CAPACITY);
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
