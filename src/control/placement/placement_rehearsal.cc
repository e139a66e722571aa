// Deals VMs out to the free slots of each kind of host, and takes none of them. That shows which slots a drain must
// keep. A dry run goes on to find each VM a host, in a draft.
#include <algorithm>

#include "control/placement/draft.h"
#include "control/placement/placement.h"
#include "control/placement/reasons.h"

namespace baton::control {
namespace {

// VMs with the same requirements, and the free slots of each kind of host that meets them. Groups share those.
struct Group {
  std::vector<const Vm*> vms;
  std::vector<size_t*> free_slots;
  // How many it has taken of each.
  std::map<size_t*, size_t> taken;
};

std::map<Requirements, Group> leaving(const Names& hosts, const Names& landing, const Fleet& fleet) {
  std::map<Requirements, Group> groups;
  for (const auto& name : hosts) {
    const Host& host = *fleet.host(name);
    for (const Vm* vm : host.vms) {
      // One that is on its way to these hosts will have to leave again.
      const std::string& bound_for = vm->record.has_attempt() ? vm->record.attempt().destination() : vm->owner->name;
      const bool counts = hosts.contains(vm->owner->name) || landing.contains(vm->name);
      if (bound_for == name && counts) groups[Need::to_migrate(*vm).requirements].vms.push_back(vm);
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

using Rests = Placement::Rests;

// On a kind of host of which its group was dealt a slot, if it fits one.
const Room* find_dealt_room(const Wish& wish, Group& group, Rests& rests, Draft& draft) {
  const auto dealt = [&](const Offer& offer) -> size_t& { return group.taken[&rests.at(&offer).free_slots]; };
  const Room* room = draft.find(wish, [&](const Offer& offer) { return dealt(offer) > 0; });
  if (!room) return draft.find(wish);
  --dealt(*room->offer);
  return room;
}

// Returns the VMs that found no host. Those with the fewest kinds of host to choose from go first, and of those the
// largest. Those that were dealt no slot go last.
std::vector<Wish> deal_out(std::vector<Group> groups, Rests& rests, Draft& draft, const Fleet& fleet,
                           const IsFreeToMove& is_free) {
  struct Turn {
    bool has_no_slot;
    Group* group;
    const Vm* vm;
  };
  std::ranges::stable_sort(groups, {}, [](const Group& group) { return group.free_slots.size(); });
  std::vector<Turn> turns;
  for (Group& group : groups) {
    const size_t slots = take_slots(group, group.vms.size(), groups);
    for (size_t i = 0; i < group.vms.size(); ++i) turns.push_back({i >= slots, &group, group.vms[i]});
  }
  std::ranges::stable_sort(turns, [](const Turn& left, const Turn& right) {
    const auto ease = [](const Turn& turn) { return std::pair{turn.has_no_slot, turn.group->free_slots.size()}; };
    return ease(left) != ease(right) ? ease(left) < ease(right) : left.vm->resources > right.vm->resources;
  });
  std::vector<Wish> unplaced;
  ClearingSearch clearings;
  std::map<std::string, std::map<const Vm*, const Host*, ByName>> placed_by_group;
  for (const Turn& turn : turns) {
    const v1::VmPolicy& policy = turn.vm->record.policy();
    Wish wish{.need = Need::to_migrate(*turn.vm), .vm = turn.vm->name, .rivals = {turn.vm->name, policy, fleet}};
    for (const auto& [rival, host] : placed_by_group[policy.group()]) wish.rivals.add(*rival, *host, /*stays=*/true);
    const Room* room = find_dealt_room(wish, *turn.group, rests, draft);
    const Host* host = room ? room->host : clearings.run(wish, draft, fleet, is_free).value_or(Clearing{}).host;
    if (host && !policy.group().empty()) placed_by_group[policy.group()][turn.vm] = host;
    host ? draft.take(*host, turn.vm->resources) : unplaced.push_back(std::move(wish));
  }
  return unplaced;
}

}  // namespace

// Whether fewer of the waiting VMs with other needs would fit, if this kind of host had a slot less.
bool Placement::kept_for_others(const Kind& kind, const Need& need) const {
  const auto is_rival = [&](const auto& entry) {
    return entry.first != need.requirements && entry.first.met_by(*kind.offer);
  };
  const auto demand = reserves_.waiting.by_requirements();
  if (std::ranges::none_of(demand, is_rival)) return false;
  std::map<const Kind*, size_t> free_slots;
  for (const auto& [offer, each] : kinds_) free_slots[&each] = each.free_slots;
  std::vector<Group> groups;
  for (const auto& [other, waiting] : demand) {
    if (other == need.requirements) continue;
    Group& group = groups.emplace_back();
    for (auto& [each, count] : free_slots) {
      if (other.met_by(*each->offer)) group.free_slots.push_back(&count);
    }
    take_slots(group, waiting, groups);
  }
  Group one_more{.free_slots = {&free_slots.at(&kind)}};
  return take_slots(one_more, 1, groups) == 0;
}

std::unique_ptr<const Placement::Subset> Placement::subset(const Names& hosts) const {
  auto subset = std::make_unique<Subset>();
  for (const auto& name : hosts) {
    const Seat& seat = seats_.at(fleet_.host(name));
    if (!open_.room_on(*seat.room.host)) continue;
    subset->rooms.set(seat.room);
    subset->rests[seat.room.offer].hosts += 1;
    subset->rests[seat.room.offer].free_slots += seat.free_slots;
  }
  return subset;
}

Placement::Rehearsal Placement::rehearse(const Names& hosts, const Names& landing, const Subset* among) const {
  Draft draft(among ? among->rooms : open_);
  Rests rests;
  if (among) {
    rests = among->rests;
  } else {
    for (const auto& [offer, kind] : kinds_) rests[&offer] = {kind.hosts, kind.free_slots};
  }
  for (const auto& name : hosts) {
    const Seat& seat = seats_.at(fleet_.host(name));
    if (!seat.kind || seat.cordoned || (among && !among->rooms.room_on(*seat.room.host))) continue;
    rests[seat.room.offer].hosts -= 1;
    rests[seat.room.offer].free_slots -= seat.free_slots;
    draft.cordon(*seat.room.host);
  }

  std::vector<Group> groups;
  for (auto& [requirements, group] : leaving(hosts, landing, fleet_)) {
    for (const Vm* vm : group.vms) {
      const Room* left = draft.room_on(*vm->owner);
      if (!left) continue;
      ++rests[left->offer].free_slots;
      draft.give(*vm->owner, vm->resources);
    }
    for (auto& [offer, rest] : rests) {
      if (rest.hosts > 0 && requirements.met_by(*offer)) group.free_slots.push_back(&rest.free_slots);
    }
    groups.push_back(std::move(group));
  }

  const auto is_left = [](const auto& rest) { return rest.second.hosts > 0; };
  Unplaced unplaced;
  for (const Wish& wish : deal_out(std::move(groups), rests, draft, fleet_, is_free_to_move)) {
    const Vm* vm = fleet_.vm(wish.vm);
    const Need& need = wish.need;
    if (const Room* room = draft.find({.need = need}); room && wish.rivals.near(*room->host)) {
      unplaced.emplace_back(vm, only_room_is_beside(wish.rivals, *room->host));
      continue;
    }
    const auto would_do = [&](const auto& rest) { return is_left(rest) && need.requirements.met_by(*rest.first); };
    const bool incompatible = std::ranges::any_of(rests, is_left) && std::ranges::none_of(rests, would_do);
    const v1::Failure failure = fits_nowhere(incompatible ? v1::REASON_INCOMPATIBLE : v1::REASON_NO_CAPACITY, need,
                                             [&](const Need& less) { return draft.find({.need = less}); });
    const Room* cordoned = cordoned_.find(need, [&](const Host& host) { return hosts.contains(host.name); });
    unplaced.emplace_back(vm, with_hint_at(cordoned, failure));
  }
  return {std::move(unplaced), draft.changed_hosts()};
}

}  // namespace baton::control
