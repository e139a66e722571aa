// Moves a VM on when the service has sent it to a host that was cordoned before it landed. An attempt that is armed, or
// has no time to start again, cannot be turned back.
//
// Every controller notes such VMs as they land, and only the planner acts.
#pragma once

#include "control/cluster/membership.h"
#include "control/placement/placement.h"

namespace baton::control {

class LateArrivals : private Fleet::Listener {
 public:
  LateArrivals(Context& context, const Membership& membership, const Placement& placement);

 private:
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_migration(const Migration& migration) override;
  void work();
  // The migration that brought it, unless the VM is now to stay, or is another's to move.
  const Migration* arrival_of(const Vm& vm, const std::string& name) const;
  void move_on(const Vm& vm, const Migration& arrival);

  Context& context_;
  const Membership& membership_;
  const Placement& placement_;
  // By VM: the migration that brought it.
  std::map<std::string, std::string> landed_;
  Alarm alarm_;
};

}  // namespace baton::control
