// Starts and stops the guest's clock, and keeps the devices' times.
#include "simulation/model/guest.h"

#include "hypervisor/device_limits.h"
#include "hypervisor/shape.h"

namespace baton::model {

Guest::Guest(const Environment& environment, const VmName& name, v1::VmSpec spec)
    : environment_(environment), name_(name), machine_(environment.scheduler, std::move(spec)) {}

void Guest::run(std::string_view from) {
  running_ = true;
  devices_ready_at_ = std::max(devices_ready_at_, now()) + hypervisor::resume_time(machine_.spec());
  // Before the guest's clock starts, since a real clock would move on between the two.
  observer().on_run(name_, machine_.snapshot(), from);
  machine_.set_speed(speed_);
}

void Guest::stop(AttemptNumber attempt) {
  running_ = false;
  devices_ready_at_ = std::max(devices_ready_at_, now()) + hypervisor::stop_time(machine_.spec());
  machine_.set_speed(0);
  observer().on_stop(name_, machine_.snapshot(), attempt);
}

void Guest::throttle(uint32_t percent) {
  speed_ = 1 - percent / 100.0;
  if (running_) machine_.set_speed(speed_);
}

void Guest::hang_device(uint64_t which) {
  const size_t devices = hypervisor::devices_of(machine_.spec()).size();
  if (devices != 0 && hangs_++ == 0) silent_device_ = static_cast<uint32_t>(which % devices);
}

void Guest::wake_device() {
  if (hangs_ > 0 && --hangs_ == 0) hung_at_ = kNever;
}

bool Guest::ask_devices() {
  if (hangs_ > 0) hung_at_ = std::min(hung_at_, now() + hypervisor::kDeviceHungAfter);
  return hangs_ == 0;
}

std::vector<uint32_t> Guest::hung() const {
  return now() >= hung_at_ ? std::vector{silent_device_} : std::vector<uint32_t>{};
}

Time Guest::next_change(Time after) const {
  const auto if_ahead = [after](Time time) { return time > after ? time : kNever; };
  return std::min(if_ahead(devices_ready_at_), if_ahead(hung_at_));
}

}  // namespace baton::model
