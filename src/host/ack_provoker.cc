// Says `provoke` for each acknowledgment, and lets it through on `provoked`.
#include "host/ack_provoker.h"

namespace baton::host {
namespace {

// Any more go straight through.
constexpr size_t kMostHeld = 4096;

}  // namespace

std::vector<VmName> AckProvoker::adopt(Hypervisor::Listener& listener) {
  vm_listener_ = &listener;
  return vms_.adopt(*this);
}

void AckProvoker::listen(Peers::Listener& listener) {
  peer_listener_ = &listener;
  peers_.listen(*this);
}

void AckProvoker::on_frame(LinkId link, transport::Channel channel, const peer::Frame& frame) {
  const auto found = frame.has_ack() || frame.has_legacy_ack() ? sending_.find(VmName{frame.vm()}) : sending_.end();
  Sending* sending = found == sending_.end() ? nullptr : &found->second;
  if (!sending || sending->attempt != frame.attempt() || sending->devices == 0 || sending->held.size() == kMostHeld) {
    return peer_listener_->on_frame(link, channel, frame);
  }
  sending->held.push_back({link, channel, frame});
  vm::Command command;
  command.set_attempt(frame.attempt());
  vm::Provoke& provoke = *command.mutable_provoke();
  if (frame.has_ack()) {
    provoke.add_devices(frame.ack().device());
  } else {
    for (uint32_t device = 0; device < sending->devices; ++device) provoke.add_devices(device);
  }
  vms_.send(found->first, std::move(command));
}

// A process that does not answer has ended the attempt, and the agent then has no use for its acknowledgments.
void AckProvoker::on_vm_event(const VmName& vm, const vm::Event& event) {
  if (event.has_precopying()) {
    sending_[vm] = {.attempt = event.attempt(), .devices = static_cast<uint32_t>(event.precopying().devices_size())};
  }
  if (!event.has_provoked()) return vm_listener_->on_vm_event(vm, event);
  const auto found = sending_.find(vm);
  if (found == sending_.end() || found->second.attempt != event.attempt() || found->second.held.empty()) return;
  const Held held = std::move(found->second.held.front());
  found->second.held.pop_front();
  peer_listener_->on_frame(held.link, held.channel, held.frame);
}

void AckProvoker::on_vm_exit(const VmName& vm) {
  sending_.erase(vm);
  vm_listener_->on_vm_exit(vm);
}

}  // namespace baton::host
