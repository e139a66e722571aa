// Moves a VM away from another of its group, when the two have come together without any placement: because a host
// changed its rack, a copy was adopted, or a controller of an earlier version ignored the group.
//
// Every controller notes the VMs that may be affected, and only the planner looks at them.
#pragma once

#include "control/cluster/membership.h"
#include "control/placement/placement.h"

namespace baton::control {

// A VM of its group that is on its host, or in its rack if that counts, and is known to be there. Null if none is.
const Vm* rival_beside(
    const Vm& vm, const Context& context, absl::FunctionRef<bool(const Vm&)> skip = [](const Vm&) { return false; });

class GroupRepair : private Fleet::Listener {
 public:
  GroupRepair(Context& context, const Membership& membership, const Placement& placement);

 private:
  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void suspect(const Vm& vm);
  void work();
  // Returns whether it must be looked at again.
  bool review(const Vm& vm);
  bool leaves_first(const Vm& rival, const Vm& vm) const;
  bool can_move(const Vm& vm) const;
  void write(const Vm& vm, const cluster::MigrationRecord& migration, Revision revision);

  Context& context_;
  const Membership& membership_;
  const Placement& placement_;
  Names suspects_;
  std::string last_reviewed_;
  bool writing_ = false;
  Alarm alarm_;
};

}  // namespace baton::control
