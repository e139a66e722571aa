// Counts places from the index's groups. See journal/packing-devices.md.
#include "control/placement/reserves.h"

#include <bit>
#include <ranges>

namespace baton::control {
namespace {

// A class should have one spare place for every so many of its VMs.
constexpr int64_t kVmsForEachSparePlace = 4;
// A larger group's places are estimated from its first and last host.
constexpr size_t kLargestCountedGroup = 16;

Need class_of(Need need) {
  need.resources.memory_bytes = static_cast<int64_t>(std::bit_ceil<uint64_t>(need.resources.memory_bytes));
  return need;
}

int64_t how_many(const Resources& each, const Resources& free, int64_t slots) {
  int64_t count = slots;
  const auto limit = [&](int64_t has, int64_t wants) { count = wants > 0 ? std::min(count, has / wants) : count; };
  limit(free.memory_bytes, each.memory_bytes);
  limit(free.devices, each.devices);
  for (const auto& [model, wants] : each.of_model) limit(free.devices_of(model), wants);
  return std::max<int64_t>(count, 0);
}

int64_t places_in(const Resources& free, const Need& need) {
  return free.covers(need.resources) ? how_many(need.resources, free, free.slots) : 0;
}

int64_t places_in(const RoomIndex::ByMemory& group, const Need& need) {
  const int64_t most = places_in((*group.begin())->free, need);
  const int64_t least = most == 0 ? 0 : places_in((*group.rbegin())->free, need);
  if (most == least || group.size() > kLargestCountedGroup) return std::ssize(group) * (most + least) / 2;
  int64_t places = 0;
  for (const Room* room : group) places += places_in(room->free, need);
  return places;
}

// It stops counting once there are more than `enough`.
int64_t places_for(const Need& need, const RoomIndex& rooms, int64_t enough) {
  int64_t places = 0;
  for (const auto& [offer, groups] : rooms.offers()) {
    if (!need.requirements.met_by(*offer)) continue;
    for (const auto& [key, group] : groups | std::views::reverse) {
      places += places_in(group.by_memory, need);
      if (places > enough) return places;
    }
  }
  return places;
}

// By the class itself, and by the larger VMs that wait.
int64_t places_wanted(const Need& need, const Demand& waiting) {
  constexpr int64_t kMostTakenByOneVm = 256;
  int64_t wanted = 0;
  for (const auto& [key, other] : waiting.classes()) {
    if (!other.need.resources.covers(need.resources) || key.requirements.pool != need.requirements.pool) continue;
    wanted += other.vms * how_many(need.resources, other.need.resources, kMostTakenByOneVm);
  }
  return wanted;
}

bool is_choosier(const Requirements& one, const Requirements& other) {
  return !std::ranges::includes(other.models, one.models) || one.backend != other.backend ||
         !std::ranges::includes(other.features, one.features) || (one.reusable && !other.reusable) ||
         !qemu::shortfall(one.levels, other.levels).empty();
}

}  // namespace

void Demand::add(const Need& need, int64_t vms) {
  const auto entry = classes_.try_emplace(class_of(need)).first;
  Class& its = entry->second;
  if (its.vms == 0 || need.resources.memory_bytes > its.need.resources.memory_bytes) its.need = need;
  its.vms += vms;
  if (its.vms <= 0) classes_.erase(entry);
}

void Demand::add(const Demand& other) {
  for (const auto& [key, each] : other.classes_) add(each.need, each.vms);
}

std::map<Requirements, size_t> Demand::by_requirements() const {
  std::map<Requirements, size_t> counts;
  for (const auto& [key, each] : classes_) counts[key.requirements] += each.vms;
  return counts;
}

std::vector<Reserves::Shortage> Reserves::shortages(const Need& need, const RoomIndex& rooms) const {
  const Resources own = class_of(need).resources;
  std::vector<Shortage> found;
  for (const Demand* demand : {&waiting, &running}) {
    for (const auto& [key, each] : demand->classes()) {
      const bool choosier = is_choosier(key.requirements, need.requirements);
      if (!choosier && own.covers(key.resources)) continue;
      const int64_t wanted =
          demand == &waiting ? places_wanted(each.need, waiting) : 1 + each.vms / kVmsForEachSparePlace;
      const int64_t places = places_for(each.need, rooms, wanted);
      if (places > 0 && places <= wanted) found.push_back({&each.need, places, demand == &waiting, choosier});
    }
  }
  return found;
}

Reserves::Loss Reserves::loss(std::span<const Shortage> shortages, const Room& room, const Need& need) {
  Loss loss;
  for (const Shortage& shortage : shortages) {
    // Any slot is as good as another for a larger VM, and Placement deals slots out exactly to those that wait.
    if ((shortage.is_waiting || !shortage.is_choosier) && room.counts_only_slots()) continue;
    const int64_t before = places_in(room.free, *shortage.need);
    const int64_t lost = before == 0 ? 0 : before - places_in(room.free - need.resources, *shortage.need);
    (shortage.is_waiting ? loss.to_waiting : loss.to_others) +=
        static_cast<double>(lost) / static_cast<double>(shortage.places);
  }
  return loss;
}

}  // namespace baton::control
