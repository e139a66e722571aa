// Tells the devices what has landed, and hashes memory.
#include "simulation/vm/process/receiver.h"

#include "hypervisor/handover/failure.h"
#include "simulation/vm/base/hash.h"

namespace baton::sim {

using handover::CorruptState;

Receiver::Receiver(Machine& machine, hypervisor::AgentLink& agent, uint64_t attempt)
    : machine_(machine),
      agent_(agent),
      attempt_(attempt),
      memory_(machine.state()),
      landed_(machine.devices().size()),
      told_(machine.devices().size()) {
  wire::DeviceRequest request;
  request.set_mode(wire::RESUMING);
  request.set_attempt(attempt);
  machine_.post_to_all(request);
}

void Receiver::catch_up() {
  memory_.hash_now();
  // The answer lets the pause begin.
  machine_.hurry(Haste::kInPause);
}

void Receiver::load(const vm::Load& load) {
  for (const vm::Load::Device& device : load.devices()) note_landed(device.device(), device.offset());
  memory_landed_ = memory_landed_ || load.memory();
}

void Receiver::note_landed(uint32_t device, uint64_t offset) {
  if (device >= landed_.size()) throw CorruptState("the source sent a device that the VM does not have");
  landed_[device] = std::max(landed_[device], offset);
}

void Receiver::finish(const peer::Finish& finish) {
  wire::Handover point;
  if (!unpack(finish.machine_state(), point) || !machine_.state().fold_rules().accepts(point)) {
    throw CorruptState("the VM's registers and inputs were damaged on their way here");
  }
  machine_.place(point);
  for (int device = 0; device < finish.stream_ends_size(); ++device) note_landed(device, finish.stream_ends(device));
  memory_landed_ = finished_ = true;
}

void Receiver::on_time() {
  if (std::vector<uint32_t> hung = machine_.devices().hung(); !hung.empty()) {
    throw handover::DeviceFailure(std::move(hung), "hung while loading");
  }
  // The devices load while memory is hashed here.
  ask_devices();
  machine_.devices().flush();
  report_loading();
  if (std::exchange(memory_landed_, false)) {
    agent_.flush();
    // Only this thread has priority in a pause.
    finished_ || machine_.hurried() ? memory_.hash_now() : memory_.hash_soon();
  }
}

// When an idle device will have loaded the batch that it holds.
Time Receiver::loaded_at(uint32_t device) const {
  const int64_t at = machine_.devices().last_reply(device).loaded_at_ns();
  return at == 0 || machine_.devices().busy(device) ? kNever : Time{Duration{at}};
}

// A device that is at work or loading a batch is left alone, and then told of everything that landed meanwhile.
void Receiver::ask_devices() {
  wire::DeviceRequest request;
  request.set_mode(wire::RESUMING);
  for (uint32_t device = 0; device < landed_.size(); ++device) {
    const Time loaded = loaded_at(device);
    if (machine_.devices().busy(device) || (loaded == kNever ? told_[device] == landed_[device] : now() < loaded)) {
      continue;
    }
    told_[device] = landed_[device];
    request.set_landed(landed_[device]);
    machine_.devices().post(device, request);
  }
}

void Receiver::report_loading() {
  for (uint32_t device = 0; device < landed_.size(); ++device) {
    if (const wire::DeviceReply& reply = machine_.devices().last_reply(device); reply.garbled()) {
      throw CorruptState("the stream of device " + std::to_string(device) + " is garbled near byte " +
                         std::to_string(reply.loading().taken()));
    }
  }
  vm::Event event;
  event.set_attempt(attempt_);
  *event.mutable_loading() = machine_.devices().take_loading();
  if (!event.loading().devices().empty()) agent_.tell(event);
}

std::optional<peer::Seal> Receiver::digest() {
  for (uint32_t device = 0; device < landed_.size(); ++device) {
    const uint64_t loaded = machine_.devices().last_reply(device).loading().loaded();
    if (machine_.devices().busy(device) || loaded < landed_[device]) return std::nullopt;
  }
  peer::Seal seal;
  seal.set_step(machine_.clock().step());
  seal.set_digest(machine_.digest());
  return seal;
}

Time Receiver::next_wake() const {
  Time wake = kNever;
  for (uint32_t device = 0; device < landed_.size(); ++device) wake = std::min(wake, loaded_at(device));
  return wake;
}

}  // namespace baton::sim
