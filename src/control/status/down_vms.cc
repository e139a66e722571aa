// Judges a VM again whenever its record or its owner's changes.
#include "control/status/down_vms.h"

#include "control/migrations/recovery.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// In a large fleet some VM is always starting. If those counted at once, the alert would never stop.
constexpr Duration kTimeToStart = 10s;

}  // namespace

DownVms::DownVms(Context& context, Reports& reports)
    : context_(context), reports_(reports), alarm_(context.timers, [this] { count_overdue(); }) {
  context.fleet.add_listener(*this);
  reports.on_news = [this](const Vm& vm) { judge(vm); };
}

void DownVms::on_host(const Host& host) {
  for (const Vm* vm : host.vms) {
    if (vm->owner == &host) judge(*vm);
  }
}

void DownVms::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (vm) return judge(*vm);
  not_at_rest_.erase(before.name());
  update(before.name(), std::nullopt);
}

void DownVms::judge(const Vm& vm) {
  const std::optional<Cause> cause = cause_for(vm);
  const bool at_rest = !cause && should_run(vm.record) && vm.record.migration().empty();
  at_rest ? void(not_at_rest_.erase(vm.name)) : void(not_at_rest_.insert(vm.name));
  update(vm.name, cause);
}

std::optional<DownVms::Cause> DownVms::cause_for(const Vm& vm) const {
  if (vm.record.deleting() || migration::is_powered_off(vm.record)) return std::nullopt;
  if (!context_.is_current(vm.record)) return kNotFound;
  if (vm.owner->record.fenced()) return kHostFenced;
  if (!vm.owner->up()) return kHostUnreachable;
  if (!vm.record.start_failures().empty()) return kStartFailed;
  if (vm.record.attempt().state() == cluster::Attempt::ASKED) return kInDoubt;
  if (reports_.is_unresponsive(vm)) return kHung;
  if (vm.record.running_run() != vm.owner->record.run()) return kNotStarted;
  // Without its claim it cannot resume after a failed handover, nor confirm a write.
  if (reports_.is_unclaimed_by_its_owner(vm)) return kUnclaimed;
  return std::nullopt;
}

void DownVms::update(const std::string& name, std::optional<Cause> cause) {
  const auto was_down = down_.extract(name);
  if (was_down) --counts_[was_down.mapped()];
  if (!was_down && (cause == kInDoubt || cause == kNotStarted || cause == kUnclaimed)) {
    const Time due = due_.try_emplace(name, context_.now() + kTimeToStart).first->second;
    if (context_.now() < due) {
      by_due_.emplace(due, name);
      return alarm_.ring_by(due);
    }
  }
  if (const auto waiting = due_.extract(name)) by_due_.erase({waiting.mapped(), name});
  if (!cause) return;
  down_.emplace(name, *cause);
  ++counts_[*cause];
}

void DownVms::count_overdue() {
  while (!by_due_.empty()) {
    const auto [due, name] = *by_due_.begin();
    if (context_.now() < due) return alarm_.ring_by(due);
    update(name, cause_for(*context_.fleet.vm(name)));
  }
}

}  // namespace baton::control
