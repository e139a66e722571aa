// Promises 2 and 7 for each VM by its id, without trusting the store to remember anything: no VM runs twice, and no
// agent ends the newest copy of a VM that no operator deleted.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class SurvivalChecker : public Witness {
 public:
  explicit SurvivalChecker(World& world) : world_(world) { world.witnesses.add(*this); }

  // An operator is about to ask for that copy to be ended.
  void allow_to_end(const Place& place);
  bool is_overtaken(const Place& place) const;

 private:
  struct Copy {
    uint64_t vm_id = 0;
    // Another copy of the VM has begun to run since this one last did.
    bool overtaken = false;
    bool may_end = false;
  };

  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;
  void on_exit(const Place& place, bool by_fault) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;

  World& world_;
  std::map<VmName, std::map<HostName, Copy>> copies_;
  std::set<uint64_t> deleted_;
};

}  // namespace baton::simulator
