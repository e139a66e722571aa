// Keeps whole sets of devices, large stretches of memory and rare hosts for the VMs that need them.
//
// VMs are counted by class: the same requirements and devices, and the same memory to within a factor of two. A place
// is room for one VM of a class. While a class has places to spare it has no say, so in a roomy fleet only the load on
// links decides. Once it is short of them, a placement that would cost it one is charged for that.
#pragma once

#include <span>

#include "control/placement/room_index.h"

namespace baton::control {

// A count of VMs, by class.
class Demand {
 public:
  struct Class {
    // With the most memory that any of them has had.
    Need need;
    int64_t vms = 0;
  };

  void add(const Need& need, int64_t vms = 1);
  void add(const Demand& other);
  void remove(const Need& need) { add(need, -1); }
  const std::map<Need, Class>& classes() const { return classes_; }
  std::map<Requirements, size_t> by_requirements() const;

 private:
  std::map<Need, Class> classes_;
};

class Reserves {
 public:
  // A class that is short of places.
  struct Shortage {
    const Need* need = nullptr;
    int64_t places = 0;
    bool is_waiting = false;
    // It requires something of a host that the VM to be placed does not.
    bool is_choosier = false;
  };
  // The shares of their places that a placement costs such classes.
  struct Loss {
    // Those that drains have yet to place.
    double to_waiting = 0;
    // Those that run, and will have to move some day.
    double to_others = 0;
  };

  Demand waiting;
  Demand running;

  // Those that a VM with this need should make way for. They point into the demands.
  std::vector<Shortage> shortages(const Need& need, const RoomIndex& rooms) const;
  static Loss loss(std::span<const Shortage> shortages, const Room& room, const Need& need);
};

}  // namespace baton::control
