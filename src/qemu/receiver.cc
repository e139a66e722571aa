// Feeds QEMU its stream, and throws its return path away.
#include "qemu/receiver.h"

#include <sys/socket.h>

#include "hypervisor/handover/failure.h"
#include "hypervisor/ipc/channel.h"

namespace baton::qemu {

Receiver::Receiver(Machine& machine) : machine_(machine) {
  Descriptor far_end;
  std::tie(socket_, far_end) = hypervisor::socket_pair();
  machine_.migrate("migrate-incoming", far_end);
}

void Receiver::watch(hypervisor::Poller& poller) const {
  if (socket_) poller.watch(socket_.get(), stream_.offset() < landed_ ? POLLIN | POLLOUT : POLLIN);
  if (memory_digest_.under_way()) poller.wake_by(Time::clock::now());
}

std::optional<vm::Loading> Receiver::on_wake() {
  std::array<std::byte, 256> return_path{};
  if (socket_ && ::recv(socket_.get(), return_path.data(), return_path.size(), MSG_DONTWAIT) == 0) socket_ = {};
  // After a failure QEMU exits, and says why.
  if (!socket_ && stream_.offset() < landed_ && machine_.migration() == "completed") {
    throw handover::CorruptState("QEMU did not take all of the VM's state");
  }

  const uint64_t before = stream_.offset();
  while (stream_.offset() < landed_) {
    const std::span<std::byte> bytes = stream_.next(landed_);
    const ssize_t length = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (length <= 0) break;
    stream_.hash(bytes.first(length));
    stream_.advance(length);
  }
  if (stream_.offset() == before) return std::nullopt;
  vm::Loading loading;
  vm::Loading::Device& progress = *loading.add_devices();
  progress.set_taken(stream_.offset());
  progress.set_loaded(stream_.offset());
  return loading;
}

void Receiver::load(const vm::Load& load) {
  for (const vm::Load::Device& device : load.devices()) note_landed(device.device(), device.offset());
}

void Receiver::finish(const peer::Finish& finish) {
  // Placement goes by what the source offers now, which need not be what the guest was started with.
  if (finish.machine_state() != machine_.accelerator()) {
    throw std::runtime_error("the guest was not started with this host's " + std::string(machine_.accelerator()));
  }
  for (uint32_t device = 0; const uint64_t end : finish.stream_ends()) note_landed(device++, end);
}

void Receiver::note_landed(uint32_t device, uint64_t offset) {
  if (device != 0) throw handover::CorruptState("the source sent a device that the VM does not have");
  landed_ = std::max(landed_, offset);
}

std::optional<peer::Seal> Receiver::digest() {
  if (stream_.offset() < landed_ || machine_.migration() != "completed") return std::nullopt;
  const std::optional<uint64_t> memory = memory_digest_.advance(machine_.memory());
  return memory ? std::optional(stream_.seal(*memory)) : std::nullopt;
}

}  // namespace baton::qemu
