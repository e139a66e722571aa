// Starts devices, and gathers their replies.
#include "simulation/vm/device/device_bank.h"

#include "hypervisor/handover/failure.h"
#include "hypervisor/ipc/spawn.h"
#include "hypervisor/shape.h"

namespace baton::sim {
namespace {

// How often await_replies() asks the kernel about the devices that keep it waiting. It gives up on the second look
// in a row that finds none at work, which is well inside the time that the watchdog keeps for resuming.
constexpr Duration kLookEvery = 5ms;
constexpr int kLooksInVain = 2;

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

Time since(const wire::DeviceReply& reply) {
  return Time{Duration{reply.since_ns()}};
}

bool is_news(const vm::Loading::Device& latest, const vm::Loading::Device& before) {
  return latest.taken() != before.taken() || latest.loaded() != before.loaded();
}

}  // namespace

DeviceBank::DeviceBank(const Identity& identity, const v1::VmSpec& spec, VmState& state)
    : ports_(state.devices().size()) {
  wire::DeviceSetup setup;
  *setup.mutable_guest() = spec.behaviour();
  *setup.mutable_sharing() = state.shared().sharing();
  uint32_t number = 0;
  for (const v1::DeviceGroup* group : hypervisor::devices_of(spec)) {
    Port& port = ports_[number];
    DeviceState& device = state.devices()[number];
    port.write_rate = device.write_rate();
    port.state_size = device.file().size();
    if (spec.behaviour().packed()) {
      port.packed = std::make_unique<Device>(identity, number, *group, device, state.shared());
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
  if (port.unanswered++ == 0) port.step_reached = port.step;
  port.step = request.step();
  if (request.has_fold()) port.answers_until_changed = port.unanswered;
  if (port.packed) return on_reply(port, port.packed->on_request(request));
  port.channel->queue(request);
  if (!port.detector) port.await_reply();
}

// A device that has just been given its state has no writes to make, whatever the step.
void DeviceBank::Port::await_reply() {
  const uint64_t steps = step_reached == 0 ? 0 : std::max(step, step_reached) - step_reached;
  detector.emplace(now(), write_rate.in(kStep * steps));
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

bool DeviceBank::await_replies(Duration longest, bool paused) {
  const auto at_work = [paused](const Port& port) {
    if (paused && port.stuck()) return false;
    return !port.pending.empty() || (port.detector && !port.detector->overdue() && is_at_work(port.pid));
  };
  const Time give_up_at = now() + longest;
  Time look_at = now() + kLookEvery;
  hypervisor::Poller poller;
  for (int looks_in_vain = 0; !idle();) {
    if (now() >= look_at) {
      looks_in_vain = std::ranges::any_of(ports_, at_work) ? 0 : looks_in_vain + 1;
      if (looks_in_vain == kLooksInVain || now() >= give_up_at) return false;
      look_at = now() + kLookEvery;
    }
    flush();
    watch(poller);
    poller.wake_by(look_at);
    poller.wait();
    on_wake(poller);
  }
  return true;
}

// An idle device is watched too, so that its death is noticed.
void DeviceBank::watch(hypervisor::Poller& poller) const {
  for (const Port& port : ports_) {
    if (port.channel) poller.watch(*port.channel);
    if (port.detector) poller.wake_by(port.detector->next_sample());
    if (!port.pending.empty()) poller.wake_by(since(port.pending.front()));
  }
}

void DeviceBank::on_wake(const hypervisor::Poller& poller) {
  const Time woke = now();
  for (uint32_t device = 0; device < size(); ++device) {
    Port& port = ports_[device];
    if (port.channel && poller.ready(port.channel->fd())) {
      port.channel->receive();
      for (wire::DeviceReply reply; port.channel->take(reply);) on_reply(port, std::move(reply));
      if (!port.channel->open())
        throw handover::DeviceFailure({device}, "died; see whether the host ran out of memory");
    }
    accept_due_replies(port);
    if (port.detector && woke >= port.detector->next_sample()) {
      if (is_changing(device)) port.detector->allow_rewriting(port.state_size);
      port.detector->on_sample(woke, is_at_work(port.pid), activity_of(port.pid));
    }
  }
}

void DeviceBank::on_reply(Port& port, wire::DeviceReply reply) {
  --port.unanswered;
  if (port.answers_until_changed > 0) --port.answers_until_changed;
  port.detector.reset();
  if (port.unanswered > 0) port.await_reply();
  port.pending.push_back(std::move(reply));
  accept_due_replies(port);
}

void DeviceBank::accept_due_replies(Port& port) {
  for (; !port.pending.empty() && since(port.pending.front()) <= now(); port.pending.pop_front()) {
    wire::DeviceReply& reply = port.pending.front();
    if (reply.has_status()) *statuses_.add_devices() = reply.status();
    if (reply.has_loading() && !reply.garbled() && is_news(reply.loading(), port.last_reply.loading())) {
      *loading_.add_devices() = reply.loading();
    }
    port.last_reply = std::move(reply);
  }
}

uint32_t DeviceBank::count_busy() const {
  return static_cast<uint32_t>(std::ranges::count_if(ports_, &Port::busy));
}

std::vector<uint32_t> DeviceBank::hung() const {
  std::vector<uint32_t> devices;
  for (uint32_t device = 0; device < size(); ++device) {
    if (ports_[device].hung()) devices.push_back(device);
  }
  return devices;
}

bool DeviceBank::keeping_up() const {
  return std::ranges::all_of(ports_, [](const Port& port) {
    return port.unanswered == 0 || port.hung() || port.stuck() || (port.detector && port.detector->inactive());
  });
}

uint64_t DeviceBank::digest() const {
  uint64_t sum = 0;
  for (const Port& port : ports_) sum += port.last_reply.digest();
  return sum;
}

Time DeviceBank::all_since() const {
  Time latest;
  for (const Port& port : ports_) latest = std::max(latest, since(port.last_reply));
  return latest;
}

}  // namespace baton::sim
