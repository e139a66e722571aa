// The life of a VM's process: empty, then started or receiving, then running, until it is killed.
#pragma once

#include <optional>

#include "simulation/vm/process/agent_link.h"
#include "simulation/vm/process/destination.h"
#include "simulation/vm/process/guest_socket.h"
#include "simulation/vm/process/source.h"
#include "simulation/vm/state/checkpoint.h"

namespace baton::sim {

class VmLoop {
 public:
  VmLoop(const Identity& identity, AgentLink& agent);

  // Returns if the process loses its agent before it has run its VM. Throws if it cannot go on.
  void run();
  // The attempt that it is sending or receiving; otherwise 0.
  uint64_t attempt() const { return source_ ? source_->open_attempt() : arriving_by_; }

 private:
  void sleep();
  void on_command(const vm::Command& command);
  void on_start(const vm::Start& start, Bytes promised);
  void on_receive(uint64_t attempt, const vm::Receive& receive, Bytes promised);
  void on_first_run(std::string_view from, uint64_t arrived_by);
  void on_new_agent();
  void describe();
  bool may_append() const;
  void append_to_journal();

  void on_checkpoint(Bytes allowance);
  void finish_checkpoint();
  void tell_checkpointed(const std::string& error);

  const Identity& identity_;
  AgentLink& agent_;
  const hypervisor::CheckpointFiles checkpoint_files_;
  Poller poller_;
  GuestSocket guest_;

  // The parts of its Standing that the agent gave it.
  vm::Identity given_;
  uint64_t arriving_by_ = 0;
  std::optional<Machine> machine_;
  // At most one of these.
  std::optional<Destination> destination_;
  std::optional<Source> source_;

  std::optional<CheckpointWriter> checkpoint_;
  std::optional<Time> last_checkpoint_;
};

}  // namespace baton::sim
