// Does to the machine what the handover's source asks.
#include "simulation/vm/process/sender.h"

#include "simulation/vm/base/hash.h"

namespace baton::sim {
namespace {

// Guests that have only just arrived have better things to do than free memory.
constexpr Duration kReleaseGrace = 200ms;
// So that little of the record is lost if the process is killed.
constexpr Duration kMostUnrecordedLoss = 100ms;

}  // namespace

Sender::Sender(Machine& machine, hypervisor::AgentLink& agent, bool arrived)
    : machine_(machine), agent_(agent), release_windows_at_(arrived ? now() + kReleaseGrace : kNever) {}

void Sender::open(uint64_t attempt, const vm::BeginPrecopy& begin) {
  // However slow the history is, it has the start of this copy before the start of the next.
  machine_.identity().history.flush();
  attempt_ = attempt;
  begin_ = begin;
  release_windows_at_ = kNever;
  if (migration_ && migration_->name == begin.migration()) {
    migration_->schedule.skip_to(elapsed());
  } else {
    migration_ = {begin.migration(), Schedule(machine_.spec(), machine_.epoch()), now(), machine_.clock().time()};
  }
}

void Sender::close() {
  if (machine_.running()) {
    machine_.set_mode(wire::RUNNING, /*report=*/false);
  } else {
    machine_.run("resume", wire::RUNNING);
  }
  // Until the agent has heard, it may still be sending from them, and the destination would take zeros for damage.
  release_windows_at_ = now() + kReleaseGrace;
}

void Sender::query() {
  wire::DeviceRequest request = machine_.request();
  request.set_report(true);
  machine_.post_to_all(request);
}

Time Sender::stop() {
  machine_.hurry(Haste::kWatchdog);
  const Time stopped_at = machine_.begin_stop();
  record_throttling();
  return stopped_at;
}

void Sender::read(const vm::Read& read) {
  wire::DeviceRequest request = machine_.request();
  for (const vm::Read::Device& device : read.devices()) {
    *request.mutable_read() = device;
    if (device.device() < machine_.devices().size()) machine_.devices().post(device.device(), request);
  }
}

void Sender::throttle(uint32_t percent) {
  // The new speed counts from the clock's last tick.
  if (percent != machine_.clock().throttle_percent()) machine_.catch_up();
  machine_.clock().throttle(percent);
  record_throttling();
}

void Sender::save() {
  const Identity& identity = machine_.identity();
  identity.history.record(now(), "switchover",
                          {identity.vm(),
                           identity.host(),
                           {"attempt", identity.label(attempt_)},
                           {"destination", begin_.destination()},
                           {"protocol", begin_.protocol()}});
  machine_.set_mode(wire::STOP_COPY, /*report=*/false);
}

// The guest and its devices keep the digest as they write, so it is known before anything is read.
std::optional<vm::Stopped> Sender::saved() {
  vm::Stopped stopped;
  stopped.mutable_seal()->set_step(machine_.clock().step());
  stopped.mutable_seal()->set_digest(machine_.digest());
  stopped.set_machine_state(pack(machine_.handover()));
  return stopped;
}

void Sender::provoke(const vm::Provoke& provoke) {
  for (const uint32_t device : provoke.devices()) {
    machine_.apply(migration_->schedule.fire(v1::Regrowth::ACK_IN_FLIGHT, device, elapsed()));
  }
}

void Sender::prepare_to_stop() {
  for (uint32_t device = 0; device < machine_.devices().size(); ++device) {
    machine_.apply(migration_->schedule.fire(v1::Regrowth::PAUSE, device, elapsed()));
  }
}

void Sender::on_gave_up(Time at) {
  // The grant waits for that event.
  agent_.flush();
  const Identity& identity = machine_.identity();
  identity.history.record(at, "gave_up", {identity.vm(), identity.host()});
  machine_.set_mode(wire::STOP, /*report=*/false);
}

void Sender::release_windows() {
  if (release_windows_at_ == kNever) return;
  machine_.state().shared().release_windows();
  // A device that is behind with its requests may yet write to its window.
  release_windows_at_ = machine_.devices().idle() ? kNever : now() + kReleaseGrace;
}

void Sender::on_time(const handover::Source& source) {
  machine_.catch_up();
  if (source.devices_may_regrow()) machine_.apply(migration_->schedule.fire_timers(elapsed(), is_changing()));
  if (machine_.clock().lost() >= kMostUnrecordedLoss) record_throttling();
  if (now() >= release_windows_at_) release_windows();
}

Time Sender::next_wake(const handover::Source& source) const {
  Time wake = std::min(machine_.next_wake(), release_windows_at_);
  if (!source.devices_may_regrow()) return wake;
  const Elapsed due = migration_->schedule.next_due(is_changing());
  if (due.host != Duration::max()) wake = std::min(wake, migration_->began + due.host);
  if (due.guest != Duration::max()) {
    wake = std::min(wake, machine_.clock().when(migration_->began_for_guest + due.guest));
  }
  return wake;
}

Elapsed Sender::elapsed() const {
  return {now() - migration_->began, machine_.clock().time() - migration_->began_for_guest};
}

Schedule::IsChanging Sender::is_changing() const {
  return [&devices = machine_.devices()](uint32_t device) { return devices.is_changing(device); };
}

void Sender::record_throttling() {
  const Duration lost = machine_.clock().take_lost();
  if (lost == Duration::zero()) return;
  const Identity& identity = machine_.identity();
  identity.history.record(
      now(), "throttled",
      {identity.vm(), identity.host(), {"attempt", identity.label(attempt_)}, {"lost_ms", to_seconds(lost) * 1000}});
}

}  // namespace baton::sim
