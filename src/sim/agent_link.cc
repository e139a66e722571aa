// Reads commands, sends events, and accepts the next agent.
#include "sim/agent_link.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "hypervisor/spawn.h"

namespace baton::sim {

AgentLink::AgentLink() : channel_(Descriptor{hypervisor::kChannelFd}), listener_(hypervisor::kAgentListenerFd) {}

void AgentLink::tell(uint64_t attempt, vm::Event event, Descriptor attached) {
  event.set_attempt(attempt);
  if (channel_) channel_->queue(event, std::move(attached));
}

void AgentLink::share(uint64_t attempt, vm::Event event, const hypervisor::SharedLayout& shared) {
  *event.mutable_sharing() = shared.sharing();
  tell(attempt, std::move(event), Descriptor{::fcntl(shared.file().fd(), F_DUPFD_CLOEXEC, 0)});
}

void AgentLink::flush() {
  if (channel_) channel_->flush();
}

void AgentLink::watch(Poller& poller) const {
  if (channel_) poller.watch(*channel_);
  poller.watch(listener_.get());
}

void AgentLink::on_wake(const Poller& poller) {
  if (channel_ && poller.ready(channel_->fd())) channel_->receive();
  if (!poller.ready(listener_.get())) return;
  successor_ = Descriptor{::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  if (!successor_ || !channel_) return;
  // The new agent must learn the effect of all that the old one said, such as a grant.
  ::shutdown(channel_->fd(), SHUT_RDWR);
  while (channel_->receive()) {
  }
}

bool AgentLink::take_loss() {
  if (!channel_ || channel_->open()) return false;
  channel_.reset();
  return true;
}

bool AgentLink::take_successor() {
  if (!successor_) return false;
  channel_.emplace(std::exchange(successor_, {}));
  return true;
}

}  // namespace baton::sim
