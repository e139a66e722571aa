// An operator who follows docs/runbook.md after the store has lost writes.
//
// Baton cannot check an operator's word, so this one looks at every host, those that are away too, and says only what
// is true at the instant that a controller takes the call.
#pragma once

#include "tests/simulator/actors/client.h"
#include "tests/simulator/checkers/survival_checker.h"
#include "tests/simulator/scenario.h"

namespace baton::simulator {

class Runbook final : public Witness {
 public:
  Runbook(World& world, const Scenario& scenario, SurvivalChecker& survival);

  // Adopts or ends each unrecorded copy, and recovers each VM that runs nowhere. Safe at any time.
  void resolve_vms();
  // These two only once every fault has healed, and the liar is silenced.
  void fence_replaced_machines();
  // Fences the run that holds a claim, if its machine is gone, or else brings its host back.
  void clear_refused_claims(const std::function<void(Host&)>& bring_back);
  void undo_liars_claims();

  bool runs_as_recorded(Host& host, const VmName& vm) const;
  // Whether that host has a copy of the VM that is not given up, or may be about to start one.
  bool may_run(Host& host, const VmName& vm, uint64_t vm_id) const;

 private:
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;
  void on_claim_refused(const Place& place) override { starts_.erase(place); }
  void on_note(const HostName& host, std::string_view event) override;

  void delete_again(const VmName& vm);
  void recover(const VmName& vm);
  void adopt_or_end(const Place& place);
  bool runs_nowhere(const VmName& vm, uint64_t vm_id) const;
  bool should_adopt(const Place& place) const;
  bool should_end(const Place& place) const;
  const cluster::VmRecord* record_of(const VmName& vm) const;

  World& world_;
  const Scenario& scenario_;
  SurvivalChecker& survival_;
  Client client_{world_, "restorer"};
  // The store has let that host start the VM, and the answer may still be on its way.
  std::set<Place> starts_;
  // Those that have yet to attach. A start that the store allows now was asked for by an agent that is dead.
  std::set<HostName> new_agents_;
};

}  // namespace baton::simulator
