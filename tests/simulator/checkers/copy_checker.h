// Promises 2 and 6 for guests: one copy of a VM runs, it is the right one, and it has all that was confirmed.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class CopyChecker final : public Witness {
 public:
  explicit CopyChecker(World& world) : world_(world) { world.witnesses.add(*this); }

  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;
  void on_stop(const Place& place, const model::Snapshot& state, AttemptNumber attempt) override;
  void on_exit(const Place& place, bool by_fault) override;
  void on_input(const Place& place, const model::Snapshot& after) override;
  void on_confirmed(const Place& place, uint64_t sequence) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;

  void allow_to_end(const Place& place) { vms_[place.vm].copies.erase(place.host); }
  std::optional<HostName> running_on(const VmName& vm) const;
  // How many inputs its running copy has applied, and how many it has confirmed.
  uint64_t applied(const VmName& vm) const;
  uint64_t confirmed(const VmName& vm) const;

 private:
  // A VM's inputs so far: how many, and their hash.
  struct Inputs {
    uint64_t sequence = 0;
    uint64_t history = 0;
  };
  // A process that has run the VM, and is still there.
  struct Copy {
    Inputs inputs;
    bool running = true;
    model::Snapshot stopped_at;
    // Another has run since it stopped.
    bool overtaken = false;
  };
  struct Vm {
    std::map<HostName, Copy> copies;
    std::optional<model::Snapshot> last_stop;
    // Each history that there has been, and the one before its last input. Crashes make this a tree.
    std::map<uint64_t, uint64_t> parents;
    Inputs confirmed;
    // The step at which it last arrived anywhere; and at which it last arrived where the store says that it did.
    uint64_t arrival_step = 0;
    uint64_t confirmed_step = 0;
    // The hosts that have run it since they last took a new epoch.
    std::set<std::string> has_run_on;
  };

  void check_alone(const Place& place, const Vm& vm);
  void check_has_confirmed(const Place& place, const Vm& vm, Inputs inputs);
  static Inputs cut_back(const Vm& vm, Inputs inputs, uint64_t sequence);

  World& world_;
  std::map<VmName, Vm> vms_;
};

}  // namespace baton::simulator
