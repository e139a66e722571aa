// Promise 7 for journals, whatever the store has lost: a journal only ever grows, one that was set aside is not written
// again, and a VM that starts from its journal has all that it confirmed. That includes what an adopted copy confirmed
// before it was adopted, and what a store that has gone back has lost, unless an operator has accepted that.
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
    Inputs applied;
    Inputs confirmed;
    // Its journal, if an operator has since gone back to an earlier one. The copy may have yet to hear of that.
    std::string set_aside;
  };

  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;
  void on_input(const Place& place, const model::Snapshot& after) override;
  void on_confirmed(const Place& place, uint64_t sequence) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_journal(const std::string& journal, const journal::Entry* entry) override;
  void on_disks_swapped() override;

  void check_against_mark(const Place& place, uint64_t sequence);
  // Null unless it names the process.
  const cluster::VmRecord* record_of(const Place& place) const;
  void note_end(const std::string& journal, const journal::Entry& entry);
  Inputs cut_back(Inputs inputs, uint64_t sequence) const;
  bool includes(Inputs longer, Inputs shorter) const;

  World& world_;
  // Each history that there has been, and the one before its last input.
  std::map<uint64_t, uint64_t> parents_;
  std::map<Place, Copy> copies_;
  // By journal.
  std::map<std::string, Inputs> ends_;
  // What the VM must have whenever it starts. Only lost writes and an operator's word lower it.
  std::map<VmName, Inputs> owed_;
  // How many inputs were confirmed under each mark. Nothing lowers it, since an operator's word begins another mark.
  std::map<std::string, uint64_t> confirmed_under_;
};

}  // namespace baton::simulator
