// How a VM with real bytes leaves its host: its devices' modes, its regrowth, and what it records in the history.
#pragma once

#include <optional>
#include <string>

#include "hypervisor/handover/source.h"
#include "hypervisor/ipc/agent_link.h"
#include "simulation/journal/journal.h"
#include "simulation/vm/process/machine.h"
#include "simulation/vm/state/schedule.h"

namespace baton::sim {

class Sender final : public handover::Sender {
 public:
  // The machine has just begun to run. `arrived`: a migration brought it. A real guest's devices have no journal.
  Sender(Machine& machine, hypervisor::AgentLink& agent, bool arrived, const journal::Journal* journal = nullptr);

  // Runs the guest and its timers. Call it after each wake.
  void on_time(const handover::Source& source);
  Time next_wake(const handover::Source& source) const;

  bool busy() const override { return !machine_.devices().idle(); }
  std::vector<uint32_t> hung() const override { return machine_.devices().hung(); }
  std::string trouble() const override { return journal_ ? journal_->doubt() : ""; }
  vm::Devices take_statuses() override { return machine_.devices().take_statuses(); }
  Duration time_to_reach() const override { return model::time_to_reach(machine_.spec()); }
  Duration time_to_resume() const override { return model::time_to_resume(machine_.spec()); }

  void open(uint64_t attempt, const vm::BeginPrecopy& begin) override;
  void close() override;
  void start_streams() override { machine_.set_mode(wire::PRE_COPY, /*report=*/true); }
  void query() override;
  Time stop() override;
  void read(const vm::Read& read) override;
  void throttle(uint32_t percent) override;
  void resume() override { machine_.run("resume", wire::PRE_COPY); }
  void save() override;
  std::optional<vm::Stopped> saved() override;

  void provoke(const vm::Provoke& provoke) override;
  void prepare_to_stop() override;
  void on_stopped() override { machine_.finish_stop(); }
  void on_gave_up(Time at) override;
  void on_renounced() override { release_windows(); }

 private:
  // Its timers survive a retry and the agent.
  struct Migration {
    std::string name;
    Schedule schedule;
    Time began;
    Duration began_for_guest;
  };

  void release_windows();
  Elapsed elapsed() const;
  Schedule::IsChanging is_changing() const;
  void record_throttling();

  Machine& machine_;
  hypervisor::AgentLink& agent_;
  const journal::Journal* journal_;

  // The present attempt, or the last.
  uint64_t attempt_ = 0;
  vm::BeginPrecopy begin_;
  std::optional<Migration> migration_;
  Time release_windows_at_;
};

}  // namespace baton::sim
