// Every VM's policy holds: its group stays apart, no attempt has a looser budget than its own unless an operator has
// overridden that, and no planned move begins before its notice is over.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class PolicyChecker final : public Witness {
 public:
  explicit PolicyChecker(World& world) : world_(world) { world.witnesses.add(*this); }

  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_migration(const v1::Migration& before, const v1::Migration& after) override;
  void on_drain(const cluster::DrainRecord& before, const cluster::DrainRecord& after) override;

 private:
  void check_group(const cluster::VmRecord& vm);
  void check_budget(const cluster::VmRecord& vm, const v1::Migration& migration);
  void check_notice(const cluster::VmRecord& vm, const v1::Migration& migration);

  World& world_;
  // When each migration and each drain was first stored, or a rollout's drain first announced.
  std::map<std::string, Time> announced_;
  // When each VM came to its owner.
  std::map<std::string, Time> arrived_;
};

}  // namespace baton::simulator
