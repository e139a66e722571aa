// Feeds QEMU its stream, and throws its return path away.
#include "qemu/receiver.h"

#include <sys/socket.h>

#include "hypervisor/handover/failure.h"
#include "hypervisor/ipc/channel.h"

namespace baton::qemu {
namespace {

constexpr Duration kLookAtPortsEvery = 20ms;

}  // namespace

Receiver::Receiver(Machine& machine, const hypervisor::SharedLayout& shared)
    : number_(stream_number(shared)), stream_(shared), machine_(machine) {
  Descriptor far_end;
  std::tie(socket_, far_end) = hypervisor::socket_pair();
  machine_.migrate("migrate-incoming", far_end);
}

void Receiver::watch(hypervisor::Poller& poller) const {
  if (socket_) poller.watch(socket_.get(), stream_.offset() < landed_ ? POLLIN | POLLOUT : POLLIN);
  if (!ports_forward_) poller.wake_by(Time::clock::now() + kLookAtPortsEvery);
  if (memory_digest_.under_way()) poller.wake_by(Time::clock::now());
}

std::optional<vm::Loading> Receiver::on_wake() {
  if (!ports_forward_) ports_forward_ = std::ranges::all_of(machine_.nics(), &Nic::forwards);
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
  progress.set_device(number_);
  progress.set_taken(stream_.offset());
  progress.set_loaded(stream_.offset());
  return loading;
}

void Receiver::load(const vm::Load& load) {
  for (const vm::Load::Device& device : load.devices()) {
    if (device.device() == number_) landed_ = std::max(landed_, device.offset());
  }
}

void Receiver::finish(const peer::Finish& finish) {
  vm::QemuHandover handover;
  if (!handover.ParseFromString(finish.machine_state()) || std::cmp_not_equal(finish.stream_ends_size(), number_ + 1)) {
    throw handover::CorruptState("the VM's state was damaged on its way here");
  }
  // Placement goes by what the source offers now, which need not be what the guest was started with.
  if (handover.accelerator() != machine_.accelerator()) {
    throw std::runtime_error("the guest was not started with this host's " + std::string(machine_.accelerator()));
  }
  const Levels lacking = shortfall({handover.levels().begin(), handover.levels().end()}, machine_.levels());
  if (!lacking.empty()) throw std::runtime_error("the guest has had " + describe(lacking) + ", which this host lacks");
  machine_.images().require_same(handover.images());
  step_ = handover.step();
  finished_ = true;
  landed_ = std::max(landed_, *finish.stream_ends().rbegin());
}

std::optional<peer::Seal> Receiver::digest() {
  if (stream_.offset() < landed_ || machine_.migration() != "completed") return std::nullopt;
  const std::optional<uint64_t> memory = memory_digest_.advance(machine_.memory());
  if (!memory) return std::nullopt;
  if (!std::ranges::all_of(machine_.nics(), &Nic::forwards)) {
    throw std::runtime_error("a bridge has stopped forwarding the guest's frames; check this host's network");
  }
  for (Nic& nic : machine_.nics()) nic.prepare_to_announce();
  peer::Seal seal = stream_.seal(*memory);
  machine_.history().on_arrived(step_, seal.digest());
  return seal;
}

}  // namespace baton::qemu
