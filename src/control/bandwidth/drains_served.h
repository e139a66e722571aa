// The drains whose caps hold for what a host sends.
#pragma once

#include "control/state/fleet.h"

namespace baton::control {

// Null unless the VM is leaving that host to make room for another.
inline const Migration* move_that_makes_room(const Vm& vm, const Host& host, const Fleet& fleet) {
  const bool leaves = vm.owner == &host && !vm.record.migration().empty();
  const Migration* migration = leaves ? fleet.migration(vm.record.migration()) : nullptr;
  return migration && !migration->stored().makes_room_for().empty() ? migration : nullptr;
}

// The unfinished drains that the host is in, and those of the VMs that it is making room for.
inline std::vector<const Drain*> drains_served_by(const Host& host, const Fleet& fleet) {
  std::vector<const Drain*> drains;
  const auto add_drains_of = [&](const Host& drained) {
    for (const Cordon* cordon : drained.cordons) {
      const Drain* drain = fleet.drain(cordon->stored().drain());
      if (drain && !drain->hosts.empty() && !is_over(drain->stored())) drains.push_back(drain);
    }
  };
  add_drains_of(host);
  // No room is made on a host that is cordoned.
  if (host.cordoned()) return drains;
  for (const Vm* vm : host.vms) {
    const Migration* migration = move_that_makes_room(*vm, host, fleet);
    if (const Vm* waiting = migration ? fleet.vm(migration->stored().makes_room_for()) : nullptr)
      add_drains_of(*waiting->owner);
  }
  return drains;
}

}  // namespace baton::control
