// The people and programs that use a simulated fleet, and promise 6 as they see it: what the API confirmed, stays.
#pragma once

#include "tests/simulator/actors/client.h"
#include "tests/simulator/scenario.h"

namespace baton::simulator {

class Operator {
 public:
  Operator(World& world, const Scenario& scenario)
      : world_(world), scenario_(scenario), client_(world), colleague_(world, "colleague") {}

  // Creates each VM, and again whenever it has been deleted.
  void keep_vms();
  // Asks for migrations, drains and the rest at random, and has guests' clients write, until then.
  void work_until(Time end);
  void migrate(const VmName& vm, const std::string& destination = {});
  // Whoever's they are.
  void lift_all_cordons();
  // The host must be powered off, and stay so until `done`.
  void fence(const HostName& host, std::function<void()> done);
  // A dead agent's Hello may still be on its way, and register a run that must be fenced in its turn.
  void keep_fenced(const HostName& host);

  bool idle() const { return client_.unanswered() + colleague_.unanswered() == 0; }
  // Call it once idle: no call took effect twice, or although it was refused.
  void check_requests();

 private:
  void create_if_missing(const Scenario::Vm& vm);
  void ask_something();
  void look_at_something();
  void migrate_any();
  void cancel_or_retune();
  void drain();
  void on_drain_started(const std::string& name, const v1::HostSelector& hosts);
  void steer_drain(const std::string& name);
  void cordon_as_colleague(const v1::HostSelector& hosts);
  void watch_for_safety(const std::string& host, const std::string& cordon);
  void change_a_cap();
  void delete_vm();
  void write_to(const VmName& vm);

  World& world_;
  const Scenario& scenario_;
  Client client_;
  // A second operator, who only cordons hosts.
  Client colleague_;
  Time work_ends_;
  std::set<VmName> creating_;
  // Nobody has ever asked to delete these.
  std::set<VmName> kept_;
};

// Of that host's latest run, with the etag that it has now.
v1::FenceHostRequest fence_of(const World& world, const std::string& host);

}  // namespace baton::simulator
