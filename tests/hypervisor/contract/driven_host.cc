// Drives a Hypervisor by hand.
#include "tests/hypervisor/contract/driven_host.h"

#include "hypervisor/backends.h"
#include "tests/support/text_format.h"

namespace baton::contract {

void World::run_until(const std::function<bool()>& done) {
  for (const Time deadline = now() + 1min; !done(); run_one()) {
    if (now() > deadline) throw std::runtime_error("waited a minute in vain");
  }
}

void World::run_for(Duration duration) {
  const Time end = now() + duration;
  run_until([&] { return now() >= end; });
}

vm::Command command(uint64_t attempt, const std::string& text) {
  auto command = parse<vm::Command>(text);
  command.set_attempt(attempt);
  return command;
}

std::vector<VmName> DrivenHost::start_agent() {
  on_agent_starting();
  std::vector<VmName> found = hypervisor().adopt(*this);
  has_vm_ = !found.empty();
  return found;
}

void DrivenHost::lose_agent() {
  on_agent_lost();
  events_.clear();
}

void DrivenHost::launch(const std::string& backend) {
  events_.clear();
  hypervisor().launch(kVm, backend);
  has_vm_ = true;
}

vm::Standing DrivenHost::start(const v1::VmSpec& spec, bool first_boot) {
  launch(hypervisor::backend_of(spec));
  vm::Command command;
  *command.mutable_start()->mutable_spec() = spec;
  command.mutable_start()->set_epoch(first_boot ? world_.epoch : ++world_.epoch);
  command.mutable_start()->set_first_boot(first_boot);
  command.mutable_start()->mutable_journal()->Add(world_.journal.begin(), world_.journal.end());
  send(command);
  return await(vm::Event::kRunning).running();
}

void DrivenHost::crash() {
  hypervisor().kill(kVm);
  await_exit();
}

void DrivenHost::await_exit() {
  world_.run_until([this] {
    // As an agent does, once the storage has that news.
    if (take(vm::Event::kNeverRan)) hypervisor().kill(kVm);
    return !has_vm_;
  });
}

std::optional<vm::Event> DrivenHost::take(vm::Event::KindCase kind) {
  const auto found = std::find_if(events_.begin(), events_.end(),
                                  [kind](const vm::Event& event) { return event.kind_case() == kind; });
  if (found == events_.end()) return std::nullopt;
  vm::Event event = std::move(*found);
  events_.erase(found);
  return event;
}

vm::Event DrivenHost::await(vm::Event::KindCase kind) {
  std::optional<vm::Event> event;
  world_.run_until([&] { return (event = take(kind)) || !has_vm_; });
  if (!event) throw std::runtime_error("the VM exited: " + take(vm::Event::kFailed).value_or(vm::Event{}).failed());
  return *event;
}

void DrivenHost::on_vm_event(const VmName&, const vm::Event& event) {
  if (event.has_append()) return on_append(event.append());
  events_.push_back(event);
}

void DrivenHost::on_vm_exit(const VmName&) {
  has_vm_ = false;
}

void DrivenHost::on_append(const journal::Append& append) {
  if (!world_.store_is_up) return;
  const auto length = [this] { return world_.journal.empty() ? 0 : world_.journal.back().to(); };
  const bool owner = append.epoch() == world_.epoch;
  if (owner && append.entry().from() == length()) {
    if (append.entry().compacts()) world_.journal.clear();
    world_.journal.push_back(append.entry());
  }
  vm::Command answer;
  answer.mutable_appended()->set_epoch(append.epoch());
  answer.mutable_appended()->set_owner(owner);
  answer.mutable_appended()->set_length(length());
  send(answer);
}

}  // namespace baton::contract
