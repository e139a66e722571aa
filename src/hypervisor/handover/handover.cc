// Hands each command to the part that the process now plays.
#include "hypervisor/handover/handover.h"

namespace baton::handover {

void Handover::on_command(const vm::Command& command) {
  if (destination_) {
    destination_->on_command(command);
    if (!destination_->granted()) return;
    destination_.reset();
    backend_.arrive(arriving_by_);
    if (auto snapshot = backend_.journal_snapshot()) *standing_.mutable_arrival() = std::move(*snapshot);
    on_first_run("migration");
  } else if (!source_) {
    on_first_command(command);
  } else if (command.has_appended()) {
    backend_.on_appended(command.appended());
  } else if (command.has_checkpoint()) {
    backend_.on_checkpoint(Bytes{command.checkpoint().bytes()});
  } else if (command.has_shut_down() || command.has_keep_running()) {
    backend_.on_power_button(command.has_shut_down());
  } else if (command.has_describe()) {
    describe();
  } else if (command.has_ping()) {
    vm::Event event;
    event.mutable_pong();
    outbox_.tell(command.attempt(), std::move(event));
  } else {
    source_->on_command(command);
  }
}

void Handover::on_first_command(const vm::Command& command) {
  const Bytes promised{command.promised_bytes()};
  if (command.has_start()) {
    *standing_.mutable_identity() = command.start().identity();
    standing_.set_epoch(command.start().epoch());
    on_first_run(backend_.boot(command.start(), promised));
  } else if (command.has_receive()) {
    *standing_.mutable_identity() = command.receive().identity();
    standing_.set_epoch(command.receive().epoch());
    arriving_by_ = command.attempt();
    destination_.emplace(backend_, backend_.receive(arriving_by_, command.receive(), promised), outbox_, arriving_by_);
  }
}

void Handover::on_first_run(std::string from) {
  standing_.set_arrived_by(arriving_by_);
  standing_.set_from(std::move(from));
  standing_.set_answers_pings(backend_.can_freeze());
  source_.emplace(backend_, outbox_, standing_);
  vm::Event event;
  *event.mutable_running() = standing_;
  outbox_.tell(arriving_by_, std::move(event));
}

bool Handover::on_agent_lost() {
  if (source_) source_->on_agent_lost();
  outbox_.clear();
  return source_.has_value();
}

void Handover::on_new_agent() {
  if (!source_) return;
  vm::Event event;
  *event.mutable_found() = standing_;
  if (source_->given_up()) event.mutable_found()->set_paused_for_us(to_us(backend_.now() - source_->paused_at()));
  outbox_.clear();
  outbox_.tell(0, std::move(event));
  source_->on_new_agent();
}

void Handover::describe() {
  vm::Event event;
  vm::Description& description = *event.mutable_described();
  *description.mutable_spec() = backend_.spec();
  description.set_newest_attempt(source_->newest_attempt());
  if (auto snapshot = backend_.journal_snapshot()) *description.mutable_snapshot() = std::move(*snapshot);
  outbox_.tell(0, std::move(event));
}

void Handover::on_time() {
  outbox_.flush();
  if (destination_) destination_->on_time();
  if (source_) source_->on_time();
}

Time Handover::next_wake() const {
  if (destination_) return destination_->next_wake();
  return source_ ? source_->next_wake() : kNever;
}

void Handover::report_devices() {
  if (source_) source_->report_devices();
}

}  // namespace baton::handover
