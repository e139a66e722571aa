// Starts devices, and gathers their replies.
#include "sim/device_bank.h"

#include "hypervisor/shape.h"
#include "hypervisor/spawn.h"

namespace baton::sim {
namespace {

std::pair<pid_t, hypervisor::Channel> start_process(const Arguments& arguments, const VmState& state,
                                                    const DeviceState& device) {
  static const std::filesystem::path kProgram =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("baton-device");
  auto [ours, theirs] = hypervisor::socket_pair();
  const pid_t pid = hypervisor::spawn(
      {.path = kProgram,
       .arguments = {"--vm", arguments.vm.value, "--host", arguments.host.value, "--history", arguments.history},
       .descriptors = {theirs.get(), hypervisor::kLockFd, device.file().fd(), state.shared().file().fd()}});
  return {pid, hypervisor::Channel(std::move(ours))};
}

bool is_news(const vm::Loading::Device& latest, const vm::Loading::Device& before) {
  return latest.taken() != before.taken() || latest.loaded() != before.loaded();
}

}  // namespace

DeviceBank::DeviceBank(const Identity& identity, const v1::VmSpec& spec, VmState& state)
    : ports_(state.devices().size()) {
  wire::DeviceSetup setup;
  setup.set_seed(spec.behaviour().seed());
  *setup.mutable_sharing() = state.shared().sharing();
  uint32_t number = 0;
  for (const v1::DeviceGroup* group : hypervisor::devices_of(spec)) {
    Port& port = ports_[number];
    DeviceState& device = state.devices()[number];
    if (spec.behaviour().packed()) {
      port.packed =
          std::make_unique<Device>(identity, number, group->behaviour(), device, Window(state.shared().window(number)));
    } else {
      setup.set_device(number);
      *setup.mutable_group() = *group;
      std::tie(port.pid, port.channel) = start_process(identity.arguments, state, device);
      port.channel->queue(setup);
    }
    ++number;
  }
}

void DeviceBank::post(uint32_t device, const wire::DeviceRequest& request) {
  Port& port = ports_[device];
  ++port.unanswered;
  if (port.packed) return on_reply(port, port.packed->on_request(request));
  port.channel->queue(request);
}

void DeviceBank::flush() {
  for (Port& port : ports_) {
    if (port.channel) port.channel->flush();
  }
}

void DeviceBank::hurry(Haste haste) const {
  for (const Port& port : ports_) {
    if (port.channel) set_haste(haste, port.pid);
  }
}

void DeviceBank::await_replies() {
  Poller poller;
  while (std::any_of(ports_.begin(), ports_.end(), [](const Port& port) { return port.unanswered > 0; })) {
    flush();
    watch(poller);
    poller.wait();
    on_wake(poller);
  }
}

// An idle device is watched too, so that its death is noticed.
void DeviceBank::watch(Poller& poller) const {
  for (const Port& port : ports_) {
    if (port.channel) poller.watch(*port.channel);
  }
}

void DeviceBank::on_wake(const Poller& poller) {
  for (Port& port : ports_) {
    if (!port.channel || !poller.ready(port.channel->fd())) continue;
    port.channel->receive();
    for (wire::DeviceReply reply; port.channel->take(reply);) on_reply(port, std::move(reply));
    if (!port.channel->open()) {
      throw std::runtime_error("the process of device " + std::to_string(&port - ports_.data()) +
                               " has died; see whether the host ran out of memory");
    }
  }
}

void DeviceBank::on_reply(Port& port, wire::DeviceReply reply) {
  --port.unanswered;
  if (reply.has_status()) *statuses_.add_devices() = reply.status();
  if (reply.has_loading() && !reply.garbled() && is_news(reply.loading(), port.last_reply.loading())) {
    *loading_.add_devices() = reply.loading();
  }
  port.last_reply = std::move(reply);
}

uint64_t DeviceBank::digest() const {
  uint64_t sum = 0;
  for (const Port& port : ports_) sum += port.last_reply.digest();
  return sum;
}

Time DeviceBank::all_since() const {
  Time latest;
  for (const Port& port : ports_) latest = std::max(latest, Time{Duration{port.last_reply.since_ns()}});
  return latest;
}

}  // namespace baton::sim
