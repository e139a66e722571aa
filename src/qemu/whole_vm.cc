// Splits what the agent says between the two, and joins what they answer.
#include "qemu/whole_vm.h"

#include "hypervisor/handover/failure.h"

namespace baton::qemu {
namespace {

peer::Seal joined(peer::Seal machine, const peer::Seal& devices) {
  machine.set_step(machine.step() + devices.step());
  machine.set_digest(machine.digest() + devices.digest());
  return machine;
}

}  // namespace

vm::Devices WholeSender::take_statuses() {
  vm::Devices statuses = devices_.take_statuses();
  statuses.MergeFrom(machine_.take_statuses());
  return statuses;
}

Time WholeSender::stop() {
  const Time stopped_at = machine_.stop();
  devices_.stop();
  return stopped_at;
}

std::optional<vm::Stopped> WholeSender::saved() {
  std::optional<vm::Stopped> whole = machine_.saved();
  const std::optional<vm::Stopped> devices = whole ? devices_.saved() : std::nullopt;
  if (!whole || !devices) return std::nullopt;
  *whole->mutable_seal() = joined(whole->seal(), devices->seal());
  // Two messages that follow each other parse as one.
  vm::QemuHandover rest;
  rest.set_devices(devices->machine_state());
  rest.AppendToString(whole->mutable_machine_state());
  return whole;
}

void WholeReceiver::load(const vm::Load& load) {
  machine_.load(load);
  vm::Load rest = load;
  auto& streams = *rest.mutable_devices();
  const auto is_machines = [this](const vm::Load::Device& stream) { return stream.device() == machines_stream_; };
  streams.erase(std::remove_if(streams.begin(), streams.end(), is_machines), streams.end());
  devices_.load(rest);
}

void WholeReceiver::catch_up() {
  machine_.catch_up();
  devices_.catch_up();
}

void WholeReceiver::finish(const peer::Finish& finish) {
  machine_.finish(finish);
  vm::QemuHandover handover;
  if (!handover.ParseFromString(finish.machine_state())) throw handover::CorruptState("the VM's state was damaged");
  peer::Finish rest = finish;
  rest.mutable_stream_ends()->RemoveLast();
  rest.set_machine_state(handover.devices());
  devices_.finish(rest);
}

std::optional<peer::Seal> WholeReceiver::digest() {
  const std::optional<peer::Seal> machine = machine_.digest();
  const std::optional<peer::Seal> devices = devices_.digest();
  return machine && devices ? std::optional(joined(*machine, *devices)) : std::nullopt;
}

}  // namespace baton::qemu
