// Keeps each host in its group, and searches the groups.
#include "control/placement/room_index.h"

#include <xxhash.h>

#include <bit>

namespace baton::control {
namespace {

std::pair<Resources, int> group_of(const Room& room) {
  Resources free = room.free;
  free.slots = free.slots > 0 ? 1 : 0;
  free.memory_bytes = static_cast<int64_t>(std::bit_floor<uint64_t>(std::max<int64_t>(free.memory_bytes, 0)));
  return {std::move(free), room.size_class};
}

}  // namespace

bool RoomIndex::LeastLoadedFirst::operator()(const Entry* left, const Entry* right) const {
  return std::tie(left->load, right->free.slots, left->hash, left->host->name) <
         std::tie(right->load, left->free.slots, right->hash, right->host->name);
}

bool RoomIndex::MostMemoryFirst::operator()(const Entry* left, const Entry* right) const {
  return std::tie(right->free.memory_bytes, left->hash, left->host->name) <
         std::tie(left->free.memory_bytes, right->hash, right->host->name);
}

void RoomIndex::set(const Room& room) {
  if (const Room* before = room_on(*room.host); before && *before == room) return;
  erase(*room.host);
  const std::string& name = room.host->name;
  const Entry& entry = entries_[room.host] = {room, XXH3_64bits(name.data(), name.size())};
  Group& group = offers_[room.offer][group_of(room)];
  group.by_load.insert(&entry);
  group.by_memory.insert(&entry);
}

void RoomIndex::erase(const Host& host) {
  const auto found = entries_.find(&host);
  if (found == entries_.end()) return;
  const Entry& entry = found->second;
  Groups& groups = offers_.at(entry.offer);
  const auto group = groups.find(group_of(entry));
  group->second.by_load.erase(&entry);
  group->second.by_memory.erase(&entry);
  if (group->second.by_load.empty()) groups.erase(group);
  if (groups.empty()) offers_.erase(entry.offer);
  entries_.erase(found);
}

const Room* RoomIndex::room_on(const Host& host) const {
  const auto found = entries_.find(&host);
  return found == entries_.end() ? nullptr : &found->second;
}

const RoomIndex::Groups& RoomIndex::groups_of(const Offer& offer) const {
  static const Groups kNone;
  const auto found = offers_.find(&offer);
  return found == offers_.end() ? kNone : found->second;
}

const Room* RoomIndex::find(const Need& need, HostFilter skip) const {
  for (const auto& [offer, groups] : offers_) {
    if (const Room* room = need.requirements.met_by(*offer) ? find(*offer, need, skip) : nullptr) return room;
  }
  return nullptr;
}

const Room* RoomIndex::find(const Offer& offer, const Need& need, HostFilter skip) const {
  for (const auto& [least, group] : groups_of(offer)) {
    for (const Room* room : group.by_memory) {
      if (!fits(*room, need)) break;
      if (!skip(*room->host)) return room;
    }
  }
  return nullptr;
}

void RoomIndex::sample(const Offer& offer, const Need& need, int enough,
                       absl::FunctionRef<bool(const Room&)> counts) const {
  const auto visit = [&](const auto& rooms) {
    int counted = 0;
    for (const Room* room : rooms) {
      if (!fits(*room, need) || (counts(*room) && ++counted == enough)) return;
    }
  };
  for (const auto& [least, group] : groups_of(offer)) {
    fits(**group.by_memory.rbegin(), need) ? visit(group.by_load) : visit(group.by_memory);
  }
}

}  // namespace baton::control
