// Does to a byte-free guest what the handover's source asks.
#include "simulation/model/sender.h"

namespace baton::model {

void Sender::open(uint64_t attempt, const vm::BeginPrecopy& begin) {
  attempt_ = AttemptNumber{attempt};
  if (schedule_ && schedule_->migration() == begin.migration()) {
    schedule_->skip_timers();
  } else {
    schedule_ = std::make_unique<Schedule>(guest_.environment().scheduler, guest_.machine(), begin.migration());
  }
}

void Sender::close() {
  if (!guest_.running()) resume();
}

void Sender::start_streams() {
  outgoing_ =
      std::make_unique<Outgoing>(guest_.machine(), attempt_, guest_.environment().options.largest_device_window);
  for (uint32_t device = 0; device < outgoing_->devices().size(); ++device) {
    guest_.observer().on_declare(guest_.name(), device, outgoing_->devices()[device].generation());
  }
  query();
}

void Sender::query() {
  ask([this] {
    for (uint32_t device = 0; device < outgoing_->devices().size(); ++device) report(device);
  });
}

Time Sender::stop() {
  const Time now = guest_.now();
  guest_.stop(attempt_);
  query();
  return now;
}

void Sender::read(const vm::Read& read) {
  if (asked_.empty() && guest_.ask_devices()) return read_now(read);
  ask([this, read] { read_now(read); });
}

void Sender::read_now(const vm::Read& read) {
  for (const vm::Read::Device& request : read.devices()) {
    if (request.device() >= outgoing_->devices().size()) return guest_.misuse("a device was read that the VM lacks");
    outgoing_->devices()[request.device()].read(request);
    report(request.device()).set_read(true);
  }
}

void Sender::save() {
  guest_.observer().on_switchover(guest_.name(), attempt_);
  token_sum_ = outgoing_->stop();
}

std::optional<vm::Stopped> Sender::saved() {
  MachineState state = guest_.machine().save();
  state.set_token_sum(token_sum_);
  vm::Stopped stopped;
  *stopped.mutable_seal() = guest_.machine().seal();
  stopped.set_machine_state(state.SerializeAsString());
  return stopped;
}

void Sender::provoke(const vm::Provoke& provoke) {
  for (const uint32_t device : provoke.devices()) apply(schedule_->fire(v1::Regrowth::ACK_IN_FLIGHT, device));
}

void Sender::prepare_to_stop() {
  for (uint32_t device = 0; device < outgoing_->devices().size(); ++device) {
    apply(schedule_->fire(v1::Regrowth::PAUSE, device));
  }
}

void Sender::ask(std::function<void()> request) {
  asked_.push_back(std::move(request));
  work();
}

void Sender::work() {
  if (asked_.empty() || !guest_.ask_devices()) return;
  for (const auto& request : std::exchange(asked_, {})) request();
}

void Sender::apply(const std::vector<Firing>& firings) {
  Machine& machine = guest_.machine();
  for (const auto& [kind, number, bytes] : firings) {
    Device& device = outgoing_->devices()[number];
    switch (kind) {
      case Firing::Kind::kRegrow:
        machine.regrow(number, bytes);
        device.on_regrowth(bytes);
        guest_.observer().on_declare(guest_.name(), number, device.generation());
        break;
      case Firing::Kind::kShrinkInitial:
        machine.shrink(number, bytes);
        device.on_initial_shrink(bytes);
        break;
      case Firing::Kind::kShrinkBulk:
        machine.shrink(number, {});
        device.shrink_bulk(bytes);
        break;
    }
    on_input_();
  }
  for (const Firing& firing : firings) report(firing.device);
}

vm::DeviceStatus& Sender::report(uint32_t device) {
  vm::DeviceStatus& status = *statuses_.add_devices() = outgoing_->devices()[device].status();
  if (const auto& distort = guest_.environment().options.distort) distort(guest_.name(), status);
  return status;
}

}  // namespace baton::model
