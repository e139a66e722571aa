// A VM process's connection to its agent, which may die and be replaced.
#pragma once

#include <list>
#include <optional>

#include "baton/vm.pb.h"
#include "hypervisor/ipc/beat_process.h"
#include "hypervisor/ipc/poller.h"
#include "hypervisor/ipc/shared_layout.h"

namespace baton::hypervisor {

// No caller is heard while an agent is connected. So nothing can displace a live agent, and the next one learns the
// effect of all that the last one said, such as a grant.
class AgentLink {
 public:
  // Takes over the descriptors that the process was started with.
  AgentLink();

  bool connected() const { return channel_.has_value(); }

  // An event is lost if there is no agent to tell.
  void tell(const vm::Event& event, Descriptor attached = {});
  // The same, with a copy of the descriptor of the shared memory, and of a real guest's two if there is a `guest`.
  void share(vm::Event event, const SharedLayout& shared, const SharedLayout* guest = nullptr);
  void flush();

  void watch(Poller& poller) const;
  void on_wake(const Poller& poller);
  bool take(vm::Command& command) { return channel_ && channel_->take(command); }
  // Each returns true once for each time that it happens. Ask for a loss once every command has been taken, and for
  // a successor before any is.
  bool take_loss();
  bool take_successor();

 private:
  void hear_callers(const Poller& poller);
  void keep_the_beat();

  std::optional<Channel> channel_;
  Descriptor listener_;
  // Connections that have yet to say `attach`, oldest first; and the one that has.
  std::list<Channel> callers_;
  std::optional<Channel> successor_;
  BeatProcess beat_;
  Time next_look_at_beat_;
};

}  // namespace baton::hypervisor
