// Carries commands and events between an agent and its byte-free VMs, with the delays of real processes.
#include "simulation/model/hypervisor.h"

#include "base/check.h"
#include "hypervisor/backends.h"

namespace baton::model {

Hypervisor::Hypervisor(Scheduler& scheduler, Observer& observer, Options options)
    : environment_{scheduler, observer, std::move(options)} {}

std::vector<VmName> Hypervisor::adopt(Listener& listener) {
  BATON_CHECK(agent_ == nullptr);
  agent_ = &listener;
  ++session_;
  std::vector<VmName> found;
  for (auto& [vm, slot] : slots_) {
    found.push_back(vm);
    dial(vm, slot);
  }
  return found;
}

void Hypervisor::dial(const VmName& vm, Slot& slot) {
  slot.channel_closed = false;
  unconnected_.insert(vm);
  tell_process(slot, [this, vm, session = session_](Process& process) {
    if (session != session_) return;
    unconnected_.erase(vm);
    process.on_agent_found();
  });
}

std::function<void()> Hypervisor::hang_device(const VmName& vm, uint64_t which) {
  const auto slot = slots_.find(vm);
  if (slot == slots_.end()) return [] {};
  slot->second.process->hang_device(which);
  return [this, process = std::weak_ptr{slot->second.process}] {
    environment_.scheduler.at(environment_.scheduler.now(), [process] {
      if (const auto alive = process.lock()) alive->wake_device();
    });
  };
}

std::function<void()> Hypervisor::close_channel(const VmName& vm) {
  const auto slot = slots_.find(vm);
  if (agent_ == nullptr || slot == slots_.end() || std::exchange(slot->second.channel_closed, true)) return [] {};
  // The commands that are on their way are still carried out, but their answers are lost.
  unconnected_.insert(vm);
  tell_process(slot->second, [this, vm](Process& process) {
    unconnected_.insert(vm);
    process.on_agent_lost();
  });
  return [this, vm, process = std::weak_ptr{slot->second.process}, session = session_] {
    after({}, [this, vm, process, session] {
      if (session == session_ && !process.expired()) dial(vm, slots_.at(vm));
    });
  };
}

void Hypervisor::launch(const VmName& vm, const std::string& backend) {
  if (backend != hypervisor::kSimulatedBackend) environment_.observer.on_misuse(vm, "its backend is not this one");
  if (slots_.contains(vm)) return environment_.observer.on_misuse(vm, "a second process was launched for it");
  unconnected_.erase(vm);
  Process::Host& host = *this;
  slots_[vm] = {std::make_shared<Process>(host, vm), environment_.scheduler.now() + environment_.options.launch_time};
}

void Hypervisor::send(const VmName& vm, vm::Command command) {
  const auto slot = slots_.find(vm);
  if (slot == slots_.end() || slot->second.channel_closed) return;
  tell_process(slot->second, [command = std::move(command)](Process& process) { process.on_command(command); });
}

void Hypervisor::kill(const VmName& vm) {
  const auto slot = slots_.find(vm);
  if (slot == slots_.end() || slot->second.process->state() == Process::State::kDead) return;
  slot->second.process->die();
  // After its last events.
  after(environment_.options.latency + environment_.options.exit_time,
        [this, vm, process = std::weak_ptr{slot->second.process}] { reap(vm, process); });
}

hypervisor::DirtyLog& Hypervisor::dirty_log(const VmName& vm) {
  BATON_CHECK(slots_.contains(vm));
  return slots_.at(vm).process->dirty_log();
}

Payload Hypervisor::payload(const VmName& vm, const peer::Chunk& chunk) const {
  const Process* process = find(vm);
  return process ? process->payload(chunk) : Payload{};
}

void Hypervisor::land(const VmName& vm, const peer::Chunk& chunk, const Payload& payload) {
  if (const auto slot = slots_.find(vm); slot != slots_.end()) slot->second.process->land(chunk, payload);
}

bool Hypervisor::write(const VmName& vm, uint64_t value) {
  const auto slot = slots_.find(vm);
  return slot != slots_.end() && slot->second.process->write(value);
}

const Process* Hypervisor::find(const VmName& vm) const {
  const auto slot = slots_.find(vm);
  return slot == slots_.end() ? nullptr : slot->second.process.get();
}

void Hypervisor::lose_agent() {
  agent_ = nullptr;
  ++session_;
  for (const auto& [vm, slot] : slots_) tell_process(slot, &Process::on_agent_lost);
}

void Hypervisor::crash() {
  for (const auto& [vm, slot] : slots_) slot.process->die();
  slots_.clear();
  lose_agent();
}

void Hypervisor::tell_agent(const VmName& vm, vm::Event event) {
  if (agent_ == nullptr || unconnected_.contains(vm)) return;
  after(environment_.options.latency, [this, vm, event = std::move(event), session = session_] {
    if (session == session_) agent_->on_vm_event(vm, event);
  });
}

void Hypervisor::tell_process(const Slot& slot, std::function<void(Process&)> task) {
  const Time arrival = std::max(slot.ready_at, environment_.scheduler.now() + environment_.options.latency);
  environment_.scheduler.at(arrival, [process = std::weak_ptr{slot.process}, task = std::move(task)] {
    if (const auto alive = process.lock()) task(*alive);
  });
}

void Hypervisor::after(Duration delay, std::function<void()> agents_task) {
  Scheduler* const agents = environment_.options.agents_scheduler;
  (agents ? *agents : environment_.scheduler).at(environment_.scheduler.now() + delay, std::move(agents_task));
}

void Hypervisor::reap(const VmName& vm, const std::weak_ptr<Process>& process) {
  if (process.expired()) return;
  slots_.erase(vm);
  if (agent_ != nullptr) agent_->on_vm_exit(vm);
}

}  // namespace baton::model
