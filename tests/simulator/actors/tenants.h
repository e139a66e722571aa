// Tenants who change their VMs' policies, and operators who override them.
#pragma once

#include "tests/simulator/actors/client.h"
#include "tests/simulator/scenario.h"

namespace baton::simulator {

// With no group and no notice, often nothing at all.
v1::VmPolicy draw_budget_and_priority(Random& random);

class Tenants {
 public:
  Tenants(World& world, const Scenario& scenario) : world_(world), scenario_(scenario), client_(world, "tenant") {}

  void work_until(Time end);
  bool idle() const { return client_.unanswered() == 0; }

 private:
  void change_a_policy();
  void migrate_urgently();
  void drain_with_options();
  void draw_overrides(v1::Overrides& overrides);

  World& world_;
  const Scenario& scenario_;
  Client client_;
};

}  // namespace baton::simulator
