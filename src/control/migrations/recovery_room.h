// Gives the VMs that are down first call on room, the most urgent first.
//
// Every controller works this out from its mirror and keeps the room in its placement, so that no new VM, migration or
// rollout gets it before the planner has given the VM its host. Only room that the VM fits, or will fit once others
// have moved, is kept. So one that fits nowhere holds up nothing.
#pragma once

#include "control/placement/placement.h"
#include "control/state/context.h"

namespace baton::control {

class RecoveryRoom : private Fleet::Listener {
 public:
  // While it lives, the room that was kept for one VM is free, so that the planner can place that VM afresh.
  class Turn {
   public:
    Turn(RecoveryRoom& room, const Vm& vm);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    RecoveryRoom& room_;
    const Vm& vm_;
    bool had_room_ = false;
  };

  RecoveryRoom(Context& context, Placement& placement);

  // Whatever is about to take room calls this first. It costs nothing unless a VM is down and something has changed.
  void update();

 private:
  // The urgency, negated, and the VM's name.
  using Rank = std::pair<int32_t, std::string>;
  struct Claim {
    // Null unless room is kept.
    const Host* host = nullptr;
    HoldId hold;
    // For the VMs that would have to move aside.
    std::vector<HoldId> holds_for_others;
  };

  static Rank rank_of(const cluster::VmRecord& record);

  void on_host(const Host& host) override;
  void on_host_load(const Host& /*host*/) override { on_change(); }
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_change();
  void judge(const Vm& vm);
  void forget(const cluster::VmRecord& record);

  bool is_met(const Claim& claim) const;
  // `in_vain` has the needs for which there is no room.
  void seek(const Vm& vm, Claim& claim, std::set<Need>& in_vain);
  void give_up(Claim& claim);

  Context& context_;
  Placement& placement_;
  std::map<Rank, Claim> claims_;
  bool is_stale_ = false;
  uint64_t releases_seen_ = 0;
  Time renew_at_;
  Alarm alarm_;
};

}  // namespace baton::control
