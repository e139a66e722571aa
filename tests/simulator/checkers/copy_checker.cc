// Follows every copy of every VM, and the inputs that each holds.
#include "tests/simulator/checkers/copy_checker.h"

#include "migration/ownership/record.h"

namespace baton::simulator {

void CopyChecker::on_run(const Place& place, const model::Snapshot& state, std::string_view from) {
  Vm& vm = vms_[place.vm];
  check_alone(place, vm);
  vm.has_run_on.insert(place.host.value);
  const bool moved_intact = from != "migration" || state == vm.last_stop;
  const bool resumed_intact = from != "resume" || state == vm.copies.at(place.host).stopped_at;
  if (!moved_intact || !resumed_intact) {
    world_.log.violate("promise 2", "{} runs {} with a state that differs from the one that stopped", place.host.value,
                       place.vm.value);
  }
  if (state.step < vm.confirmed_step) {
    world_.log.violate("promise 6", "{} runs {} from step {}, but a completed migration took it to step {}",
                       place.host.value, place.vm.value, state.step, vm.confirmed_step);
  }
  if (from == "migration") vm.arrival_step = state.step;
  if (from == "resume" && vm.copies.at(place.host).overtaken) world_.log.reach("checker", "overtaken copy resumed");
  for (auto& [host, copy] : vm.copies) copy.overtaken = true;
  const Copy& copy = vm.copies[place.host] = {.inputs = {state.sequence, state.history}};
  check_has_confirmed(place, vm, copy.inputs);
}

void CopyChecker::on_stop(const Place& place, const model::Snapshot& state, AttemptNumber /*attempt*/) {
  Vm& vm = vms_[place.vm];
  Copy& copy = vm.copies.at(place.host);
  copy.running = false;
  vm.last_stop = copy.stopped_at = state;
}

void CopyChecker::on_exit(const Place& place, bool by_fault) {
  const auto gone = vms_[place.vm].copies.extract(place.host);
  if (!gone || by_fault || gone.mapped().overtaken) return;
  const auto record = world_.records.vms.find(place.vm.value);
  if (record == world_.records.vms.end() || record->second.deleting()) return;
  if (migration::is_to_restart(record->second) && place.host.is(record->second.owner())) return;
  world_.log.violate("promise 2", "{} ended the newest copy of {}", place.host.value, place.vm.value);
}

void CopyChecker::on_input(const Place& place, const model::Snapshot& after) {
  Vm& vm = vms_[place.vm];
  Inputs& inputs = vm.copies.at(place.host).inputs;
  vm.parents[after.history] = inputs.history;
  inputs = {after.sequence, after.history};
}

void CopyChecker::on_confirmed(const Place& place, uint64_t sequence) {
  Vm& vm = vms_[place.vm];
  const Inputs inputs = cut_back(vm, vm.copies.at(place.host).inputs, sequence);
  if (sequence <= vm.confirmed.sequence) {
    if (cut_back(vm, vm.confirmed, sequence).history == inputs.history) return;
    return world_.log.violate("promise 6", "{} confirmed two different inputs as number {}", place.vm.value, sequence);
  }
  check_has_confirmed(place, vm, inputs);
  vm.confirmed = inputs;
  for (const auto& [host, copy] : vm.copies) {
    if (!copy.overtaken) check_has_confirmed({host, place.vm}, vm, copy.inputs);
  }
}

void CopyChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  Vm& vm = vms_[VmName{after.name()}];
  if (before.has_attempt() && after.has_ending() && !after.ending().has_failure()) vm.confirmed_step = vm.arrival_step;
  if (after.running_run() != before.running_run() && after.running_run() != 0 &&
      !vm.has_run_on.contains(after.owner())) {
    world_.log.violate("listing", "{} is recorded as running on {}, which never ran it", after.name(), after.owner());
  }
  if (before.epoch() != after.epoch() && after.running_run() == 0) vm.has_run_on.erase(after.owner());
  if (!before.name().empty()) return;
  // A new VM may have the name of one that was deleted.
  vm.confirmed = {};
  vm.confirmed_step = 0;
  vm.last_stop.reset();
  for (auto& [host, copy] : vm.copies) copy.overtaken = true;
}

std::optional<HostName> CopyChecker::running_on(const VmName& vm) const {
  if (!vms_.contains(vm)) return std::nullopt;
  for (const auto& [host, copy] : vms_.at(vm).copies) {
    if (copy.running) return host;
  }
  return std::nullopt;
}

uint64_t CopyChecker::applied(const VmName& vm) const {
  const auto host = running_on(vm);
  return host ? vms_.at(vm).copies.at(*host).inputs.sequence : 0;
}

uint64_t CopyChecker::confirmed(const VmName& vm) const {
  return vms_.contains(vm) ? vms_.at(vm).confirmed.sequence : 0;
}

// A copy that is paused and has not given up counts too, since it will resume by itself.
void CopyChecker::check_alone(const Place& place, const Vm& vm) {
  for (const auto& [host, copy] : vm.copies) {
    if (host == place.host || world_.host(host).vms().find(place.vm)->state() == model::Process::State::kGivenUp) {
      continue;
    }
    world_.log.violate("promise 2", "{} runs {} while {} {}", place.host.value, place.vm.value, host.value,
                       copy.running ? "runs it too" : "may still resume it");
  }
}

void CopyChecker::check_has_confirmed(const Place& place, const Vm& vm, Inputs inputs) {
  const Inputs common = cut_back(vm, inputs, vm.confirmed.sequence);
  if (common.sequence == vm.confirmed.sequence && common.history == vm.confirmed.history) return;
  world_.log.violate("promise 6", "the copy of {} on {} lacks some of the {} inputs that were confirmed",
                     place.vm.value, place.host.value, vm.confirmed.sequence);
}

CopyChecker::Inputs CopyChecker::cut_back(const Vm& vm, Inputs inputs, uint64_t sequence) {
  for (; inputs.sequence > sequence; --inputs.sequence) inputs.history = vm.parents.at(inputs.history);
  return inputs;
}

}  // namespace baton::simulator
