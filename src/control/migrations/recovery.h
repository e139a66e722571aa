// Whether, where and in what order VMs that have no process start on other hosts. The planner acts on these answers,
// and whatever would end a VM so as to start it elsewhere asks for them first.
#pragma once

#include "control/hosts/quorum.h"
#include "control/placement/placement.h"

namespace baton::control {

// If its process ended, it would get another. One whose guest is being stopped would not.
bool should_run(const cluster::VmRecord& record);
// The most urgent gets room first. That is its priority, but any VM that should run is more urgent than one that is
// stopped.
int32_t urgency_to_recover(const cluster::VmRecord& record);
// `record` is the VM's, with any changes that are yet to be written.
Wish wish_to_recover(const cluster::VmRecord& record, const Context& context);
// Whether a host other than these has room to start it afresh.
bool could_start_beyond(const Names& hosts, const Vm& vm, const Context& context, const Placement& placement);
// For a host that keeps room for the VM.
bool can_still_start(const Wish& wish, const Host& reserved);
// The same, but without the hosts that are avoided, unless its owner is fenced.
Wish wish_for_room(const cluster::VmRecord& record, const Context& context, const Placement& placement);
// Its owner is fenced, or has failed to start it.
bool needs_another_host(const Vm& vm);
// For such a VM: a copy that may be the real one keeps it from being started elsewhere.
bool awaits_word_of_copies(const cluster::VmRecord& record, const Context& context);
// For such a VM: the moves that would make room. No guest is disturbed for one that several hosts have failed to start.
std::optional<Clearing> clearing_to_recover(const Wish& wish, const Placement& placement);
// Why no other host could start the VM now, whatever room it had. Empty if one could.
std::string obstacle_to_new_owner(const cluster::VmRecord& record, const Context& context, const Quorum& quorum);

// Gives VMs the room that the planner would give them if their hosts were fenced, for as long as it lives.
class RecoveryRehearsal {
 public:
  RecoveryRehearsal(const Context& context, Placement& placement)
      : context_(context), placement_(placement), trial_(placement) {}

  using HostFilter = std::function<bool(const Host&, const Vm&)>;

  // Returns whether every VM of these hosts that should run has found room, on a host that `will_do`.
  bool place_vms_of(
      const Names& hosts, const HostFilter& will_do = [](const Host&, const Vm&) { return true; });

 private:
  bool place(const Vm& vm, Wish wish, const HostFilter& will_do);

  const Context& context_;
  const Placement& placement_;
  Placement::Trial trial_;
  // Where it has put the VMs of each group.
  std::map<std::string, std::vector<std::pair<const Vm*, const Host*>>> groups_;
};

}  // namespace baton::control
