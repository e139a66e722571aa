// Simulated devices for a real guest. They are those of a simulated VM that has one page of memory, and no journal.
#pragma once

#include "qemu/devices.h"
#include "simulation/vm/process/receiver.h"
#include "simulation/vm/process/sender.h"

namespace baton::sim {

class GuestDevices final : public qemu::Devices {
 public:
  GuestDevices(const Arguments& arguments, hypervisor::AgentLink& agent, const v1::VmSpec& spec, uint64_t epoch);

  const hypervisor::SharedLayout& shared() override { return machine_.state().shared(); }

  void boot() override;
  handover::Receiver& receive(uint64_t attempt) override { return receiver_.emplace(machine_, agent_, attempt); }
  void arrive() override;
  handover::Sender& sender() override { return sender_.value(); }

  void watch(hypervisor::Poller& poller, const handover::Handover& handover) override;
  void on_wake(const hypervisor::Poller& poller, const handover::Handover& handover) override;
  void after_commands() override;

  std::optional<uint64_t> read(uint64_t device, uint64_t block) override;

 private:
  // The devices' processes record their events. When the VM runs and stops is for the real guest to say.
  const Identity identity_;
  hypervisor::AgentLink& agent_;
  Machine machine_;
  std::optional<Receiver> receiver_;
  std::optional<Sender> sender_;
};

}  // namespace baton::sim
