// Hands each thing that falls due to the part that owns it.
#include "qemu/vm_loop.h"

#include <csignal>

namespace baton::qemu {

void VmLoop::run() {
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
  run_guest();
  return "boot";
}

Receiver& VmLoop::receive(uint64_t /*attempt*/, const vm::Receive& receive, Bytes /*promised*/) {
  machine_ = std::make_unique<Machine>(arguments_, receive.spec(), /*incoming=*/true);
  receiver_ = std::make_unique<Receiver>(*machine_);
  return *receiver_;
}

void VmLoop::arrive(uint64_t /*attempt*/) {
  run_guest();
  receiver_.reset();
}

void VmLoop::run_guest() {
  machine_->run();
  sender_ = std::make_unique<Sender>(*machine_);
}

bool VmLoop::starting() const {
  if (receiver_) return !machine_->monitor().idle();
  return machine_ && machine_->should_run() && !machine_->running();
}

}  // namespace baton::qemu
