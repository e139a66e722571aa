// Judges a VM again whenever its record or its owner's changes.
#include "control/status/down_vms.h"

#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// In a large fleet some VM is always starting. If those counted at once, the alert would never stop.
constexpr Duration kTimeToStart = 10s;

// If its source had given it up, it stays paused until that has its claim back. No record says whether it had.
bool may_have_to_resume(const Vm& vm) {
  return vm.record.ending().has_failure() && migration::has_leftover(vm.record, HostName{vm.record.owner()});
}

}  // namespace

DownVms::DownVms(Context& context, const Reports& reports)
    : context_(context), reports_(reports), alarm_(context.timers, [this] { count_overdue(); }) {
  context.fleet.add_listener(*this);
}

void DownVms::on_host(const Host& host) {
  for (const Vm* vm : host.vms) {
    if (vm->owner == &host) update(vm->name, vm);
  }
}

void DownVms::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  update(vm ? vm->name : before.name(), vm);
}

std::optional<DownVms::Cause> DownVms::cause_for(const Vm& vm) const {
  if (vm.record.deleting()) return std::nullopt;
  if (!context_.is_current(vm.record)) return kNotFound;
  if (vm.owner->record.fenced()) return kHostFenced;
  if (!vm.owner->up()) return kHostUnreachable;
  if (!vm.record.start_failures().empty()) return kStartFailed;
  if (vm.record.attempt().state() == cluster::Attempt::ASKED) return kInDoubt;
  if (vm.record.running_run() != vm.owner->record.run()) return kNotStarted;
  if (may_have_to_resume(vm) && reports_.claim_obstacle(vm)) return kInDoubt;
  return std::nullopt;
}

void DownVms::update(const std::string& name, const Vm* vm) {
  const std::optional<Cause> cause = vm ? cause_for(*vm) : std::nullopt;
  const auto was_down = down_.extract(name);
  if (was_down) --counts_[was_down.mapped()];
  // An obstacle is reported with no change to any record, so such a VM is looked at again and again.
  const bool is_watched = !cause && vm && may_have_to_resume(*vm);
  if (is_watched) forget_due(name);
  if (is_watched || (!was_down && (cause == kInDoubt || cause == kNotStarted))) {
    const Time due = due_.try_emplace(name, context_.now() + kTimeToStart).first->second;
    if (context_.now() < due) {
      by_due_.emplace(due, name);
      return alarm_.ring_by(due);
    }
  }
  forget_due(name);
  if (!cause) return;
  down_.emplace(name, *cause);
  ++counts_[*cause];
}

void DownVms::forget_due(const std::string& name) {
  if (const auto waiting = due_.extract(name)) by_due_.erase({waiting.mapped(), name});
}

void DownVms::count_overdue() {
  while (!by_due_.empty()) {
    const auto [due, name] = *by_due_.begin();
    if (context_.now() < due) return alarm_.ring_by(due);
    update(name, context_.fleet.vm(name));
  }
}

}  // namespace baton::control
