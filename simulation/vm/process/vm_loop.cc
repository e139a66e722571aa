// Hands each thing that falls due to the part that owns it; boots the machine; and writes its journal and checkpoints.
#include "simulation/vm/process/vm_loop.h"

#include <csignal>

#include "hypervisor/ipc/run_folder.h"
#include "simulation/vm/process/admission.h"
#include "simulation/vm/process/guest_requests.h"

namespace baton::sim {
namespace {

// A fresher checkpoint would save less replay than it costs the disk and the storage.
constexpr Duration kCheckpointInterval = 30s;
// The guest answers nobody meanwhile. A checkpoint that is put off is tried again at the VM's next turn.
constexpr Duration kLongestWaitToCheckpoint = 100ms;
// Some thousands of writes. A recovery reads one part, and each that is replaced leaves an empty file.
constexpr Bytes kJournalPart = 256_KiB;

Descriptor listen_for_clients(const Arguments& arguments) {
  return hypervisor::RunFolder(arguments.run_dir / arguments.vm.value).listen(hypervisor::kGuestSocket);
}

}  // namespace

VmLoop::VmLoop(const Identity& identity, hypervisor::AgentLink& agent)
    : identity_(identity),
      agent_(agent),
      checkpoint_files_(identity.arguments.data_dir, identity.arguments.vm),
      guest_(listen_for_clients(identity.arguments), [this](const std::string& request) {
        return answer_guest_request(request, machine_ ? &*machine_ : nullptr, journal_ ? &*journal_ : nullptr,
                                    handover_.source());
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
    if (agent_.take_successor()) {
      handover_.on_new_agent();
      if (journal_) journal_->on_new_agent();
      reported_trouble_.clear();
    }
    for (vm::Command command; agent_.take(command);) on_command(command);
    if (agent_.take_loss() && !handover_.on_agent_lost()) return;

    if (receiver_) {
      receiver_->on_time();
      handover_.on_time();
    }
    // What a pause waits for goes out before any client is served.
    agent_.flush();
    if (may_use_journal() && poller_.ready(storage_->finished_fd())) finish_journal_call();
    guest_.on_wake(poller_, journal_ ? journal_->confirmed() : 0);
    if (checkpoint_ && machine_->running() && poller_.ready(checkpoint_->finished_fd())) finish_checkpoint();
    if (!may_use_journal()) continue;
    begin_journal_call();
    report_storage_trouble();
  }
}

void VmLoop::sleep() {
  handover_.report_devices();
  if (machine_) machine_->devices().flush();
  agent_.flush();
  if (sender_ && !handover_.source()->pause_can_be_undone()) machine_->hurry(Haste::kShortTurns);
  if (receiver_) machine_->hurry(handover_.destination()->in_pause() ? Haste::kInPause : Haste::kShortTurns);

  agent_.watch(poller_);
  guest_.watch(poller_);
  if (machine_) machine_->devices().watch(poller_);
  if (checkpoint_ && machine_->running()) poller_.watch(checkpoint_->finished_fd());
  poller_.wake_by(handover_.next_wake());
  if (receiver_) poller_.wake_by(receiver_->next_wake());
  if (sender_) poller_.wake_by(sender_->next_wake(*handover_.source()));
  if (may_use_journal()) {
    poller_.watch(storage_->finished_fd());
    poller_.wake_by(journal_->next_call_at());
    if (reported_trouble_.empty()) poller_.wake_by(overdue_at_);
  }
  poller_.wait();
}

void VmLoop::on_command(const vm::Command& command) {
  if (command.has_die()) std::raise(SIGKILL);
  if (command.has_start() && !journal_) {
    open_journal(command.start().identity());
    journal_->recover(command.start());
    start_ = command;
    return start_once_recovered();
  }
  if (start_) return;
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
  *point.mutable_fold() = replay_journal(state.fold_rules(), *std::exchange(recovered_, std::nullopt));
  point.set_step(point.fold().step());

  const bool loaded = load_checkpoint(checkpoint_files_.whole, point.fold(), state);
  if (!loaded) state.boot();
  state.become(point.step(), point.fold());
  machine_->place(point);

  const char* from = loaded ? "checkpoint" : (start.first_boot() && point.fold().sequence() == 0 ? "boot" : "replay");
  machine_->run(from, wire::RUNNING);
  sender_.emplace(*machine_, agent_, /*arrived=*/false, &*journal_);
  return from;
}

Receiver& VmLoop::receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) {
  check_room_for(receive.spec(), promised, hypervisor::available_memory());
  machine_.emplace(identity_, receive.spec(), receive.epoch());
  open_journal(receive.identity());
  return receiver_.emplace(*machine_, agent_, attempt);
}

void VmLoop::arrive(uint64_t attempt) {
  machine_->run("migration", wire::RUNNING);
  machine_->apply(make_input(wire::Input::ARRIVAL, 0, attempt));
  sender_.emplace(*machine_, agent_, /*arrived=*/true, &*journal_);
}

void VmLoop::open_journal(const vm::Identity& vm) {
  storage_.emplace(identity_.arguments.storage_dir, ClusterId{vm.cluster_id()});
  const auto make_entry = [this](std::optional<uint64_t> from) { return machine_->journal_entry(from); };
  journal_.emplace(journal::Paths{identity_.arguments.vm, vm.vm_id(), vm.journal()}, make_entry, kJournalPart);
}

// Not in a pause, which must not wait for a lock that a thread of ordinary priority holds.
bool VmLoop::may_use_journal() const {
  return start_ || (sender_ && machine_->running());
}

void VmLoop::begin_journal_call() {
  if (const std::optional<journal::Call> call = journal_->take_call(now())) storage_->begin(*call);
}

void VmLoop::finish_journal_call() {
  const uint64_t confirmed = journal_->confirmed();
  journal_->on_result(storage_->finish(), now());
  if (journal_->confirmed() > confirmed) overdue_at_ = kNever;
  if (start_) start_once_recovered();
}

void VmLoop::report_storage_trouble() {
  if (journal_->is_awaited()) overdue_at_ = std::min(overdue_at_, now() + storage::kSlowAfter);
  const std::string trouble = now() >= overdue_at_ ? journal_->obstacle() : "";
  if (std::exchange(reported_trouble_, trouble) == trouble) return;
  vm::Event event;
  event.set_storage_trouble(trouble);
  agent_.tell(event);
}

void VmLoop::start_once_recovered() {
  recovered_ = journal_->take_recovered();
  if (recovered_) handover_.on_command(*std::exchange(start_, std::nullopt));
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
    journal_->ask();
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
