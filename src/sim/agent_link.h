// A VM process's connection to its agent, which may die and be replaced.
#pragma once

#include <optional>

#include "baton/vm.pb.h"
#include "hypervisor/shared_layout.h"
#include "sim/poller.h"

namespace baton::sim {

class AgentLink {
 public:
  // Takes over the descriptors that the process was started with.
  AgentLink();

  bool connected() const { return channel_.has_value(); }

  // An event is lost if there is no agent to tell.
  void tell(uint64_t attempt, vm::Event event, Descriptor attached = {});
  // The same, with a copy of the descriptor of the shared memory.
  void share(uint64_t attempt, vm::Event event, const hypervisor::SharedLayout& shared);
  void flush();

  void watch(Poller& poller) const;
  void on_wake(const Poller& poller);
  bool take(vm::Command& command) { return channel_ && channel_->take(command); }
  // Call these once every command has been taken. Each returns true once for each time that it happens.
  bool take_loss();
  bool take_successor();

 private:
  std::optional<hypervisor::Channel> channel_;
  Descriptor listener_;
  Descriptor successor_;
};

}  // namespace baton::sim
