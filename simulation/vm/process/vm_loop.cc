// Hands each thing that falls due to the part that owns it; boots the machine; and writes its journal and checkpoints.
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

VmLoop::VmLoop(const Identity& identity, hypervisor::AgentLink& agent)
    : identity_(identity),
      agent_(agent),
      checkpoint_files_(identity.arguments.data_dir, identity.arguments.vm),
      guest_(listen_for_clients(identity.arguments), [this](const std::string& request) {
        return answer_guest_request(request, machine_ ? &*machine_ : nullptr, handover_.source());
      }) {}

void VmLoop::run() {
  for (;;) {
    sleep();
    if (machine_) machine_->devices().on_wake(poller_);
    if (sender_) {
      handover_.on_time();
      sender_->on_time(*handover_.source());
    }

    agent_.on_wake(poller_);
    if (agent_.take_successor()) on_new_agent();
    for (vm::Command command; agent_.take(command);) on_command(command);
    if (agent_.take_loss() && !handover_.on_agent_lost()) return;

    if (receiver_) {
      receiver_->on_time();
      handover_.on_time();
    }
    // What a pause waits for goes out before any client is served.
    agent_.flush();
    guest_.on_wake(poller_, sender_ ? machine_->journal().durable() : 0);
    if (checkpoint_ && machine_->running() && poller_.ready(checkpoint_->finished_fd())) finish_checkpoint();
    if (may_append()) append_to_journal();
  }
}

void VmLoop::sleep() {
  handover_.report_devices();
  if (machine_) machine_->devices().flush();
  agent_.flush();
  if (sender_ && !handover_.source()->pause_can_be_undone()) machine_->hurry(Haste::kShortTurns);
  if (receiver_) machine_->hurry(handover_.destination()->in_pause() ? Haste::kInPause : Haste::kShortTurns);
  // Every pause begins with Machine::hurry(), which withdraws this.
  identity_.history.allow_waiting(machine_ && !machine_->hurried() && (receiver_ || machine_->running()));

  agent_.watch(poller_);
  guest_.watch(poller_);
  if (machine_) machine_->devices().watch(poller_);
  if (checkpoint_ && machine_->running()) poller_.watch(checkpoint_->finished_fd());
  poller_.wake_by(handover_.next_wake());
  if (receiver_) poller_.wake_by(receiver_->next_wake());
  if (sender_) poller_.wake_by(sender_->next_wake(*handover_.source()));
  if (may_append()) poller_.wake_by(machine_->journal().next_append());
  poller_.wait();
}

void VmLoop::on_command(const vm::Command& command) {
  if (command.has_die()) std::raise(SIGKILL);
  handover_.on_command(command);
  if (!receiver_ || !sender_) return;
  // The VM has arrived. Its agent hears so before the receiver's threads are joined.
  agent_.flush();
  receiver_.reset();
}

void VmLoop::tell_agent(vm::Event event) {
  const bool shares = event.has_precopying() || event.has_receiving();
  shares ? agent_.share(std::move(event), machine_->state().shared()) : agent_.tell(event);
}

std::string VmLoop::boot(const vm::Start& start, Bytes promised) {
  check_room_for(start.spec(), promised, hypervisor::available_memory());
  VmState& state = machine_.emplace(identity_, start.spec(), start.epoch()).state();
  wire::Handover point;
  *point.mutable_fold() = replay_journal(state.fold_rules(), start.journal());
  point.set_step(point.fold().step());
  point.set_durable(point.fold().sequence());

  const bool loaded = load_checkpoint(checkpoint_files_.whole, point.fold(), state);
  if (!loaded) state.boot();
  state.become(point.step(), point.fold());
  machine_->place(point);

  const char* from = loaded ? "checkpoint" : (start.first_boot() ? "boot" : "replay");
  machine_->run(from, wire::RUNNING);
  sender_.emplace(*machine_, agent_, /*arrived=*/false);
  return from;
}

Receiver& VmLoop::receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) {
  check_room_for(receive.spec(), promised, hypervisor::available_memory());
  machine_.emplace(identity_, receive.spec(), receive.epoch());
  return receiver_.emplace(*machine_, agent_, attempt);
}

void VmLoop::arrive(uint64_t attempt) {
  machine_->run("migration", wire::RUNNING);
  machine_->apply(make_input(wire::Input::ARRIVAL, 0, attempt));
  sender_.emplace(*machine_, agent_, /*arrived=*/true);
}

void VmLoop::on_new_agent() {
  handover_.on_new_agent();
  machine_->journal().on_new_agent(now());
}

// Once it has given up, its inputs are the destination's to append.
bool VmLoop::may_append() const {
  return sender_ && !handover_.source()->given_up() && agent_.connected();
}

void VmLoop::append_to_journal() {
  std::optional<journal::Append> append = machine_->journal().take_append(now());
  if (!append) return;
  vm::Event event;
  *event.mutable_append() = std::move(*append);
  agent_.tell(event);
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
  agent_.tell(event);
}

}  // namespace baton::sim
