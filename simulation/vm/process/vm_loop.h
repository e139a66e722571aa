// baton-vm's one thread: the handover's backend, and the loop that sleeps until something is due.
#pragma once

#include <optional>

#include "hypervisor/handover/handover.h"
#include "hypervisor/ipc/agent_link.h"
#include "simulation/vm/process/guest_socket.h"
#include "simulation/vm/process/journal_storage.h"
#include "simulation/vm/process/receiver.h"
#include "simulation/vm/process/sender.h"
#include "simulation/vm/state/checkpoint.h"

namespace baton::sim {

class VmLoop final : private handover::Backend {
 public:
  VmLoop(const Identity& identity, hypervisor::AgentLink& agent);

  // Returns if the process loses its agent before it has run its VM. Throws if it cannot go on.
  void run();
  uint64_t attempt() const { return handover_.attempt(); }

 private:
  Time now() const override { return sim::now(); }
  void tell_agent(vm::Event event) override;
  std::string boot(const vm::Start& start, Bytes promised) override;
  Receiver& receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) override;
  void arrive(uint64_t attempt) override;
  // The machine starts and resumes before it returns.
  bool starting() const override { return false; }
  Sender& sender() override { return *sender_; }
  const v1::VmSpec& spec() const override { return machine_->spec(); }
  std::string describe_arrival() override { return journal_->arrive(); }
  void on_claimed(const vm::Claimed& claimed) override { journal_->on_claimed(claimed); }
  void on_checkpoint(Bytes allowance) override;

  void sleep();
  void on_command(const vm::Command& command);
  void open_journal(const vm::Identity& vm);
  bool may_use_journal() const;
  void finish_journal_call();
  void begin_journal_call();
  void report_storage_trouble();
  void start_once_recovered();
  void finish_checkpoint();
  void tell_checkpointed(const std::string& error);

  const Identity& identity_;
  hypervisor::AgentLink& agent_;
  const hypervisor::CheckpointFiles checkpoint_files_;
  hypervisor::Poller poller_;
  GuestSocket guest_;

  std::optional<Machine> machine_;
  std::optional<journal::Journal> journal_;
  std::optional<JournalStorage> storage_;
  // When those who wait for the journal will have waited too long, and what the agent has been told of that.
  Time overdue_at_ = kNever;
  std::string reported_trouble_;
  // A start waits here until the journal has been read.
  std::optional<vm::Command> start_;
  std::optional<journal::Entries> recovered_;
  std::optional<Receiver> receiver_;
  std::optional<Sender> sender_;
  handover::Handover handover_{*this};

  std::optional<CheckpointWriter> checkpoint_;
  std::optional<Time> last_checkpoint_;
};

}  // namespace baton::sim
