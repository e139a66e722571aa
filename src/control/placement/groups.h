// Keeps the VMs of a group apart.
//
// A VM is on its owner, on the destination of its attempt, and on a host that it may yet come back to. Each write that
// puts it on a host compares and writes a key of its group and that host's rack. So of two controllers that place VMs
// of one group in one rack, the second fails unless it has seen the first's.
#pragma once

#include "control/state/fleet.h"

namespace baton::control {

// Where the other VMs of one VM's group are.
class Rivals {
 public:
  Rivals() = default;
  Rivals(const std::string& vm, const v1::VmPolicy& policy, const Fleet& fleet);

  // `stays` is false if it is on its way off that host.
  void add(const Vm& rival, const Host& host, bool stays);
  bool empty() const { return places_.empty(); }
  // The one that keeps the VM off that host, or null.
  const Vm* near(const Host& host) const;
  // Whether one still will once the migrations that are under way have ended.
  bool stay_near(const Host& host) const;
  // Such as "VM db-1, of the same group, is in rack r2". For a host that near() finds one for.
  std::string describe(const Host& host) const;

 private:
  struct Presence {
    const Vm* vm = nullptr;
    bool stays = false;
  };
  // A rack, and one of its hosts; null for the whole rack.
  using Place = std::pair<std::string, const Host*>;

  const Presence* at(const Place& place) const;

  bool by_rack_ = false;
  std::map<Place, Presence> places_;
};

// The hosts that it is on, in the sense above.
std::vector<const Host*> hosts_occupied_by(const Vm& vm, const Fleet& fleet);

// For a transaction that puts a VM with this policy on the host, or makes one that is there join its group.
void keep_apart(store::Transaction& transaction, const v1::VmPolicy& policy, const Host& host, const Fleet& fleet);

}  // namespace baton::control
