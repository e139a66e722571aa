// Judges a VM again whenever its record or its owner's changes.
#include "control/status/down_vms.h"

#include "control/migrations/recovery.h"

namespace baton::control {
namespace {

// In a large fleet some VM is always starting. If those counted at once, the alert would never stop.
constexpr Duration kTimeToStart = 10s;

}  // namespace

DownVms::DownVms(Context& context, Reports& reports)
    : context_(context), reports_(reports), alarm_(context.timers, [this] { count_overdue(); }) {
  for (const ConditionTraits& condition : all_conditions()) {
    if (!condition.down.empty()) counts_[condition.down] = 0;
  }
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
  update(before.name(), traits_of(Condition::kDeleting));
}

// The deletion of a VM that is migrating begins in the migration's record.
void DownVms::on_migration(const Migration& migration) {
  const Vm* vm = migration.record.deletes_vm() ? context_.fleet.vm(migration.stored().vm()) : nullptr;
  if (vm) judge(*vm);
}

void DownVms::judge(const Vm& vm) {
  const Condition condition = condition_of(vm, context_, reports_);
  const bool at_rest = condition == Condition::kRunning && should_run(vm.record) && vm.record.migration().empty();
  at_rest ? void(not_at_rest_.erase(vm.name)) : void(not_at_rest_.insert(vm.name));
  update(vm.name, traits_of(condition));
}

void DownVms::update(const std::string& name, const ConditionTraits& condition) {
  const auto was_down = down_.extract(name);
  if (was_down) --counts_[was_down.mapped()];
  if (!was_down && condition.is_usual) {
    const Time due = due_.try_emplace(name, context_.now() + kTimeToStart).first->second;
    if (context_.now() < due) {
      by_due_.emplace(due, name);
      return alarm_.ring_by(due);
    }
  }
  if (const auto waiting = due_.extract(name)) by_due_.erase({waiting.mapped(), name});
  if (condition.down.empty()) return;
  down_.emplace(name, condition.down);
  ++counts_[condition.down];
}

void DownVms::count_overdue() {
  while (!by_due_.empty()) {
    const auto [due, name] = *by_due_.begin();
    if (context_.now() < due) return alarm_.ring_by(due);
    judge(*context_.fleet.vm(name));
  }
}

}  // namespace baton::control
