// Placements that are only tried out. It lies over an index, which it leaves as it is and which must not change
// meanwhile, and it costs only as much as the hosts that it touches.
#pragma once

#include "control/placement/room_index.h"

namespace baton::control {

class Draft {
 public:
  explicit Draft(const RoomIndex& base) : base_(base) {}

  // Null for a host that takes no VMs.
  const Room* room_on(const Host& host) const;
  // About the fullest host that the VM fits, or null. The answer holds until the next change.
  const Room* find(const Wish& wish);
  const Room* find(const Wish& wish, absl::FunctionRef<bool(const Offer&)> among);
  // Hosts that would do but for room: the emptiest few of each group, so that there are about `count` or more.
  std::vector<const Room*> sample(const Wish& wish, size_t count);
  bool has_moved(const Vm& vm) const { return moved_.contains(&vm); }
  // The hosts whose room it has changed.
  Names changed_hosts() const;

  void move(const Vm& vm, const Host& to);
  void move_back(const Vm& vm);
  void take(const Host& host, const Resources& resources) { give(host, Resources{} - resources); }
  void give(const Host& host, const Resources& resources);
  void cordon(const Host& host);

 private:
  RoomIndex::ByMemory::const_iterator first_untouched(const RoomIndex::Group& group);
  const Room* find_untouched(const RoomIndex::Groups& groups, const Wish& wish);

  const RoomIndex& base_;
  // What `base_` says of these is out of date. Those that are not cordoned are in `changed_`.
  std::set<const Host*> touched_;
  RoomIndex changed_;
  std::map<const Vm*, const Host*> moved_;
  // In each group, all hosts before this one are touched.
  std::map<const RoomIndex::Group*, RoomIndex::ByMemory::const_iterator> first_untouched_;
};

}  // namespace baton::control
