// How a VM with real bytes arrives on a host: it loads and hashes what lands.
#pragma once

#include <optional>
#include <vector>

#include "hypervisor/handover/backend.h"
#include "hypervisor/ipc/agent_link.h"
#include "simulation/vm/process/machine.h"
#include "simulation/vm/process/memory_loader.h"

namespace baton::sim {

class Receiver final : public handover::Receiver {
 public:
  Receiver(Machine& machine, hypervisor::AgentLink& agent, uint64_t attempt);

  // Call it after each wake's commands.
  void on_time();
  Time next_wake() const;

  void load(const vm::Load& load) override;
  void catch_up() override;
  void finish(const peer::Finish& finish) override;
  std::optional<peer::Seal> digest() override;

 private:
  void note_landed(uint32_t device, uint64_t offset);
  Time loaded_at(uint32_t device) const;
  void ask_devices();
  void report_loading();

  Machine& machine_;
  hypervisor::AgentLink& agent_;
  const uint64_t attempt_;
  MemoryLoader memory_;

  // For each device: how much of its stream has landed, and how much of that it has been told of.
  std::vector<uint64_t> landed_;
  std::vector<uint64_t> told_;
  bool memory_landed_ = false;
  bool finished_ = false;
};

}  // namespace baton::sim
