// Nothing that a host says, true or false, passes for a rollback. Only a store that has really lost writes begins a
// generation, and only then does an agent forget its records or start again, or a record follow a host's word.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class GenerationChecker final : public Witness {
 public:
  explicit GenerationChecker(World& world);

 private:
  void on_writes_lost() override;
  void on_generation(const cluster::ClusterRecord& after) override;
  void on_note(const HostName& host, std::string_view event) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;

  World& world_;
  bool writes_lost_ = false;
  // Every generation that any of the cluster's disks has had.
  std::set<uint64_t> generations_;
  // Those with writes that the present disks may lack, and which those do not list as earlier ones.
  std::set<uint64_t> unlisted_;
};

}  // namespace baton::simulator
