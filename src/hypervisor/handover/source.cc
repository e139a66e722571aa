// Carries out a source's commands (proto/baton/vm.proto), and enforces handover rules 3 and 4 whatever the agent does.
#include "hypervisor/handover/source.h"

#include <system_error>

#include "hypervisor/peer_messages.h"

namespace baton::handover {
namespace {

constexpr uint32_t kMostThrottlePercent = 99;
constexpr const char* kClaimIsLost = "the guest is suspended, since another process holds the VM's claim";

// Beside the time that resuming takes, the watchdog has to be scheduled, which takes a while on a busy host.
Duration watchdog_margin(Duration budget) {
  return std::min(budget / 3, 15ms + budget / 10);
}

Time time_after(Time now, uint64_t us_or_zero) {
  return us_or_zero == 0 ? kNever : now + from_us(us_or_zero);
}

}  // namespace

Source::Source(Backend& backend, Outbox& outbox, vm::Standing& standing)
    : backend_(backend),
      sender_(backend.sender()),
      outbox_(outbox),
      standing_(standing),
      renounced_(standing.arrived_by()) {}

void Source::on_command(const vm::Command& command) {
  // Any amount of time may have passed since the last command, if the process was stopped.
  check_watchdog();
  if (command.has_begin_precopy()) return on_begin_precopy(command.attempt(), command.begin_precopy());
  if (command.has_renounce()) return on_renounce(command.attempt());
  if (command.has_suspend()) return on_suspend(command.suspend());
  if (phase_ == Phase::kIdle || command.attempt() != attempt_) return;
  if (command.has_throttle()) return on_throttle(command.throttle(), time_after(now(), command.throttle_for_us()));
  if (command.has_pause()) deadline_ = time_after(now(), command.pause().until_deadline_us());
  queued_.push_back(command);
  make_progress();
}

// Goes on with the attempt's commands, in order, as far as it can without waiting for the backend.
void Source::make_progress() {
  while (continuation_ ? backend_is_idle() : !queued_.empty()) {
    take_step();
    check_watchdog();
  }
}

void Source::take_step() try {
  if (continuation_) return (this->*std::exchange(continuation_, nullptr))();
  const vm::Command command = std::move(queued_.front());
  queued_.pop_front();
  carry_out(command);
} catch (const std::system_error& error) {
  if (!tracking() || given_up()) throw;
  // The guest needs none of the descriptors or threads that the host is short of.
  fail_attempt(error.what());
}

// A hung device ends the attempt, unless it is too late for that. The guest runs on without the device.
void Source::check_devices() {
  const std::vector<uint32_t> hung = sender_.hung();
  const bool is_news = std::exchange(reported_hung_, hung) != hung;
  const bool ends_attempt = !hung.empty() && tracking() && !given_up();
  if (!is_news && !ends_attempt) return;
  vm::Event event;
  event.mutable_hung();
  event.mutable_faulty_devices()->Assign(hung.begin(), hung.end());
  outbox_.tell(ends_attempt ? attempt_ : 0, std::move(event));
  if (ends_attempt) abandon_attempt();
}

void Source::check_backend() {
  if (!tracking() || given_up()) return;
  if (std::string trouble = sender_.trouble(); !trouble.empty()) fail_attempt(std::move(trouble));
}

void Source::fail_attempt(std::string trouble) {
  vm::Event event;
  event.set_failed(std::move(trouble));
  event.set_remedy(sender_.remedy());
  for (const uint32_t device : sender_.troubled_devices()) event.add_faulty_devices(device);
  outbox_.tell(attempt_, std::move(event));
  abandon_attempt();
}

void Source::abandon_attempt() {
  // An agent that has said `give_up` listens only for the answer to that.
  if (pause_can_be_undone()) resume();
  end_attempt();
}

void Source::carry_out(const vm::Command& command) {
  switch (command.kind_case()) {
    case vm::Command::kRead:
      return sender_.read(command.read());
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
  if (given_up() || attempt <= newest_attempt()) return;
  if (standing_.suspended()) return refuse_attempt(attempt);
  end_attempt();
  attempt_ = attempt;
  enter(Phase::kPrecopy);
  if (std::exchange(migration_, begin.migration()) != begin.migration()) {
    guest_lost_ = {};
    guest_stopped_ = false;
  }
  sender_.open(attempt, begin);
  continuation_ = &Source::start_streams;
  make_progress();
  check_devices();
}

void Source::start_streams() {
  // These are late answers from an earlier attempt.
  sender_.take_statuses();
  sender_.start_streams();
  continuation_ = &Source::tell_precopying;
}

void Source::tell_precopying() {
  count_loss();
  vm::Event event;
  *event.mutable_precopying() = sender_.take_statuses();
  event.set_guest_lost_us(to_us(guest_lost_));
  event.set_time_to_reach_us(to_us(sender_.time_to_reach()));
  tell(std::move(event));
}

void Source::query_devices() {
  report_devices();
  sender_.query();
  continuation_ = &Source::tell_statuses;
}

void Source::tell_statuses() {
  vm::Event event;
  *event.mutable_devices() = sender_.take_statuses();
  tell(std::move(event));
}

void Source::on_throttle(uint32_t percent, Time until) {
  count_loss();
  throttle_percent_ = std::min(percent, kMostThrottlePercent);
  throttle_ends_ = until;
  sender_.throttle(throttle_percent_);
}

void Source::on_provoke(const vm::Provoke& provoke) {
  if (phase_ == Phase::kPrecopy) sender_.provoke(provoke);
  continuation_ = &Source::tell_provoked;
}

void Source::tell_provoked() {
  vm::Event event;
  event.mutable_provoked();
  tell(std::move(event));
}

void Source::on_pause(const vm::Pause& pause) {
  if (phase_ != Phase::kPrecopy) return;
  sender_.prepare_to_stop();
  // What the backend is still busy with is no part of the pause.
  pause_ = pause;
  continuation_ = &Source::stop_guest;
}

void Source::stop_guest() {
  report_devices();
  enter(Phase::kPaused);
  guest_stopped_ = true;
  seal_.reset();
  paused_at_ = loss_counted_to_ = sender_.stop();
  const Duration budget = from_us(pause_.budget_us());
  budget_ends_ = paused_at_ + budget;
  watchdog_ = budget_ends_ - sender_.time_to_resume() - watchdog_margin(budget) - from_us(pause_.early_us());
  watchdog_ = std::min(watchdog_, deadline_);
  continuation_ = &Source::tell_paused;
}

void Source::tell_paused() {
  sender_.on_stopped();
  vm::Event event;
  *event.mutable_paused() = sender_.take_statuses();
  tell(std::move(event));
}

void Source::on_stop_copy() {
  if (phase_ != Phase::kPaused) return;
  enter(Phase::kStopCopy);
  sender_.save();
  check_saved();
}

void Source::check_saved() {
  if (phase_ != Phase::kStopCopy || seal_) return;
  std::optional<vm::Stopped> stopped = sender_.saved();
  if (!stopped) return;
  seal_ = stopped->seal();
  vm::Event event;
  *event.mutable_stopped() = std::move(*stopped);
  tell(std::move(event));
}

void Source::on_give_up(const vm::GiveUp& give_up) {
  if (given_up()) return tell_gave_up();
  if (!pause_can_be_undone()) return;
  if (give_up.seal() != seal_ || now() + from_us(give_up.reserve_us()) > budget_ends_) return resume();

  // THE POINT OF NO RETURN. From here only the record of a refusal lets this copy run again.
  enter(Phase::kGivenUp);
  standing_.set_gave_up_to(attempt_);
  const Time gave_up_at = now();
  tell_gave_up();
  sender_.on_gave_up(gave_up_at);
}

void Source::on_renounce(uint64_t attempt) {
  if (given_up() && attempt >= attempt_) return tell_gave_up();
  if (attempt >= attempt_) end_attempt();
  if (phase_ == Phase::kIdle) sender_.on_renounced();
  renounced_ = std::max(renounced_, attempt);
  vm::Event event;
  event.mutable_renounced();
  outbox_.tell(attempt, std::move(event));
}

void Source::on_reinstate() {
  if (!given_up()) return;
  end_attempt();
  standing_.set_gave_up_to(0);
  vm::Event event;
  *event.mutable_running() = standing_;
  tell(std::move(event));
}

void Source::on_suspend(bool suspend) {
  if (given_up() || suspend == standing_.suspended()) return;
  if (tracking()) fail_attempt(kClaimIsLost);
  standing_.set_suspended(suspend);
  continuation_ = suspend ? &Source::finish_suspending : nullptr;
  suspend ? sender_.suspend() : sender_.close();
}

void Source::finish_suspending() {
  sender_.on_stopped();
}

void Source::refuse_attempt(uint64_t attempt) {
  vm::Event event;
  event.set_failed(kClaimIsLost);
  event.set_remedy("see \"A VM waits for its claim\" in the runbook");
  outbox_.tell(attempt, std::move(event));
}

void Source::on_agent_lost() {
  if (!given_up()) end_attempt();
}

void Source::on_new_agent() {
  reported_hung_.clear();
  check_devices();
}

void Source::resume() {
  vm::Event event;
  event.mutable_resumed()->set_attempt_over(phase_ == Phase::kStopCopy);
  if (phase_ == Phase::kStopCopy) {
    end_attempt();
  } else {
    if (continuation_ == &Source::tell_paused) continuation_ = nullptr;
    enter(Phase::kPrecopy);
    sender_.resume();
    count_loss();
  }
  tell(std::move(event));
}

// Leaves the VM running, with nothing of the attempt left.
void Source::end_attempt() {
  if (phase_ == Phase::kIdle) return;
  if (phase_ != Phase::kPrecopy) standing_.set_from("resume");
  enter(Phase::kIdle);
  renounced_ = std::max(renounced_, attempt_);
  continuation_ = nullptr;
  queued_.clear();
  sender_.close();
  on_throttle(0);
}

void Source::enter(Phase phase) {
  count_loss();
  phase_ = phase;
}

// What a pause lasts beyond its budget is the doing of a host that stood still, and is not counted.
void Source::count_loss() {
  const Time to = now();
  const Time from = std::exchange(loss_counted_to_, to);
  if (!guest_stopped_) {
    guest_lost_ += scaled(to - from, throttle_percent_ / 100.0);
    return;
  }
  guest_lost_ += std::min(to, budget_ends_) - std::min(from, budget_ends_);
  guest_stopped_ = phase_ >= Phase::kPaused || backend_.starting();
}

void Source::check_watchdog() {
  if (pause_can_be_undone() && now() >= watchdog_) resume();
}

void Source::on_time() {
  if (guest_stopped_) count_loss();
  check_watchdog();
  check_saved();
  make_progress();
  check_devices();
  check_backend();
  if (now() >= throttle_ends_) on_throttle(0);
}

Time Source::next_wake() const {
  // The backend may have finished since on_time(), in the course of other work.
  if (continuation_ && backend_is_idle()) return now();
  return pause_can_be_undone() ? watchdog_ : throttle_ends_;
}

void Source::report_devices() {
  // They are part of that command's answer.
  if (continuation_) return;
  vm::Devices statuses = sender_.take_statuses();
  if (statuses.devices().empty() || !tracking()) return;
  vm::Event event;
  *event.mutable_devices() = std::move(statuses);
  outbox_.tell(attempt_, std::move(event));
}

// The agent hears of things in the order in which they happened.
void Source::tell(vm::Event event) {
  report_devices();
  outbox_.tell(attempt_, std::move(event));
}

void Source::tell_gave_up() {
  vm::Event event;
  *event.mutable_gave_up() = seal_.value();
  tell(std::move(event));
}

}  // namespace baton::handover
