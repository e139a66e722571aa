// Looks among the hosts that the draft has changed, and among the others, and takes the fuller.
#include "control/placement/draft.h"

namespace baton::control {

const Room* Draft::room_on(const Host& host) const {
  return (touched_.contains(&host) ? changed_ : base_).room_on(host);
}

const Room* Draft::find(const Wish& wish) {
  return find(wish, [](const Offer&) { return true; });
}

const Room* Draft::find(const Wish& wish, absl::FunctionRef<bool(const Offer&)> among) {
  const auto excluded = [&](const Host& host) { return wish.excludes(host); };
  const Room* best = nullptr;
  for (const auto& [offer, groups] : base_.offers()) {
    if (!wish.need.requirements.met_by(*offer) || !among(*offer)) continue;
    for (const Room* room : {changed_.find(*offer, wish.need, excluded), find_untouched(groups, wish)}) {
      if (room && (!best || room->free < best->free)) best = room;
    }
  }
  return best;
}

const Room* Draft::find_untouched(const RoomIndex::Groups& groups, const Wish& wish) {
  for (const auto& [least, group] : groups) {
    const RoomIndex::ByMemory& rooms = group.by_memory;
    if (!fits(**rooms.begin(), wish.need)) continue;
    for (auto room = first_untouched(group); room != rooms.end() && fits(**room, wish.need); ++room) {
      if (!touched_.contains((*room)->host) && !wish.excludes(*(*room)->host)) return *room;
    }
  }
  return nullptr;
}

RoomIndex::ByMemory::const_iterator Draft::first_untouched(const RoomIndex::Group& group) {
  auto& first = first_untouched_.try_emplace(&group, group.by_memory.begin()).first->second;
  while (first != group.by_memory.end() && touched_.contains((*first)->host)) ++first;
  return first;
}

std::vector<const Room*> Draft::sample(const Wish& wish, size_t count) {
  using Position = RoomIndex::ByMemory::const_iterator;
  std::vector<std::pair<Position, Position>> rests;
  for (const RoomIndex* index : {&base_, &std::as_const(changed_)}) {
    for (const auto& [offer, groups] : index->offers()) {
      if (!wish.need.requirements.met_by(*offer)) continue;
      for (const auto& [key, group] : groups) {
        rests.emplace_back(index == &base_ ? first_untouched(group) : group.by_memory.begin(), group.by_memory.end());
      }
    }
  }
  std::vector<const Room*> rooms;
  while (rooms.size() < count && !rests.empty()) {
    std::erase_if(rests, [](const auto& rest) { return rest.first == rest.second; });
    for (auto& [next, end] : rests) {
      const Room* room = *next++;
      if (room == room_on(*room->host) && !wish.excludes(*room->host)) rooms.push_back(room);
    }
  }
  return rooms;
}

Names Draft::changed_hosts() const {
  Names names;
  for (const Host* host : touched_) {
    if (changed_.room_on(*host)) names.insert(host->name);
  }
  return names;
}

void Draft::move(const Vm& vm, const Host& to) {
  moved_[&vm] = &to;
  take(to, vm.resources);
  give(*vm.owner, vm.resources);
}

void Draft::move_back(const Vm& vm) {
  give(*moved_.extract(&vm).mapped(), vm.resources);
  take(*vm.owner, vm.resources);
}

void Draft::give(const Host& host, const Resources& resources) {
  const Room* before = room_on(host);
  if (!before) return;
  changed_.set({&host, before->offer, before->free + resources, before->load, before->size_class});
  touched_.insert(&host);
}

void Draft::cordon(const Host& host) {
  changed_.erase(host);
  touched_.insert(&host);
}

}  // namespace baton::control
