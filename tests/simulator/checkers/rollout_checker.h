// A host that is ready holds nothing of any VM. No host is begun beyond the rollout's window or its limit for a rack,
// and none is begun or given to a worker while the rollout is paused, halted or over. The limits are those in the
// store at that moment. A host that has been worked on gets no VM until it is reported done.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class RolloutChecker final : public Witness {
 public:
  explicit RolloutChecker(World& world) : world_(world) { world.witnesses.add(*this); }

  // What workers really do. A host is down from `on_work` until `on_back`.
  void on_work(const std::string& host);
  void on_back(const std::string& host);
  // The answer to the latest change of its limits, as it arrives.
  void on_updated(const v1::Rollout& answer);

  void on_rollout_step(const std::string& host, const cluster::RolloutStepRecord& before,
                       const cluster::RolloutStepRecord& after) override;
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;

 private:
  bool is_ready(const std::string& host) const;
  bool is_out(const std::string& host) const;
  void check_empty(const std::string& host, std::string_view as);
  void check_running(const std::string& host, std::string_view what);
  void check_window(const std::string& host);

  World& world_;
  // By host: the run that a worker took down.
  std::map<std::string, uint64_t> down_;
  std::set<std::string> worked_on_and_failed_;
};

}  // namespace baton::simulator
