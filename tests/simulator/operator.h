// The people and programs that use a simulated fleet, and promise 6 as they see it: what the API confirmed, stays.
#pragma once

#include "tests/simulator/client.h"
#include "tests/simulator/scenario.h"

namespace baton::simulator {

class Operator {
 public:
  Operator(World& world, const Scenario& scenario) : world_(world), scenario_(scenario), client_(world) {}

  void create_vms();
  // Asks for migrations, drains and the rest at random, and has guests' clients write, until then.
  void work_until(Time end);
  void migrate(const VmName& vm, const std::string& destination = {});
  void undrain_all();
  // The host must be powered off, and stay so until `done`.
  void fence(const HostName& host, std::function<void()> done);

  bool idle() const { return client_.unanswered() == 0 && replacing_.empty(); }
  // Call it once idle: no call took effect twice, or although it was refused.
  void check_requests();

 private:
  void create(const Scenario::Vm& vm);
  void ask_something();
  void migrate_any();
  void cancel_or_retune();
  void drain();
  void steer_drain(const std::string& name);
  void replace_vm();
  void create_once_gone(const Scenario::Vm& vm);
  void write_to(const VmName& vm);

  World& world_;
  const Scenario& scenario_;
  Client client_;
  // VMs that are being deleted, to be created again under the same name.
  std::set<VmName> replacing_;
};

}  // namespace baton::simulator
