// A byte-free VM's process as the source of an attempt.
#include "base/check.h"
#include "hypervisor/shape.h"
#include "simulation/model/process.h"

namespace baton::model {
namespace {

// The watchdog leaves this much of the budget, beside the devices' time to resume, unless the budget is very short.
constexpr Duration kWatchdogMargin = 10ms;

}  // namespace

Payload Process::payload(const peer::Chunk& chunk) const {
  std::optional<Payload> payload = outgoing_ ? outgoing_->payload(chunk) : std::nullopt;
  if (!payload) misuse("a chunk was sent that the source does not hold");
  return std::move(payload).value_or(Payload{});
}

hypervisor::DirtyLog& Process::dirty_log() {
  BATON_CHECK(outgoing_);
  return outgoing_->memory();
}

void Process::on_begin_precopy(AttemptNumber attempt, const vm::BeginPrecopy& begin) {
  if (state_ == State::kEmpty || state_ == State::kIncoming || state_ == State::kGivenUp) return;
  if (attempt <= std::max(renounced_, attempt_)) return;
  end_attempt();
  attempt_ = attempt;
  if (schedule_ && schedule_->migration() == begin.migration()) {
    schedule_->skip_timers();
  } else {
    schedule_ = std::make_unique<Schedule>(host_.environment().scheduler, *machine_, begin.migration());
    guest_lost_ = {};
  }
  outgoing_ = std::make_unique<Outgoing>(*machine_, attempt, options().largest_device_window);
  for (uint32_t device = 0; device < outgoing_->devices().size(); ++device) {
    observer().on_declare(name_, device, outgoing_->devices()[device].generation());
  }
  vm::Event answer = event();
  add_all_statuses(*answer.mutable_precopying());
  answer.set_guest_lost_us(to_us(guest_lost_));
  tell(std::move(answer));
  regrow_on_time();
}

void Process::on_read(const vm::Read& read) {
  vm::Event answer = event();
  vm::Devices& statuses = *answer.mutable_devices();
  for (const vm::Read::Device& request : read.devices()) {
    if (request.device() >= outgoing_->devices().size()) return misuse("a device was read that the VM lacks");
    outgoing_->devices()[request.device()].read(request);
    add_status(request.device(), statuses);
    statuses.mutable_devices()->rbegin()->set_read(true);
  }
  tell(std::move(answer));
}

// Call before the guest's speed changes.
void Process::count_loss() {
  const Time from = std::exchange(loss_counted_to_, now());
  if (state_ == State::kRunning) {
    guest_lost_ += scaled(now() - from, throttle_percent_ / 100.0);
  } else if (from < budget_ends_) {
    guest_lost_ += std::min(now(), budget_ends_) - from;
  }
}

void Process::on_throttle(uint32_t percent, Time until) {
  count_loss();
  throttle_ends_ = until;
  wake_at(until);
  throttle_percent_ = std::min(percent, 99U);
  if (state_ != State::kRunning) return;
  machine_->set_speed(1 - throttle_percent_ / 100.0);
  regrow_on_time();
}

void Process::on_pause(const vm::Pause& pause) {
  if (state_ != State::kRunning) return;
  for (uint32_t device = 0; device < outgoing_->devices().size(); ++device) {
    apply(schedule_->fire(v1::Regrowth::PAUSE, device));
  }
  count_loss();
  state_ = State::kPaused;
  machine_->set_speed(0);
  observer().on_stop(name_, machine_->snapshot(), attempt_);
  const Duration budget = from_us(pause.budget_us());
  budget_ends_ = now() + budget;
  const Duration margin = std::min(kWatchdogMargin, budget / 10) + from_us(pause.early_us());
  resume_by_ = now() + std::max(budget - margin - hypervisor::resume_time(machine_->spec()), Duration::zero());
  resume_by_ = std::min(resume_by_, time_after(pause.until_deadline_us()));
  occupy_devices(hypervisor::stop_time(machine_->spec()));
  wake_at(resume_by_);
  vm::Event answer = event();
  add_all_statuses(*answer.mutable_paused());
  tell(std::move(answer));
}

void Process::on_stop_copy() {
  if (state_ != State::kPaused) return;
  state_ = State::kStopped;
  observer().on_switchover(name_, attempt_);
  MachineState saved = machine_->save();
  saved.set_token_sum(outgoing_->stop());
  vm::Event answer = event();
  *answer.mutable_stopped()->mutable_seal() = seal();
  answer.mutable_stopped()->set_machine_state(saved.SerializeAsString());
  tell(std::move(answer));
}

void Process::on_give_up(const vm::GiveUp& give_up) {
  if (state_ != State::kGivenUp) {
    const bool same_pause = state_ == State::kStopped && give_up.seal() == seal();
    if (!same_pause || now() + from_us(give_up.reserve_us()) > budget_ends_) return undo_pause();
    state_ = State::kGivenUp;
    resume_by_ = kNever;
  }
  vm::Event answer = event();
  *answer.mutable_gave_up() = seal();
  tell(std::move(answer));
}

void Process::on_renounce(AttemptNumber attempt) {
  if (state_ == State::kEmpty || state_ == State::kIncoming) return;
  vm::Event answer = event();
  if (state_ == State::kGivenUp && attempt >= attempt_) {
    *answer.mutable_gave_up() = seal();
  } else {
    if (attempt >= attempt_) end_attempt();
    renounced_ = std::max(renounced_, attempt);
    answer.set_attempt(attempt.value);
    answer.mutable_renounced();
  }
  tell(std::move(answer));
}

void Process::on_reinstate() {
  if (state_ != State::kGivenUp) return;
  end_attempt();
  tell_running(renounced_);
}

void Process::on_provoke(const vm::Provoke& provoke) {
  for (const uint32_t device : provoke.devices()) {
    if (state_ == State::kRunning) apply_and_tell(schedule_->fire(v1::Regrowth::ACK_IN_FLIGHT, device));
  }
  vm::Event answer = event();
  answer.mutable_provoked();
  tell(std::move(answer));
}

void Process::undo_pause() {
  if (state_ != State::kPaused && state_ != State::kStopped) return;
  count_loss();
  vm::Event answer = event();
  answer.mutable_resumed()->set_attempt_over(state_ == State::kStopped);
  state_ == State::kStopped ? end_attempt() : run("resume");
  tell(std::move(answer));
  regrow_on_time();
}

void Process::end_attempt() {
  count_loss();
  queued_.clear();
  hung_at_ = kNever;
  renounced_ = std::max(renounced_, std::exchange(attempt_, {}));
  throttle_percent_ = 0;
  throttle_ends_ = kNever;
  state_ == State::kRunning ? machine_->set_speed(1) : run("resume");
}

void Process::regrow_on_time() {
  if (state_ != State::kRunning || attempt_.value == 0) return;
  apply_and_tell(schedule_->fire_timers());
  wake_at(schedule_->next());
}

void Process::apply(const std::vector<Firing>& firings) {
  for (const auto& [kind, number, bytes] : firings) {
    Device& device = outgoing_->devices()[number];
    switch (kind) {
      case Firing::Kind::kRegrow:
        machine_->regrow(number, bytes);
        device.on_regrowth(bytes);
        observer().on_declare(name_, number, device.generation());
        break;
      case Firing::Kind::kShrinkInitial:
        machine_->shrink(number, bytes);
        device.on_initial_shrink(bytes);
        break;
      case Firing::Kind::kShrinkBulk:
        machine_->shrink(number, {});
        device.shrink_bulk(bytes);
        break;
    }
    after_input();
  }
}

void Process::apply_and_tell(const std::vector<Firing>& firings) {
  if (firings.empty()) return;
  apply(firings);
  vm::Event news = event();
  for (const Firing& firing : firings) add_status(firing.device, *news.mutable_devices());
  tell(std::move(news));
}

void Process::add_status(uint32_t device, vm::Devices& to) {
  vm::DeviceStatus& status = *to.add_devices() = outgoing_->devices()[device].status();
  if (options().distort) options().distort(name_, status);
}

void Process::add_all_statuses(vm::Devices& to) {
  for (uint32_t device = 0; device < outgoing_->devices().size(); ++device) add_status(device, to);
}

}  // namespace baton::model
