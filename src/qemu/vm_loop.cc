// Hands each thing that falls due to the part that owns it.
#include "qemu/vm_loop.h"

#include <csignal>

namespace baton::qemu {

void VmLoop::run() try {
  for (;;) {
    sleep();
    if (machine_) machine_->on_wake(poller_);
    if (sender_) sender_->on_wake();
    if (!serve_agent()) return;
    if (auto loading = receiver_ ? receiver_->on_wake() : std::nullopt) {
      vm::Event event;
      *event.mutable_loading() = std::move(*loading);
      handover_.tell(attempt(), std::move(event));
    }
    handover_.on_time();
  }
} catch (const PoweredOff&) {
  tell_powered_off();
}

// If the process just exited, the next agent would take that for a crash, and boot the guest again.
void VmLoop::tell_powered_off() {
  vm::Event event;
  *event.mutable_powered_off() = handover_.standing();
  for (agent_.tell(event);; poller_.wait()) {
    agent_.on_wake(poller_);
    if (agent_.take_successor()) agent_.tell(event);
    for (vm::Command command; agent_.take(command);) {
      if (command.has_die()) return;
    }
    agent_.take_loss();
    agent_.flush();
    agent_.watch(poller_);
  }
}

void VmLoop::sleep() {
  handover_.report_devices();
  agent_.flush();
  agent_.watch(poller_);
  if (machine_) machine_->watch(poller_);
  if (sender_) sender_->watch(poller_);
  if (receiver_) receiver_->watch(poller_);
  poller_.wake_by(handover_.next_wake());
  poller_.wait();
}

// Returns false if the process must exit.
bool VmLoop::serve_agent() {
  agent_.on_wake(poller_);
  if (agent_.take_successor()) handover_.on_new_agent();
  for (vm::Command command; agent_.take(command);) {
    if (command.has_die()) std::raise(SIGKILL);
    handover_.on_command(command);
  }
  return !agent_.take_loss() || handover_.on_agent_lost();
}

void VmLoop::tell_agent(vm::Event event) {
  if (event.has_precopying()) return agent_.share(std::move(event), sender_->shared());
  if (event.has_receiving()) return agent_.share(std::move(event), receiver_->shared());
  agent_.tell(event);
}

std::string VmLoop::boot(const vm::Start& start, Bytes /*promised*/) {
  machine_ = std::make_unique<Machine>(arguments_, start.spec(), /*incoming=*/false);
  machine_->run();
  sender_ = std::make_unique<Sender>(*machine_);
  return start.first_boot() ? "boot" : "restart";
}

Receiver& VmLoop::receive(uint64_t /*attempt*/, const vm::Receive& receive, Bytes /*promised*/) {
  machine_ = std::make_unique<Machine>(arguments_, receive.spec(), /*incoming=*/true);
  receiver_ = std::make_unique<Receiver>(*machine_);
  return *receiver_;
}

void VmLoop::arrive(uint64_t /*attempt*/) {
  machine_->run_after_migration();
  sender_ = std::make_unique<Sender>(*machine_);
  receiver_.reset();
}

bool VmLoop::starting() const {
  if (receiver_) return !machine_->monitor().idle();
  return machine_ && machine_->should_run() && !machine_->running();
}

}  // namespace baton::qemu
