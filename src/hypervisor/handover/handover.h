// The life of a VM's process: empty, then started or receiving, then running, until it is killed.
//
// It carries out the commands of proto/baton/vm.proto, and keeps the handover rules whatever the agent does. It has
// no I/O or clock of its own, so every kind of VM process and the simulator run this code.
#pragma once

#include <optional>

#include "hypervisor/handover/destination.h"
#include "hypervisor/handover/source.h"

namespace baton::handover {

// A method throws if the process cannot go on: see failure.h.
class Handover {
 public:
  explicit Handover(Backend& backend) : backend_(backend), outbox_(backend) {}
  Handover(const Handover&) = delete;
  Handover& operator=(const Handover&) = delete;

  void on_command(const vm::Command& command);
  // Call it once all of that agent's commands have been given. Returns false if the process must exit.
  [[nodiscard]] bool on_agent_lost();
  void on_new_agent();
  // Call it by next_wake(), and whenever the backend may have finished something.
  void on_time();
  Time next_wake() const;
  // Call it before sleeping. What the devices reported during one wake then goes in one event.
  void report_devices();
  // For the backend's own events.
  void tell(uint64_t attempt, vm::Event event) { outbox_.tell(attempt, std::move(event)); }

  // A process has a source once it has run its VM, and a destination while it is receiving one.
  const Source* source() const { return source_ ? &*source_ : nullptr; }
  const Destination* destination() const { return destination_ ? &*destination_ : nullptr; }
  // The attempt that it is sending or receiving, or has given up to; otherwise 0.
  uint64_t attempt() const { return source_ ? source_->open_attempt() : arriving_by_; }
  const vm::Standing& standing() const { return standing_; }

 private:
  void on_first_command(const vm::Command& command);
  void on_first_run(std::string from);
  void describe();

  Backend& backend_;
  Outbox outbox_;
  vm::Standing standing_;
  uint64_t arriving_by_ = 0;
  std::optional<Destination> destination_;
  std::optional<Source> source_;
};

}  // namespace baton::handover
