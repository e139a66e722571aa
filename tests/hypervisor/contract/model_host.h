// A DrivenHost whose VMs are the byte-free ones of the simulator and of hollow hosts.
#pragma once

#include "simulation/model/event_queue.h"
#include "simulation/model/hypervisor.h"
#include "tests/hypervisor/contract/driven_host.h"

namespace baton::contract {

class ModelWorld final : public World {
 public:
  Time now() const override { return queue.now(); }

  model::EventQueue queue;

 private:
  void run_one() override {
    if (const Time limit = now() + 1ms; !queue.run_one(limit)) queue.run_until(limit);
  }
};

class ModelHost final : public DrivenHost, private model::Observer {
 public:
  ModelHost(ModelWorld& world, const std::string& /*name*/) : DrivenHost(world), vms_(world.queue, *this) {
    start_agent();
  }

  model::Hypervisor& hypervisor() override { return vms_; }
  Facts facts() override {
    const model::Process& process = *vms_.find(kVm);
    return {process.state() == model::Process::State::kRunning, process.attempt().value != 0,
            process.throttle_percent()};
  }
  size_t count_runs() const override { return runs_; }
  size_t count_switchovers() const override { return switchovers_; }
  ::testing::AssertionResult matches_reference(const v1::VmSpec& spec) override {
    const model::Snapshot state = vms_.find(kVm)->snapshot();
    return ::testing::AssertionResult(state.digest ==
                                      model::mix(model::mix(spec.behaviour().seed(), state.step), state.history));
  }
  void land(DrivenHost& from, const peer::Chunk& chunk, std::optional<size_t> corrupt_at) override {
    model::Payload payload = dynamic_cast<ModelHost&>(from).vms_.payload(kVm, chunk);
    if (corrupt_at) payload.token ^= 1;
    vms_.land(kVm, chunk, payload);
  }

 private:
  void on_agent_lost() override { vms_.lose_agent(); }
  void on_run(const VmName&, const model::Snapshot&, std::string_view) override { ++runs_; }
  void on_switchover(const VmName&, AttemptNumber) override { ++switchovers_; }
  void on_misuse(const VmName&, std::string_view what) override { ADD_FAILURE() << what; }

  model::Hypervisor vms_;
  size_t runs_ = 0;
  size_t switchovers_ = 0;
};

}  // namespace baton::contract
