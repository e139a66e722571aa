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
    auto& first = first_untouched_.try_emplace(&group, rooms.begin()).first->second;
    while (first != rooms.end() && touched_.contains((*first)->host)) ++first;
    for (auto room = first; room != rooms.end() && fits(**room, wish.need); ++room) {
      if (!touched_.contains((*room)->host) && !wish.excludes(*(*room)->host)) return *room;
    }
  }
  return nullptr;
}

void Draft::give(const Host& host, const Resources& resources) {
  const Room* before = room_on(host);
  if (!before) return;
  changed_.set({&host, before->offer, before->free + resources});
  touched_.insert(&host);
}

void Draft::cordon(const Host& host) {
  changed_.erase(host);
  touched_.insert(&host);
}

}  // namespace baton::control
