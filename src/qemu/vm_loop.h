// baton-qemu's one thread: the handover's backend, and the loop that sleeps until something is due.
#pragma once

#include <optional>

#include "hypervisor/handover/handover.h"
#include "hypervisor/ipc/agent_link.h"
#include "qemu/receiver.h"
#include "qemu/sender.h"

namespace baton::qemu {

class VmLoop final : private handover::Backend {
 public:
  VmLoop(hypervisor::VmArguments arguments, hypervisor::AgentLink& agent)
      : arguments_(std::move(arguments)), agent_(agent) {}

  // Returns if the process loses its agent before it has run its VM. Throws if it cannot go on.
  void run();
  uint64_t attempt() const { return handover_.attempt(); }

 private:
  Time now() const override { return Time::clock::now(); }
  void tell_agent(vm::Event event) override;
  std::string boot(const vm::Start& start, Bytes promised) override;
  Receiver& receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) override;
  void arrive(uint64_t attempt) override;
  bool starting() const override;
  Sender& sender() override { return *sender_; }
  const v1::VmSpec& spec() const override { return machine_->spec(); }
  void on_shut_down() override { machine_->shut_down(); }

  void sleep();
  bool serve_agent();
  void tell_powered_off();

  const hypervisor::VmArguments arguments_;
  hypervisor::AgentLink& agent_;
  hypervisor::Poller poller_;
  std::unique_ptr<Machine> machine_;
  std::unique_ptr<Receiver> receiver_;
  std::unique_ptr<Sender> sender_;
  handover::Handover handover_{*this};
};

}  // namespace baton::qemu
