// A FINISHED drain has moved each VM, and an INCOMPLETE one lists those that it left. No VM then comes to its hosts
// while its cordon is on them. It keeps to its limit. No host is given more than its slots, memory and devices hold.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class DrainChecker final : public Witness {
 public:
  explicit DrainChecker(World& world) : world_(world) { world.witnesses.add(*this); }

  void on_drain(const cluster::DrainRecord& before, const cluster::DrainRecord& after) override;
  void on_migration(const v1::Migration& before, const v1::Migration& after) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;

 private:
  World& world_;
};

}  // namespace baton::simulator
