// Reads commands, sends events, and accepts the next agent.
#include "hypervisor/ipc/agent_link.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "hypervisor/ipc/spawn.h"

namespace baton::hypervisor {
namespace {

// An agent says `attach` at once, so the callers that linger are strays. One that is dropped by mistake dials again.
constexpr size_t kMostCallers = 8;

// The VM's lock is a file in its own folder there.
std::filesystem::path run_dir() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(kLockFd), ignored).parent_path().parent_path();
}

}  // namespace

AgentLink::AgentLink() : channel_(Descriptor{kChannelFd}), listener_(kAgentListenerFd), beat_(run_dir()) {}

void AgentLink::tell(const vm::Event& event, Descriptor attached) {
  if (channel_) channel_->queue(event, std::move(attached));
}

void AgentLink::share(vm::Event event, const SharedLayout& shared, const SharedLayout* guest) {
  const auto copy_of = [](const MemoryFile& file) { return Descriptor{::fcntl(file.fd(), F_DUPFD_CLOEXEC, 0)}; };
  *event.mutable_sharing() = shared.sharing();
  if (!guest || !channel_) return tell(event, copy_of(shared.file()));
  event.mutable_sharing()->set_guest_pages(guest->sharing().pages());
  channel_->attach(copy_of(shared.file()));
  channel_->attach(copy_of(guest->file()));
  tell(event, copy_of(guest->memory()));
}

void AgentLink::flush() {
  if (channel_) channel_->flush();
}

void AgentLink::watch(Poller& poller) const {
  if (channel_) return poller.watch(*channel_);
  poller.wake_by(next_look_at_beat_);
  poller.watch(listener_.get());
  for (const Channel& caller : callers_) poller.watch(caller);
}

void AgentLink::on_wake(const Poller& poller) {
  if (!channel_) {
    keep_the_beat();
    return hear_callers(poller);
  }
  if (poller.ready(channel_->fd())) channel_->receive();
}

void AgentLink::keep_the_beat() try {
  const Time now = Time::clock::now();
  if (now < next_look_at_beat_) return;
  next_look_at_beat_ = now + BeatProcess::kLookEvery;
  beat_.start_if_missing();
} catch (const std::system_error&) {
  // It is tried again at the next look.
}

void AgentLink::hear_callers(const Poller& poller) {
  for (auto caller = callers_.begin(); caller != callers_.end();) {
    if (poller.ready(caller->fd())) caller->receive();
    vm::Command first;
    const bool spoke = caller->take(first);
    if (spoke && first.has_attach()) {
      successor_.emplace(std::move(*caller));
      return callers_.clear();
    }
    caller = spoke || !caller->open() ? callers_.erase(caller) : std::next(caller);
  }
  if (!poller.ready(listener_.get())) return;
  Descriptor socket{::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  if (socket) callers_.emplace_back(std::move(socket));
  if (callers_.size() > kMostCallers) callers_.pop_front();
}

bool AgentLink::take_loss() {
  if (!channel_ || channel_->open()) return false;
  channel_.reset();
  return true;
}

bool AgentLink::take_successor() {
  if (!successor_) return false;
  channel_ = std::exchange(successor_, std::nullopt);
  return true;
}

}  // namespace baton::hypervisor
