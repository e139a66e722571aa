// Deals VMs out to the free slots of each kind of host, and takes none of them. That is a drain's dry run, and also
// shows which slots a real drain must keep.
#include <algorithm>

#include "control/placement/placement.h"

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

std::map<Need, Group> leaving(const Names& hosts, const Names& landing, const Fleet& fleet) {
  std::map<Need, Group> groups;
  for (const auto& name : hosts) {
    const Host& host = *fleet.host(name);
    for (const Vm* vm : host.vms) {
      // One that is on its way to these hosts will have to leave again.
      const std::string& bound_for = vm->record.has_attempt() ? vm->record.attempt().destination() : vm->owner->name;
      const bool counts = hosts.contains(vm->owner->name) || landing.contains(vm->name);
      if (bound_for == name && counts) groups[Need::to_migrate(*vm)].vms.push_back(vm);
    }
  }
  return groups;
}

// Takes up to `wanted` slots of one kind, and says how many. If all its kinds are full, VMs of another group make way,
// and take slots of a kind that has not been tried.
size_t take_some(Group& group, size_t wanted, std::vector<Group>& groups, std::set<const size_t*>& tried) {
  const auto free = std::ranges::find_if(group.free_slots, [](const size_t* count) { return *count > 0; });
  if (free != group.free_slots.end()) {
    const size_t count = std::min(wanted, **free);
    **free -= count;
    group.taken[*free] += count;
    return count;
  }
  for (size_t* kind : group.free_slots) {
    if (!tried.insert(kind).second) continue;
    for (Group& other : groups) {
      const auto taken = other.taken.find(kind);
      if (&other == &group || taken == other.taken.end() || taken->second == 0) continue;
      const size_t count = take_some(other, std::min(wanted, taken->second), groups, tried);
      if (count == 0) continue;
      taken->second -= count;
      group.taken[kind] += count;
      return count;
    }
  }
  return 0;
}

size_t take_slots(Group& group, size_t wanted, std::vector<Group>& groups) {
  size_t count = 0;
  while (count < wanted) {
    std::set<const size_t*> tried;
    const size_t more = take_some(group, wanted - count, groups, tried);
    if (more == 0) break;
    count += more;
  }
  return count;
}

// The VMs with the fewest kinds of host to choose from go first.
Unplaced deal_out(std::vector<Group> groups, bool any_host_is_left) {
  std::ranges::stable_sort(groups, {}, [](const Group& group) { return group.free_slots.size(); });
  Unplaced unplaced;
  for (Group& group : groups) {
    const bool incompatible = any_host_is_left && group.free_slots.empty();
    for (const Vm* vm : std::span(group.vms).subspan(take_slots(group, group.vms.size(), groups))) {
      unplaced.emplace_back(vm, incompatible ? v1::REASON_INCOMPATIBLE : v1::REASON_NO_CAPACITY);
    }
  }
  return unplaced;
}

}  // namespace

// Whether fewer of the waiting VMs with other needs would fit, if this kind of host had a slot less.
bool Placement::kept_for_others(const Kind& kind, const Need& need) const {
  const auto is_rival = [&](const auto& entry) { return entry.first != need && entry.first.met_by(kind.offer); };
  if (std::ranges::none_of(demand_, is_rival)) return false;
  std::map<const Kind*, size_t> free_slots;
  for (const auto& [offer, each] : kinds_) free_slots[&each] = each.free_slots;
  std::vector<Group> groups;
  for (const auto& [other, waiting] : demand_) {
    if (other == need) continue;
    Group& group = groups.emplace_back();
    for (auto& [each, count] : free_slots) {
      if (other.met_by(each->offer)) group.free_slots.push_back(&count);
    }
    take_slots(group, waiting, groups);
  }
  Group one_more{.free_slots = {&free_slots.at(&kind)}};
  return take_slots(one_more, 1, groups) == 0;
}

Unplaced Placement::rehearse(const Names& hosts, const Names& landing) const {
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
  for (auto& [need, group] : leaving(hosts, landing, fleet_)) {
    for (const Vm* vm : group.vms) {
      const Seat& left = seats_.at(vm->owner->name);
      if (!hosts.contains(vm->owner->name) && left.kind) ++rests[left.kind].free_slots;
    }
    for (const auto& [offer, kind] : kinds_) {
      if (rests[&kind].hosts > 0 && need.met_by(kind.offer)) group.free_slots.push_back(&rests[&kind].free_slots);
    }
    groups.push_back(std::move(group));
  }
  const bool any_host_is_left = std::ranges::any_of(rests, [](const auto& rest) { return rest.second.hosts > 0; });
  return deal_out(std::move(groups), any_host_is_left);
}

}  // namespace baton::control
