// An operator who keeps draining the hosts of VMs that cannot move live, and owners who keep changing what they allow.
#pragma once

#include "tests/simulator/actors/client.h"
#include "tests/simulator/scenario.h"

namespace baton::simulator {

// It does nothing unless the scenario has last resorts.
class StuckVms final : public Witness {
 public:
  StuckVms(World& world, const Scenario& scenario) : world_(world), scenario_(scenario), client_(world, "owner") {}

  void work_until(Time end);
  // A restore can bring back cordons that it had lifted.
  void lift_cordons();
  bool idle() const { return client_.unanswered() == 0 && undrains_due_ == 0; }

  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;

 private:
  void drain();
  void change_a_policy(const std::string& vm);
  void meddle_with_a_last_resort();

  World& world_;
  const Scenario& scenario_;
  Client client_;
  Time end_;
  size_t undrains_due_ = 0;
};

}  // namespace baton::simulator
