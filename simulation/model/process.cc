// The life of a byte-free VM's process: starting, inputs and their journal, and timers.
#include "simulation/model/process.h"

#include "base/check.h"
#include "hypervisor/handover/failure.h"
#include "hypervisor/shape.h"

namespace baton::model {
namespace {

// Small, so that a short trial fills several.
constexpr Bytes kJournalPart{512};

bool is_for_a_destination(const vm::Command& command) {
  return command.has_load() || command.has_verify() || command.has_run() || command.has_catch_up() ||
         command.has_stand_down() || command.has_ping();
}

}  // namespace

template <typename Step>
void Process::take_step(const Step& step) {
  if (dead_) return;
  try {
    step();
    if (!dead_) make_progress();
  } catch (const std::runtime_error& error) {
    fail(error);
  }
}

void Process::make_progress() {
  // A hollow host's clock moves on meanwhile, and what falls due in that time must still get its wake.
  const Time began = now();
  if (start_ && (recovered_ = journal_->take_recovered())) handover_.on_command(*std::exchange(start_, nullptr));
  if (sender_) sender_->work();
  if (receiver_) {
    vm::Event event;
    *event.mutable_loading() = receiver_->work();
    if (!event.loading().devices().empty()) handover_.tell(handover_.attempt(), std::move(event));
  }
  handover_.on_time();
  if (may_regrow()) sender_->fire_timers();
  handover_.report_devices();
  if (journal_) advance_journal();
  wake_at(std::min({handover_.next_wake(), guest_ ? guest_->next_change(began) : kNever,
                    receiver_ ? receiver_->next_wake() : kNever, may_regrow() ? sender_->next_timer() : kNever}));
}

void Process::fail(const std::exception& error) {
  tell_agent(handover::failed_event(handover_.attempt(), error));
  host_.kill(name_);
}

void Process::on_command(const vm::Command& command) {
  take_step([&] {
    check_use(command);
    if (command.has_start() && !journal_) {
      open_journal(command.start().identity());
      journal_->recover(command.start());
      start_ = std::make_unique<vm::Command>(command);
    }
    if (!start_) handover_.on_command(command);
  });
}

// The handover ignores these, but a sound agent never sends them.
void Process::check_use(const vm::Command& command) const {
  if (journal_ && (command.has_start() || command.has_receive())) {
    misuse("a process that already holds a VM was given another");
  }
  if (sender_ && command.attempt() != 0 && attempt().is(command.attempt()) && is_for_a_destination(command)) {
    misuse("a source was sent a destination's command");
  }
}

void Process::on_agent_lost() {
  take_step([this] {
    if (!handover_.on_agent_lost()) host_.kill(name_);
  });
}

void Process::on_agent_found() {
  take_step([this] { handover_.on_new_agent(); });
}

void Process::hang_device(uint64_t which) {
  if (guest_) guest_->hang_device(which);
}

void Process::wake_device() {
  if (guest_) take_step([this] { guest_->wake_device(); });
}

void Process::die() {
  if (std::exchange(dead_, true)) return;
  if (guest_) machine().set_speed(0);
  observer().on_exit(name_);
}

Process::State Process::state() const {
  if (dead_) return State::kDead;
  if (!guest_) return State::kEmpty;
  if (guest_->running()) return State::kRunning;
  const handover::Source* source = handover_.source();
  if (!source) return State::kIncoming;
  if (source->given_up()) return State::kGivenUp;
  return source->phase() == handover::Source::Phase::kStopCopy ? State::kStopped : State::kPaused;
}

bool Process::write(uint64_t value) {
  if (state() != State::kRunning) return false;
  machine().write(value);
  if (Outgoing* outgoing = sender_->outgoing()) outgoing->memory().on_write();
  after_input();
  return true;
}

Payload Process::payload(const peer::Chunk& chunk) const {
  const Outgoing* outgoing = sender_ ? sender_->outgoing() : nullptr;
  std::optional<Payload> payload = outgoing ? outgoing->payload(chunk) : std::nullopt;
  if (!payload) misuse("a chunk was sent that the source does not hold");
  return std::move(payload).value_or(Payload{});
}

void Process::land(const peer::Chunk& chunk, const Payload& payload) {
  if (dead_) return;
  if (!receiver_) return misuse("a chunk landed in a VM that is not arriving");
  try {
    receiver_->land(chunk, payload);
  } catch (const handover::CorruptState& error) {
    fail(error);
  }
}

hypervisor::DirtyLog& Process::dirty_log() {
  BATON_CHECK(sender_ && sender_->outgoing());
  return sender_->outgoing()->memory();
}

std::string Process::boot(const vm::Start& start, Bytes /*promised*/) {
  build(start.spec());
  if (!machine().replay(*std::exchange(recovered_, std::nullopt))) {
    misuse("it was started with a journal that has a gap");
    throw std::runtime_error("its journal has a gap");
  }
  const bool is_new = start.first_boot() && inputs() == 0;
  const char* from = is_new ? "boot" : host_.has_checkpoint(name_) ? "checkpoint" : "replay";
  run(from);
  // As if a client read at once all that the journal holds, even if its writers never heard so.
  if (inputs() > 0) journal_->ask();
  return from;
}

Receiver& Process::receive(uint64_t attempt, const vm::Receive& receive, Bytes /*promised*/) {
  build(receive.spec());
  open_journal(receive.identity());
  receiver_ = std::make_unique<Receiver>(*guest_, AttemptNumber{attempt});
  return *receiver_;
}

void Process::arrive(uint64_t /*attempt*/) {
  receiver_.reset();
  run("migration");
  machine().arrive();
  observer().on_input(name_, snapshot());
}

void Process::build(const v1::VmSpec& spec) {
  const Options& options = host_.environment().options;
  if (options.out_of_memory && options.out_of_memory(name_)) {
    throw std::runtime_error("cannot allocate " + to_string(hypervisor::state_size(spec)) +
                             "; free some memory on this host");
  }
  guest_.emplace(host_.environment(), name_, spec);
}

void Process::run(std::string_view from) {
  sender_.emplace(*guest_, *journal_, [this] { after_input(); });
  guest_->run(from);
}

void Process::on_checkpoint(Bytes allowance) {
  if (!guest_->running()) return;
  checkpoint_written_ += allowance;
  if (checkpoint_written_ < hypervisor::state_size(spec())) return;
  checkpoint_written_ = {};
  host_.keep_checkpoint(name_);
  vm::Event written;
  written.set_checkpointed("");
  handover_.tell(0, std::move(written));
}

void Process::after_input() {
  observer().on_input(name_, snapshot());
  journal_->ask();
  advance_journal();
}

void Process::open_journal(const vm::Identity& identity) {
  vm_id_ = identity.vm_id();
  const auto make_entry = [this](std::optional<uint64_t> from) { return machine().journal_entry(from); };
  journal_.emplace(journal::Paths{name_, vm_id_, identity.journal()}, make_entry, kJournalPart);
}

void Process::advance_journal() {
  if (journal_->durable() > confirmed_) {
    confirmed_ = journal_->durable();
    observer().on_confirmed(name_, confirmed_);
  }
  if (std::optional<journal::Call> call = journal_->take_call(now())) call_storage(std::move(*call));
  wake_at(journal_->next_call_at());
}

void Process::call_storage(journal::Call call) {
  auto done = [process = weak_from_this()](storage::Result result) {
    const auto self = process.lock();
    if (self) self->take_step([&] { self->journal_->on_result(std::move(result), self->now()); });
  };
  const Options& options = host_.environment().options;
  if (options.use_storage) return options.use_storage(std::move(call), std::move(done));
  using enum storage::Result::Status;
  const bool reads = call.kind == journal::Call::Kind::kRead || call.kind == journal::Call::Kind::kReadNewest;
  host_.environment().scheduler.at(now() + options.storage_delay, [done, reads] { done({reads ? kAbsent : kOk}); });
}

void Process::wake_at(Time time) {
  if (time >= wake_at_) return;
  wake_at_ = time;
  host_.environment().scheduler.at(time, [process = weak_from_this(), time] {
    const auto self = process.lock();
    if (self && self->wake_at_ == time) self->on_wake();
  });
}

void Process::on_wake() {
  wake_at_ = kNever;
  take_step([] {});
}

}  // namespace baton::model
