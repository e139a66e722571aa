// Carries out a destination's commands (proto/baton/vm.proto).
#include "simulation/vm/process/destination.h"

#include "hypervisor/peer_messages.h"
#include "simulation/vm/base/hash.h"

namespace baton::sim {
namespace {

// Memory that a virtual host has not used lately comes at only 0.5 GB/s a thread.
constexpr int kAllocatingThreads = 8;
// The source asks for its turn just before it pauses, and sends the grant just after the last state. But it may
// think better of either, and be unable to say so.
constexpr Duration kLongestExpectation = 500ms;

}  // namespace

Destination::Destination(Machine& machine, AgentLink& agent, uint64_t attempt)
    : machine_(machine),
      agent_(agent),
      attempt_(attempt),
      preallocator_(machine.state().shared().file(), machine.state().memory().boot_size(), kAllocatingThreads),
      landed_(machine.devices().size()),
      told_(machine.devices().size()) {
  wire::DeviceRequest request;
  request.set_mode(wire::RESUMING);
  request.set_attempt(attempt);
  machine_.post_to_all(request);
  vm::Event event;
  event.mutable_receiving();
  agent_.share(attempt_, std::move(event), machine_.state().shared());
}

void Destination::on_command(const vm::Command& command) {
  if (command.attempt() != attempt_) return;
  if (command.has_run()) return on_run(command.run());
  if (command.has_ping()) {
    vm::Event event;
    event.mutable_pong();
    return agent_.tell(attempt_, std::move(event));
  }
  if (command.has_stand_down()) return pause_expected_until_.reset();
  if (finished_) return;
  if (command.has_load()) return on_load(command.load());
  if (command.has_verify()) return on_verify(command.verify());
  if (command.has_catch_up()) {
    machine_.state().memory().hash_landed();
    pause_expected_until_ = now() + kLongestExpectation;
    // The answer lets the pause begin.
    machine_.hurry(Haste::kInPause);
    vm::Event event;
    event.mutable_caught_up();
    agent_.tell(attempt_, std::move(event));
  }
}

void Destination::on_load(const vm::Load& load) {
  for (const vm::Load::Device& device : load.devices()) note_landed(device.device(), device.offset());
  memory_landed_ = memory_landed_ || load.memory();
}

void Destination::note_landed(uint32_t device, uint64_t offset) {
  if (device >= landed_.size()) throw CorruptState("the source sent a device that the VM does not have");
  landed_[device] = std::max(landed_[device], offset);
}

void Destination::on_verify(const peer::Finish& finish) {
  wire::Handover point;
  if (!unpack(finish.machine_state(), point) || !machine_.state().fold_rules().accepts(point)) {
    throw CorruptState("the VM's registers and inputs were damaged on their way here");
  }
  machine_.place(point);
  for (int device = 0; device < finish.stream_ends_size(); ++device) note_landed(device, finish.stream_ends(device));
  memory_landed_ = finished_ = true;
  pause_expected_until_ = now() + kLongestExpectation;
}

void Destination::on_run(const peer::Seal& seal) {
  if (!verified_ || seal != *verified_) {
    throw CorruptState("the grant is not for the state that this host verified");
  }
  machine_.run("migration", wire::RUNNING);
}

void Destination::on_time() {
  if (std::vector<uint32_t> hung = machine_.devices().hung(); !hung.empty()) {
    throw DeviceFailure(std::move(hung), "hung while loading");
  }
  if (pause_expected_until_ && now() >= *pause_expected_until_) pause_expected_until_.reset();
  // The devices load while memory is hashed here.
  ask_devices();
  machine_.devices().flush();
  report_loading();
  if (std::exchange(memory_landed_, false)) {
    agent_.flush();
    machine_.state().memory().hash_landed();
  }
  if (finished_ && !verified_) try_to_verify();
}

// When an idle device will have loaded the batch that it holds.
Time Destination::loaded_at(uint32_t device) const {
  const int64_t at = machine_.devices().last_reply(device).loaded_at_ns();
  return at == 0 || machine_.devices().busy(device) ? kNever : Time{Duration{at}};
}

// A device that is at work or loading a batch is left alone, and then told of everything that landed meanwhile.
void Destination::ask_devices() {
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

void Destination::report_loading() {
  for (uint32_t device = 0; device < landed_.size(); ++device) {
    if (const wire::DeviceReply& reply = machine_.devices().last_reply(device); reply.garbled()) {
      throw CorruptState("the stream of device " + std::to_string(device) + " is garbled near byte " +
                         std::to_string(reply.loading().taken()));
    }
  }
  vm::Event event;
  *event.mutable_loading() = machine_.devices().take_loading();
  if (!event.loading().devices().empty()) agent_.tell(attempt_, std::move(event));
}

void Destination::try_to_verify() {
  for (uint32_t device = 0; device < landed_.size(); ++device) {
    const uint64_t loaded = machine_.devices().last_reply(device).loading().loaded();
    if (machine_.devices().busy(device) || loaded < landed_[device]) return;
  }
  verified_.emplace();
  verified_->set_step(machine_.clock().step());
  verified_->set_digest(machine_.digest());
  vm::Event event;
  *event.mutable_verified() = *verified_;
  agent_.tell(attempt_, std::move(event));
}

Time Destination::next_wake() const {
  Time wake = pause_expected_until_.value_or(kNever);
  for (uint32_t device = 0; device < landed_.size(); ++device) wake = std::min(wake, loaded_at(device));
  return wake;
}

}  // namespace baton::sim
