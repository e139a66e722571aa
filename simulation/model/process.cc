// The life of a byte-free VM's process: starting, inputs and their journal, timers, and the loss of its agent.
#include "simulation/model/process.h"

#include "hypervisor/device_limits.h"
#include "hypervisor/shape.h"

namespace baton::model {
namespace {

constexpr Duration kRepeatAppendEvery = 500ms;

}  // namespace

void Process::on_command(const vm::Command& command) {
  if (!waits_for_device(command)) return carry_out(command);
  queued_.push_back(command);
  await_device();
}

bool Process::waits_for_device(const vm::Command& command) const {
  if (hangs_ == 0 || state_ == State::kDead || state_ == State::kGivenUp) return false;
  if (command.has_begin_precopy()) return AttemptNumber{command.attempt()} > std::max(renounced_, attempt_);
  if (command.has_renounce() || command.has_throttle() || command.has_ping()) return false;
  if (command.attempt() == 0 || !attempt_.is(command.attempt())) return false;
  return !queued_.empty() || command.has_read() || command.has_query() || command.has_provoke() ||
         command.has_pause() || command.has_load() || command.has_verify();
}

void Process::await_device() {
  hung_at_ = std::min(hung_at_, now() + hypervisor::kDeviceHungAfter);
  wake_at(hung_at_);
}

void Process::hang_device(uint64_t which) {
  const size_t devices = machine_ ? hypervisor::devices_of(machine_->spec()).size() : 0;
  if (devices != 0 && hangs_++ == 0) silent_device_ = static_cast<uint32_t>(which % devices);
}

void Process::wake_device() {
  if (hangs_ == 0 || --hangs_ > 0) return;
  hung_at_ = kNever;
  if (now() >= resume_by_ && state_ != State::kDead) undo_pause();
  for (const vm::Command& command : std::exchange(queued_, {})) carry_out(command);
  if (state_ == State::kIncoming) load();
}

void Process::on_device_hung() {
  hung_at_ = kNever;
  vm::Event report = event();
  report.add_faulty_devices(silent_device_);
  if (state_ == State::kIncoming) {
    report.set_failed("device " + std::to_string(silent_device_) + " hung while loading");
    tell(std::move(report));
    return host_.kill(name_);
  }
  if (queued_.empty()) return;
  const AttemptNumber attempt{queued_.back().attempt()};
  report.set_attempt(attempt.value);
  report.mutable_hung();
  tell(std::move(report));
  undo_pause();
  end_attempt();
  renounced_ = std::max(renounced_, attempt);
}

void Process::carry_out(const vm::Command& command) {
  if (state_ == State::kDead) return;
  const AttemptNumber attempt{command.attempt()};
  switch (command.kind_case()) {
    case vm::Command::kStart:
      return on_start(command.start());
    case vm::Command::kAppended:
      return on_appended(command.appended());
    case vm::Command::kDescribe:
      return on_describe();
    case vm::Command::kCheckpoint:
      return on_checkpoint(Bytes{command.checkpoint().bytes()});
    case vm::Command::kBeginPrecopy:
      return on_begin_precopy(attempt, command.begin_precopy());
    case vm::Command::kRenounce:
      return on_renounce(attempt);
    case vm::Command::kReceive:
      return on_receive(attempt, command.receive());
    default:
      if (attempt == attempt_ && attempt.value != 0) on_attempt_command(command);
  }
}

void Process::on_attempt_command(const vm::Command& command) {
  if (state_ == State::kIncoming) {
    if (command.has_load()) on_load(command.load());
    if (command.has_verify()) on_verify(command.verify());
    if (command.has_run()) on_run(command.run());
    if (command.has_catch_up()) on_catch_up();
    if (command.has_ping()) on_ping();
    return;
  }
  switch (command.kind_case()) {
    case vm::Command::kRead:
      return on_read(command.read());
    case vm::Command::kQuery: {
      vm::Event answer = event();
      add_all_statuses(*answer.mutable_devices());
      return tell(std::move(answer));
    }
    case vm::Command::kThrottle:
      return on_throttle(command.throttle(), time_after(command.throttle_for_us()));
    case vm::Command::kPause:
      return on_pause(command.pause());
    case vm::Command::kResume:
      return undo_pause();
    case vm::Command::kStopCopy:
      return on_stop_copy();
    case vm::Command::kGiveUp:
      return on_give_up(command.give_up());
    case vm::Command::kReinstate:
      return on_reinstate();
    case vm::Command::kProvoke:
      return on_provoke(command.provoke());
    default:
      return misuse("a source was sent a destination's command");
  }
}

void Process::on_agent_lost() {
  held_events_.clear();
  if (state_ == State::kEmpty || state_ == State::kIncoming) return host_.kill(name_);
  if (state_ != State::kGivenUp && state_ != State::kDead) end_attempt();
}

void Process::on_agent_found() {
  if (state_ == State::kDead) return;
  vm::Event found = event();
  *found.mutable_found() = standing();
  tell(std::move(found));
  append();
}

void Process::die() {
  if (std::exchange(state_, State::kDead) == State::kDead) return;
  if (machine_) machine_->set_speed(0);
  observer().on_exit(name_);
}

bool Process::write(uint64_t value) {
  if (state_ != State::kRunning) return false;
  machine_->write(value);
  if (outgoing_) outgoing_->memory().on_write();
  after_input();
  return true;
}

void Process::on_start(const vm::Start& start) {
  if (!build(start.spec(), start.epoch())) return;
  identity_ = start.identity();
  if (!machine_->replay(start.journal())) {
    misuse("it was started with a journal that has a gap");
    return fail("its journal has a gap");
  }
  run(start.first_boot() ? "boot" : host_.has_checkpoint(name_) ? "checkpoint" : "replay");
  // Reads are now answered from all that the journal holds, even if its writers never heard so.
  observer().on_confirmed(name_, machine_->durable());
  tell_running({});
}

void Process::on_appended(const journal::Appended& appended) {
  if (!machine_ || appended.epoch() != epoch_ || !appended.owner()) return;
  if (appended.may_have_shrunk() && appended.length() < machine_->durable()) {
    machine_->set_durable(appended.length());
    return append();
  }
  if (appended.length() <= machine_->durable()) return;
  if (appended.length() > machine_->snapshot().sequence) return misuse("its journal holds inputs that it never had");
  machine_->set_durable(appended.length());
  observer().on_confirmed(name_, appended.length());
  append();
}

void Process::on_describe() {
  vm::Event answer;
  vm::Description& description = *answer.mutable_described();
  *description.mutable_spec() = machine_->spec();
  description.set_newest_attempt(std::max(renounced_, attempt_).value);
  *description.mutable_snapshot() = machine_->unappended();
  description.mutable_snapshot()->set_compacts(true);
  tell(std::move(answer));
}

void Process::on_checkpoint(Bytes allowed) {
  if (state_ != State::kRunning) return;
  checkpoint_written_ += allowed;
  if (checkpoint_written_ < hypervisor::state_size(machine_->spec())) return;
  checkpoint_written_ = {};
  host_.keep_checkpoint(name_);
  vm::Event written;
  written.set_checkpointed("");
  tell(std::move(written));
}

bool Process::build(const v1::VmSpec& spec, uint64_t epoch) {
  if (state_ != State::kEmpty) {
    misuse("a process that already holds a VM was given another");
    return false;
  }
  if (options().out_of_memory && options().out_of_memory(name_)) {
    fail("cannot allocate " + to_string(hypervisor::state_size(spec)) + "; free some memory on this host");
    return false;
  }
  machine_.emplace(host_.environment().scheduler, spec);
  epoch_ = epoch;
  return true;
}

void Process::run(const char* from) {
  state_ = State::kRunning;
  from_ = from;
  resume_by_ = kNever;
  occupy_devices(hypervisor::resume_time(machine_->spec()));
  // Before the guest's clock starts, since a real clock would move on between the two.
  observer().on_run(name_, machine_->snapshot(), from);
  machine_->set_speed(1 - throttle_percent_ / 100.0);
}

void Process::after_input() {
  observer().on_input(name_, machine_->snapshot());
  if (repeat_append_at_ == kNever) append();
}

void Process::append() {
  repeat_append_at_ = kNever;
  if (machine_->all_durable()) return;
  vm::Event request;
  request.mutable_append()->set_epoch(epoch_);
  *request.mutable_append()->mutable_entry() = machine_->unappended();
  tell(std::move(request));
  repeat_append_at_ = now() + kRepeatAppendEvery;
  wake_at(repeat_append_at_);
}

void Process::wake_at(Time time) {
  if (time >= wake_at_) return;
  wake_at_ = time;
  host_.environment().scheduler.at(time, [process = weak_from_this(), time] {
    const auto self = process.lock();
    if (self && self->wake_at_ == time && self->state_ != State::kDead) self->on_wake();
  });
}

void Process::on_wake() {
  wake_at_ = kNever;
  tell_held_events();
  if (now() >= resume_by_) undo_pause();
  if (now() >= hung_at_) on_device_hung();
  if (state_ == State::kDead) return;
  if (now() >= throttle_ends_) on_throttle(0);
  if (now() >= repeat_append_at_) append();
  if (state_ == State::kIncoming) load();
  regrow_on_time();
  wake_at(std::min({resume_by_, repeat_append_at_, hung_at_, throttle_ends_}));
}

void Process::fail(const std::string& why, bool corrupt) {
  vm::Event failed = event();
  failed.set_failed(why);
  failed.set_corrupt(corrupt);
  tell(std::move(failed));
  host_.kill(name_);
}

void Process::occupy_devices(Duration time) {
  devices_ready_at_ = std::max(devices_ready_at_, now()) + time;
}

void Process::tell(vm::Event event) {
  if (held_events_.empty() && now() >= devices_ready_at_) return host_.tell_agent(name_, std::move(event));
  held_events_.push_back(std::move(event));
  wake_at(devices_ready_at_);
}

void Process::tell_held_events() {
  for (vm::Event& event : std::exchange(held_events_, {})) tell(std::move(event));
}

vm::Event Process::event() const {
  vm::Event event;
  event.set_attempt(attempt_.value);
  return event;
}

vm::Standing Process::standing() const {
  vm::Standing standing;
  standing.set_epoch(epoch_);
  standing.set_arrived_by(arrived_by_.value);
  if (state_ == State::kGivenUp) standing.set_gave_up_to(attempt_.value);
  standing.set_from(from_);
  *standing.mutable_identity() = identity_;
  if (arrival_) *standing.mutable_arrival() = *arrival_;
  return standing;
}

peer::Seal Process::seal() const {
  const Snapshot state = machine_->snapshot();
  peer::Seal seal;
  seal.set_step(state.step);
  seal.set_digest(state.digest);
  return seal;
}

void Process::tell_running(AttemptNumber attempt) {
  vm::Event running;
  running.set_attempt(attempt.value);
  *running.mutable_running() = standing();
  tell(std::move(running));
}

}  // namespace baton::model
