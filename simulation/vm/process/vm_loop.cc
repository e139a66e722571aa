// The one thread of a VM's process: it sleeps until something is due, and hands each thing to the part that owns it.
#include "simulation/vm/process/vm_loop.h"

#include <csignal>

#include "hypervisor/ipc/run_folder.h"
#include "simulation/vm/process/admission.h"
#include "simulation/vm/process/guest_requests.h"

namespace baton::sim {
namespace {

// A fresher checkpoint would save less replay than it costs the disk and the store.
constexpr Duration kCheckpointInterval = 30s;
// The guest answers nobody meanwhile. A checkpoint that is put off is tried again at the VM's next turn.
constexpr Duration kLongestWaitToCheckpoint = 100ms;

Descriptor listen_for_clients(const Arguments& arguments) {
  return hypervisor::RunFolder(arguments.run_dir / arguments.vm.value).listen(hypervisor::kGuestSocket);
}

}  // namespace

VmLoop::VmLoop(const Identity& identity, AgentLink& agent)
    : identity_(identity),
      agent_(agent),
      checkpoint_files_(identity.arguments.data_dir, identity.arguments.vm),
      guest_(listen_for_clients(identity.arguments), [this](const std::string& request) {
        return answer_guest_request(request, machine_ ? &*machine_ : nullptr, source_ ? &*source_ : nullptr);
      }) {}

void VmLoop::run() {
  for (;;) {
    sleep();
    if (machine_) machine_->devices().on_wake(poller_);
    if (source_) source_->on_time();

    agent_.on_wake(poller_);
    if (agent_.take_successor()) on_new_agent();
    for (vm::Command command; agent_.take(command);) on_command(command);
    if (agent_.take_loss()) {
      if (!source_) return;
      source_->on_agent_lost();
    }

    if (destination_) destination_->on_time();
    // What a pause waits for goes out before any client is served.
    agent_.flush();
    guest_.on_wake(poller_, source_ ? machine_->journal().durable() : 0);
    if (checkpoint_ && machine_->running() && poller_.ready(checkpoint_->finished_fd())) finish_checkpoint();
    if (may_append()) append_to_journal();
  }
}

void VmLoop::sleep() {
  if (source_) source_->report_devices();
  if (machine_) machine_->devices().flush();
  agent_.flush();
  if (source_ && !source_->pause_can_be_undone()) machine_->hurry(Haste::kShortTurns);
  if (destination_) machine_->hurry(destination_->in_pause() ? Haste::kInPause : Haste::kShortTurns);

  agent_.watch(poller_);
  guest_.watch(poller_);
  if (machine_) machine_->devices().watch(poller_);
  if (checkpoint_ && machine_->running()) poller_.watch(checkpoint_->finished_fd());
  if (destination_) poller_.wake_by(destination_->next_wake());
  if (source_) poller_.wake_by(source_->next_wake());
  if (may_append()) poller_.wake_by(machine_->journal().next_append());
  poller_.wait();
}

void VmLoop::on_command(const vm::Command& command) {
  if (command.has_die()) std::raise(SIGKILL);
  if (!machine_) {
    if (command.has_start()) on_start(command.start(), Bytes{command.promised_bytes()});
    if (command.has_receive()) on_receive(command.attempt(), command.receive(), Bytes{command.promised_bytes()});
  } else if (destination_) {
    destination_->on_command(command);
    if (machine_->running()) on_first_run("migration", std::exchange(arriving_by_, 0));
  } else if (command.has_appended()) {
    machine_->journal().on_appended(command.appended(), now());
  } else if (command.has_describe()) {
    describe();
  } else if (command.has_checkpoint()) {
    on_checkpoint(Bytes{command.checkpoint().bytes()});
  } else {
    source_->on_command(command);
  }
}

void VmLoop::on_start(const vm::Start& start, Bytes promised) {
  given_ = start.identity();
  check_room_for(start.spec(), promised, available_memory());
  VmState& state = machine_.emplace(identity_, start.spec(), start.epoch()).state();
  wire::Handover point;
  *point.mutable_fold() = replay_journal(state.fold_rules(), start.journal());
  point.set_step(point.fold().step());
  point.set_durable(point.fold().sequence());

  const bool loaded = load_checkpoint(checkpoint_files_.whole, point.fold(), state);
  if (!loaded) state.boot();
  state.become(point.step(), point.fold());
  machine_->place(point);

  const std::string_view from = loaded ? "checkpoint" : (start.first_boot() ? "boot" : "replay");
  machine_->run(from, wire::RUNNING);
  on_first_run(from, 0);
}

void VmLoop::on_receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) {
  arriving_by_ = attempt;
  given_ = receive.identity();
  check_room_for(receive.spec(), promised, available_memory());
  machine_.emplace(identity_, receive.spec(), receive.epoch());
  destination_.emplace(*machine_, agent_, attempt);
}

void VmLoop::on_first_run(std::string_view from, uint64_t arrived_by) {
  vm::Standing standing;
  *standing.mutable_identity() = given_;
  standing.set_epoch(machine_->epoch());
  standing.set_arrived_by(arrived_by);
  standing.set_from(std::string(from));
  if (arrived_by != 0) {
    machine_->apply(make_input(wire::Input::ARRIVAL, 0, arrived_by));
    *standing.mutable_arrival() = machine_->journal().compacting_entry();
  }
  source_.emplace(*machine_, agent_, standing);

  vm::Event event;
  *event.mutable_running() = standing;
  agent_.tell(arrived_by, std::move(event));
  agent_.flush();
  destination_.reset();
}

void VmLoop::on_new_agent() {
  vm::Event event;
  *event.mutable_found() = source_->standing();
  if (event.found().gave_up_to() != 0) event.mutable_found()->set_paused_for_us(to_us(now() - source_->paused_at()));
  agent_.tell(0, std::move(event));
  source_->on_new_agent();
  machine_->journal().on_new_agent(now());
}

void VmLoop::describe() {
  vm::Event event;
  vm::Description& description = *event.mutable_described();
  *description.mutable_spec() = machine_->spec();
  description.set_newest_attempt(source_->newest_attempt());
  *description.mutable_snapshot() = machine_->journal().compacting_entry();
  agent_.tell(0, std::move(event));
}

// Once it has given up, its inputs are the destination's to append.
bool VmLoop::may_append() const {
  return source_ && !source_->given_up() && agent_.connected();
}

void VmLoop::append_to_journal() {
  std::optional<journal::Append> append = machine_->journal().take_append(now());
  if (!append) return;
  vm::Event event;
  *event.mutable_append() = std::move(*append);
  agent_.tell(0, std::move(event));
}

void VmLoop::on_checkpoint(Bytes allowance) {
  if (!checkpoint_) {
    if (!machine_->running() || (last_checkpoint_ && now() < *last_checkpoint_ + kCheckpointInterval)) {
      return tell_checkpointed("");
    }
    if (!machine_->settle(kLongestWaitToCheckpoint)) return tell_checkpointed("a device was slow to answer");
    try {
      checkpoint_.emplace(machine_->state(), checkpoint_files_, machine_->epoch(), machine_->clock().step(),
                          machine_->fold());
    } catch (const std::system_error& error) {
      return tell_checkpointed(error.what());
    }
  }
  checkpoint_->allow(allowance);
}

void VmLoop::finish_checkpoint() {
  const std::string error = checkpoint_->finish();
  if (error.empty()) {
    machine_->apply(make_input(wire::Input::CHECKPOINT, 0, checkpoint_->name()));
    machine_->journal().hurry(now());
  }
  checkpoint_.reset();
  last_checkpoint_ = now();
  tell_checkpointed(error);
}

void VmLoop::tell_checkpointed(const std::string& error) {
  vm::Event event;
  event.set_checkpointed(error);
  agent_.tell(0, std::move(event));
}

}  // namespace baton::sim
