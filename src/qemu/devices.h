// The devices that a real guest has beside those that QEMU emulates. Each has a stream of its own, and is acknowledged
// by itself. They are simulated, so baton-qemu's main.cc supplies them.
#pragma once

#include <functional>
#include <memory>

#include "hypervisor/handover/handover.h"
#include "hypervisor/ipc/poller.h"
#include "hypervisor/ipc/shared_layout.h"

namespace baton::qemu {

class Devices {
 public:
  using Factory = std::function<std::unique_ptr<Devices>(const v1::VmSpec& spec, uint64_t epoch)>;

  virtual ~Devices() = default;

  // It has a window for each device, and then one for QEMU's stream.
  virtual const hypervisor::SharedLayout& shared() = 0;

  // As in handover::Backend.
  virtual void boot() = 0;
  virtual handover::Receiver& receive(uint64_t attempt) = 0;
  virtual void arrive() = 0;
  virtual handover::Sender& sender() = 0;

  virtual void watch(hypervisor::Poller& poller, const handover::Handover& handover) = 0;
  // Call the first before a wake's commands, and the second after them.
  virtual void on_wake(const hypervisor::Poller& poller, const handover::Handover& handover) = 0;
  virtual void after_commands() = 0;

  // For the guest: a hash of one block of a device's bulk state. Blocks are counted round and round.
  virtual std::optional<uint64_t> read(uint64_t device, uint64_t block) = 0;
};

}  // namespace baton::qemu
