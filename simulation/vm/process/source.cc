// Carries out a source's commands (proto/baton/vm.proto), and enforces handover rules 3 and 4 whatever the agent does.
#include "simulation/vm/process/source.h"

#include "hypervisor/peer_messages.h"
#include "hypervisor/shape.h"
#include "simulation/vm/base/hash.h"

namespace baton::sim {
namespace {

// Guests that have only just arrived have better things to do than free memory.
constexpr Duration kReleaseGrace = 200ms;
// So that little of the record is lost if the process is killed.
constexpr Duration kMostUnrecordedLoss = 100ms;

Duration time_to_reach(const v1::VmSpec& spec) {
  constexpr Duration kTimeToCallADevice = 10us;
  return hypervisor::time_to_reach_devices(
      spec, spec.behaviour().packed() ? kTimeToCallADevice : hypervisor::kTimeToReachAProcess);
}

// Beside the time that the devices declare, each one's process has to be scheduled, which takes a while on a busy host.
Duration time_to_resume(const v1::VmSpec& spec, Duration budget) {
  const Duration for_processes = spec.behaviour().packed() ? Duration{} : time_to_reach(spec);
  return hypervisor::resume_time(spec) + for_processes + std::min(budget / 3, 15ms + budget / 10);
}

Time time_after(uint64_t us_or_zero) {
  return us_or_zero == 0 ? kNever : now() + from_us(us_or_zero);
}

}  // namespace

Source::Source(Machine& machine, AgentLink& agent, vm::Standing standing)
    : machine_(machine),
      agent_(agent),
      standing_(std::move(standing)),
      renounced_(standing_.arrived_by()),
      release_windows_at_(standing_.arrived_by() != 0 ? now() + kReleaseGrace : kNever) {}

void Source::on_command(const vm::Command& command) {
  // Any amount of time may have passed since the last command, if the process was stopped.
  check_watchdog();
  if (command.has_begin_precopy()) return on_begin_precopy(command.attempt(), command.begin_precopy());
  if (command.has_renounce()) return on_renounce(command.attempt());
  if (phase_ == Phase::kIdle || command.attempt() != attempt_) return;
  if (command.has_throttle()) return on_throttle(command.throttle(), time_after(command.throttle_for_us()));
  if (command.has_pause()) deadline_ = time_after(command.pause().until_deadline_us());
  queued_.push_back(command);
  make_progress();
}

// Goes on with the attempt's commands, in order, as far as it can without waiting for a device.
void Source::make_progress() {
  while (continuation_ ? machine_.devices().idle() : !queued_.empty()) {
    if (continuation_) {
      (this->*std::exchange(continuation_, nullptr))();
    } else {
      const vm::Command command = std::move(queued_.front());
      queued_.pop_front();
      carry_out(command);
    }
    check_watchdog();
  }
}

// A hung device ends the attempt, unless it is too late for that. The guest runs on without the device.
void Source::check_devices() {
  const std::vector<uint32_t> hung = machine_.devices().hung();
  const bool is_news = std::exchange(reported_hung_, hung) != hung;
  const bool ends_attempt = !hung.empty() && tracking() && !given_up();
  if (!is_news && !ends_attempt) return;
  vm::Event event;
  event.mutable_hung();
  event.mutable_faulty_devices()->Assign(hung.begin(), hung.end());
  agent_.tell(ends_attempt ? attempt_ : 0, std::move(event));
  if (!ends_attempt) return;
  // An agent that has said `give_up` listens only for the answer to that.
  if (pause_can_be_undone()) resume();
  end_attempt();
}

void Source::carry_out(const vm::Command& command) {
  switch (command.kind_case()) {
    case vm::Command::kRead:
      return on_read(command.read());
    case vm::Command::kQuery:
      continuation_ = &Source::query_devices;
      return;
    case vm::Command::kProvoke:
      return on_provoke(command.provoke());
    case vm::Command::kPause:
      return on_pause(command.pause());
    case vm::Command::kResume:
      return pause_can_be_undone() ? resume() : void();
    case vm::Command::kStopCopy:
      return on_stop_copy();
    case vm::Command::kGiveUp:
      return on_give_up(command.give_up());
    case vm::Command::kReinstate:
      return on_reinstate();
    default:
      return;
  }
}

void Source::on_begin_precopy(uint64_t attempt, const vm::BeginPrecopy& begin) {
  if (given_up() || attempt <= std::max(attempt_, renounced_)) return;
  end_attempt();
  attempt_ = attempt;
  begin_ = begin;
  phase_ = Phase::kPrecopy;
  release_windows_at_ = kNever;
  if (migration_ && migration_->name == begin.migration()) {
    migration_->schedule.skip_to(elapsed());
  } else {
    migration_ = {begin.migration(), Schedule(machine_.spec(), machine_.epoch()), now(), machine_.clock().time()};
  }
  continuation_ = &Source::start_streams;
  make_progress();
  check_devices();
}

void Source::start_streams() {
  // These are late answers from an earlier attempt.
  machine_.devices().take_statuses();
  machine_.set_mode(wire::PRE_COPY, /*report=*/true);
  continuation_ = &Source::tell_precopying;
}

void Source::tell_precopying() {
  vm::Event event;
  *event.mutable_precopying() = machine_.devices().take_statuses();
  event.set_guest_lost_us(to_us(migration_->guest_lost));
  event.set_time_to_reach_us(to_us(time_to_reach(machine_.spec())));
  agent_.share(attempt_, std::move(event), machine_.state().shared());
}

void Source::on_read(const vm::Read& read) {
  wire::DeviceRequest request = machine_.request();
  for (const vm::Read::Device& device : read.devices()) {
    *request.mutable_read() = device;
    if (device.device() < machine_.devices().size()) machine_.devices().post(device.device(), request);
  }
}

void Source::query_devices() {
  report_devices();
  wire::DeviceRequest request = machine_.request();
  request.set_report(true);
  machine_.post_to_all(request);
  continuation_ = &Source::tell_statuses;
}

void Source::tell_statuses() {
  vm::Event event;
  *event.mutable_devices() = machine_.devices().take_statuses();
  tell(std::move(event));
}

void Source::on_throttle(uint32_t percent, Time until) {
  throttle_ends_ = until;
  machine_.clock().throttle(percent);
  record_throttling();
}

void Source::on_provoke(const vm::Provoke& provoke) {
  if (phase_ == Phase::kPrecopy) {
    for (const uint32_t device : provoke.devices()) {
      machine_.apply(migration_->schedule.fire(v1::Regrowth::ACK_IN_FLIGHT, device, elapsed()));
    }
  }
  continuation_ = &Source::tell_provoked;
}

void Source::tell_provoked() {
  vm::Event event;
  event.mutable_provoked();
  tell(std::move(event));
}

void Source::on_pause(const vm::Pause& pause) {
  if (phase_ != Phase::kPrecopy) return;
  for (uint32_t device = 0; device < machine_.devices().size(); ++device) {
    machine_.apply(migration_->schedule.fire(v1::Regrowth::PAUSE, device, elapsed()));
  }
  // What the devices are still busy with is no part of the pause.
  pause_ = pause;
  continuation_ = &Source::stop_machine;
}

void Source::stop_machine() {
  report_devices();
  const Duration budget = from_us(pause_.budget_us());
  machine_.hurry(Haste::kWatchdog);
  paused_at_ = machine_.begin_stop();
  budget_ends_ = paused_at_ + budget;
  watchdog_ = budget_ends_ - time_to_resume(machine_.spec(), budget) - from_us(pause_.early_us());
  watchdog_ = std::min(watchdog_, deadline_);
  phase_ = Phase::kPaused;
  record_throttling();
  continuation_ = &Source::tell_paused;
}

void Source::tell_paused() {
  machine_.finish_stop();
  vm::Event event;
  *event.mutable_paused() = machine_.devices().take_statuses();
  tell(std::move(event));
}

void Source::on_stop_copy() {
  if (phase_ != Phase::kPaused) return;
  const Identity& identity = machine_.identity();
  identity.history.record(now(), "switchover",
                          {identity.vm(),
                           identity.host(),
                           {"attempt", identity.label(attempt_)},
                           {"destination", begin_.destination()},
                           {"protocol", begin_.protocol()}});
  phase_ = Phase::kStopCopy;
  machine_.set_mode(wire::STOP_COPY, /*report=*/false);
  seal_.set_step(machine_.clock().step());
  seal_.set_digest(machine_.digest());
  vm::Event event;
  *event.mutable_stopped()->mutable_seal() = seal_;
  event.mutable_stopped()->set_machine_state(pack(machine_.handover()));
  tell(std::move(event));
}

void Source::on_give_up(const vm::GiveUp& give_up) {
  if (given_up()) return tell_gave_up();
  if (!pause_can_be_undone()) return;
  const bool sealed = phase_ == Phase::kStopCopy && give_up.seal() == seal_;
  if (!sealed || now() + from_us(give_up.reserve_us()) > budget_ends_) return resume();

  // THE POINT OF NO RETURN. From here only the record of a refusal lets this copy run again.
  phase_ = Phase::kGivenUp;
  standing_.set_gave_up_to(attempt_);
  const Time gave_up_at = now();
  tell_gave_up();
  agent_.flush();
  const Identity& identity = machine_.identity();
  identity.history.record(gave_up_at, "gave_up", {identity.vm(), identity.host()});
  machine_.set_mode(wire::STOP, /*report=*/false);
}

void Source::on_renounce(uint64_t attempt) {
  if (given_up() && attempt >= attempt_) return tell_gave_up();
  if (attempt >= attempt_) end_attempt();
  if (phase_ == Phase::kIdle) release_windows();
  renounced_ = std::max(renounced_, attempt);
  vm::Event event;
  event.mutable_renounced();
  agent_.tell(attempt, std::move(event));
}

void Source::on_reinstate() {
  if (!given_up()) return;
  end_attempt();
  standing_.set_gave_up_to(0);
  vm::Event event;
  *event.mutable_running() = standing_;
  tell(std::move(event));
}

void Source::on_new_agent() {
  reported_hung_.clear();
  check_devices();
}

void Source::on_agent_lost() {
  if (!given_up()) end_attempt();
}

void Source::resume() {
  vm::Event event;
  event.mutable_resumed()->set_attempt_over(phase_ == Phase::kStopCopy);
  if (phase_ == Phase::kStopCopy) {
    end_attempt();
  } else {
    if (machine_.stopping()) continuation_ = nullptr;
    undo_pause(wire::PRE_COPY);
    phase_ = Phase::kPrecopy;
  }
  tell(std::move(event));
}

void Source::undo_pause(wire::Mode mode) {
  machine_.run("resume", mode);
  migration_->guest_lost += std::min(now(), budget_ends_) - paused_at_;
}

// Leaves the VM running, with nothing of the attempt left.
void Source::end_attempt() {
  if (phase_ == Phase::kIdle) return;
  continuation_ = nullptr;
  queued_.clear();
  if (machine_.running()) {
    machine_.set_mode(wire::RUNNING, /*report=*/false);
  } else {
    undo_pause(wire::RUNNING);
    standing_.set_from("resume");
  }
  on_throttle(0);
  phase_ = Phase::kIdle;
  renounced_ = std::max(renounced_, attempt_);
  // Until the agent has heard, it may still be sending from them, and the destination would take zeros for damage.
  release_windows_at_ = now() + kReleaseGrace;
}

void Source::release_windows() {
  if (release_windows_at_ == kNever) return;
  machine_.state().shared().release_windows();
  // A device that is behind with its requests may yet write to its window.
  release_windows_at_ = machine_.devices().idle() ? kNever : now() + kReleaseGrace;
}

void Source::check_watchdog() {
  if (pause_can_be_undone() && now() >= watchdog_) resume();
}

void Source::on_time() {
  check_watchdog();
  make_progress();
  check_devices();
  machine_.catch_up();
  if (now() >= throttle_ends_) on_throttle(0);
  // More work for the devices could keep a command waiting for ever.
  if (phase_ == Phase::kPrecopy && !continuation_)
    machine_.apply(migration_->schedule.fire_timers(elapsed(), is_changing()));
  if (machine_.clock().lost() >= kMostUnrecordedLoss) record_throttling();
  if (now() >= release_windows_at_) release_windows();
}

Time Source::next_wake() const {
  // An audit or a checkpoint may have collected the replies that a command was waiting for.
  if (continuation_ && machine_.devices().idle()) return now();
  if (pause_can_be_undone()) return watchdog_;
  Time wake = std::min({machine_.next_wake(), release_windows_at_, throttle_ends_});
  if (phase_ != Phase::kPrecopy || continuation_) return wake;
  const Elapsed due = migration_->schedule.next_due(is_changing());
  if (due.host != Duration::max()) wake = std::min(wake, migration_->began + due.host);
  if (due.guest != Duration::max()) {
    wake = std::min(wake, machine_.clock().when(migration_->began_for_guest + due.guest));
  }
  return wake;
}

Elapsed Source::elapsed() const {
  return {now() - migration_->began, machine_.clock().time() - migration_->began_for_guest};
}

Schedule::IsChanging Source::is_changing() const {
  return [&devices = machine_.devices()](uint32_t device) { return devices.is_changing(device); };
}

void Source::record_throttling() {
  const Duration lost = machine_.clock().take_lost();
  if (lost == Duration::zero()) return;
  migration_->guest_lost += lost;
  const Identity& identity = machine_.identity();
  identity.history.record(
      now(), "throttled",
      {identity.vm(), identity.host(), {"attempt", identity.label(attempt_)}, {"lost_ms", to_seconds(lost) * 1000}});
}

void Source::report_devices() {
  // They are part of that command's answer.
  if (continuation_) return;
  vm::Devices statuses = machine_.devices().take_statuses();
  if (statuses.devices().empty() || !tracking()) return;
  vm::Event event;
  *event.mutable_devices() = std::move(statuses);
  agent_.tell(attempt_, std::move(event));
}

// The agent hears of things in the order in which they happened.
void Source::tell(vm::Event event) {
  report_devices();
  agent_.tell(attempt_, std::move(event));
}

void Source::tell_gave_up() {
  vm::Event event;
  *event.mutable_gave_up() = seal_;
  tell(std::move(event));
}

}  // namespace baton::sim
