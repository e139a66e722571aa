// A VM process's side of arriving on a host: loading and hashing what lands, and running once it is granted.
#pragma once

#include <optional>
#include <stdexcept>
#include <vector>

#include "simulation/vm/process/agent_link.h"
#include "simulation/vm/process/machine.h"

namespace baton::sim {

// The state that a destination was sent is damaged.
struct CorruptState : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A method throws if the VM cannot arrive, and the process then exits without having run it.
class Destination {
 public:
  Destination(Machine& machine, AgentLink& agent, uint64_t attempt);

  void on_command(const vm::Command& command);
  // Call it after each wake's commands.
  void on_time();
  Time next_wake() const;
  // The VM is paused, or about to be.
  bool in_pause() const { return pause_expected_until_.has_value(); }

 private:
  void on_load(const vm::Load& load);
  void on_verify(const peer::Finish& finish);
  void on_run(const peer::Seal& seal);

  void note_landed(uint32_t device, uint64_t offset);
  Time loaded_at(uint32_t device) const;
  void ask_devices();
  void report_loading();
  void try_to_verify();

  Machine& machine_;
  AgentLink& agent_;
  const uint64_t attempt_;
  Preallocator preallocator_;

  // For each device: how much of its stream has landed, and how much of that it has been told of.
  std::vector<uint64_t> landed_;
  std::vector<uint64_t> told_;
  bool memory_landed_ = false;
  std::optional<Time> pause_expected_until_;
  bool finished_ = false;
  std::optional<peer::Seal> verified_;
};

}  // namespace baton::sim
