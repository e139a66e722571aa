// Drives the machine as baton-vm's loop does.
#include "simulation/vm/process/guest_devices.h"

#include "hypervisor/shape.h"

namespace baton::sim {
namespace {

v1::VmSpec only_devices_of(const v1::VmSpec& guest, const VmName& name) {
  v1::VmSpec spec;
  spec.set_memory_bytes(hypervisor::kPage.count());
  *spec.mutable_devices() = guest.devices();
  // Both ends of a migration must come to the same one, in every version.
  uint64_t seed = 0;
  for (const unsigned char letter : name.value) seed = seed * 131 + letter;
  spec.mutable_behaviour()->set_seed(seed);
  return spec;
}

}  // namespace

GuestDevices::GuestDevices(const Arguments& arguments, hypervisor::AgentLink& agent, const v1::VmSpec& spec,
                           uint64_t epoch)
    : identity_(arguments, /*history=*/""),
      agent_(agent),
      machine_(identity_, only_devices_of(spec, arguments.vm), epoch,
               hypervisor::window_size(hypervisor::machine_stream())) {}

void GuestDevices::boot() {
  wire::Handover point;
  *point.mutable_fold() = machine_.state().fold_rules().at_boot();
  machine_.state().boot();
  machine_.state().become(point.step(), point.fold());
  machine_.place(point);
  machine_.run("boot", wire::RUNNING);
  sender_.emplace(machine_, agent_, /*arrived=*/false);
}

void GuestDevices::arrive() {
  machine_.run("migration", wire::RUNNING);
  sender_.emplace(machine_, agent_, /*arrived=*/true);
}

void GuestDevices::watch(hypervisor::Poller& poller, const handover::Handover& handover) {
  machine_.devices().flush();
  machine_.devices().watch(poller);
  if (const handover::Source* source = handover.source()) {
    receiver_.reset();
    if (!source->pause_can_be_undone()) machine_.hurry(Haste::kShortTurns);
    poller.wake_by(sender_.value().next_wake(*source));
  } else if (receiver_) {
    machine_.hurry(handover.destination()->in_pause() ? Haste::kInPause : Haste::kShortTurns);
    poller.wake_by(receiver_->next_wake());
  }
}

void GuestDevices::on_wake(const hypervisor::Poller& poller, const handover::Handover& handover) {
  machine_.devices().on_wake(poller);
  if (sender_) sender_->on_time(*handover.source());
}

void GuestDevices::after_commands() {
  if (receiver_ && !sender_) receiver_->on_time();
}

std::optional<uint64_t> GuestDevices::read(uint64_t device, uint64_t block) {
  if (!machine_.running() || device >= machine_.devices().size()) return std::nullopt;
  const Region& bulk = machine_.state().devices()[device].region(kBulk);
  if (bulk.shape().blocks == 0) return 0;
  block %= bulk.shape().blocks;
  std::vector<std::byte> content(bulk.shape().block_size);
  bulk.read(block, content);
  return bulk.digest_of(block, content);
}

}  // namespace baton::sim
