// Promise 7 for guests, whatever the store has lost and whatever an operator has said: a VM that starts, or that
// confirms anything, has every input that any copy of it has confirmed.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class JournalChecker final : public Witness {
 public:
  explicit JournalChecker(World& world) : world_(world) { world.witnesses.add(*this); }

 private:
  // A VM's inputs so far: how many, and their hash.
  struct Inputs {
    uint64_t sequence = 0;
    uint64_t history = 0;
  };
  // The latest process to have run a VM on a host.
  struct Copy {
    uint64_t vm_id = 0;
    Inputs applied;
  };

  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;
  void on_input(const Place& place, const model::Snapshot& after) override;
  void on_confirmed(const Place& place, uint64_t sequence) override;

  Inputs cut_back(Inputs inputs, uint64_t sequence) const;
  bool includes(Inputs longer, Inputs shorter) const;

  World& world_;
  // Each history that there has been, and the one before its last input.
  std::map<uint64_t, uint64_t> parents_;
  std::map<Place, Copy> copies_;
  // By the VM's id. Nothing lowers it.
  std::map<uint64_t, Inputs> confirmed_;
};

}  // namespace baton::simulator
