// RestartVm. It marks the epoch whose process is to end, once it has made sure that another can be started. The host
// ends that process, and the VM recovers as after a crash.
#include "control/api/selection.h"
#include "control/migrations/recovery.h"
#include "control/parts.h"
#include "control/placement/booking.h"
#include "control/requests/etags.h"
#include "hypervisor/backends.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// A migration cannot finish its cleanup while the VM's process hangs. To the migration, a restart is then a crash.
absl::Status check_migration(const Parts& parts, const Vm& vm, bool elsewhere) {
  const std::string& name = vm.record.migration();
  const Migration* migration = parts.context.fleet.migration(name);
  const bool is_ending =
      migration && (migration->record.cancel() || migration->stored().state() == v1::Migration::CLEANING_UP);
  if (!is_ending || !parts.reports.is_unresponsive(vm))
    return refused("VM {} is migrating; wait for migration {} or cancel it", vm.name, name);
  if (!elsewhere) return absl::OkStatus();
  return refused("migration {} keeps VM {} on its host until its process has ended; leave out --elsewhere", name,
                 vm.name);
}

absl::Status check_restartable(const Parts& parts, const Vm& vm, bool elsewhere) {
  const cluster::VmRecord& record = vm.record;
  const bool migrates = !record.migration().empty();
  if (absl::Status status = migrates ? check_migration(parts, vm, elsewhere) : absl::OkStatus(); !status.ok())
    return status;
  const Condition condition = parts.views.condition_of(vm);
  using enum Condition;
  if (condition == kStarting && record.running_run() != 0)
    return not_yet(fmt::format("the new agent of host {} has yet to report VM {}", vm.owner->name, vm.name));
  if (std::ranges::count(std::array{kHung, kPaused, kHalted, kUnclaimed, kRunning}, condition) == 0)
    return refused("VM {0} is not running; `baton vm show {0}` says what it waits for", vm.name);
  if (!should_run(record)) {
    return refused(
        "VM {0} is shutting down; wait for that, or `baton vm stop {0} --force`, and then `baton vm start {0}`",
        vm.name);
  }
  return absl::OkStatus();
}

// As for a new VM. Once the record names the host, that keeps the room.
void take_room(Parts& parts, const Vm& vm, const Host& host, Calls::Write& write) {
  keep_off_unseen_cordons(write.transaction, host, parts.context.fleet);
  book(write.transaction, host, parts.context);
  keep_apart(write.transaction, vm.record.policy(), host, parts.context.fleet);
  const HoldId hold = parts.placement.hold(vm.name, host, vm.resources, Bytes{}, nullptr);
  write.afterwards = [&parts, hold](const store::Outcome& outcome) {
    after_creation(outcome, parts.context);
    parts.placement.release(hold);
  };
}

absl::StatusOr<Calls::Write> plan_restart(Parts& parts, const v1::RestartVmRequest& request, RestartInquiry& inquiry) {
  const Context& context = parts.context;
  const std::string& name = request.name();
  const Vm* vm = context.fleet.vm(name);
  if (!vm) return no_such_vm(name, context);
  if (absl::Status status = check_restartable(parts, *vm, request.elsewhere()); !status.ok()) return status;
  if (!is_unchanged(request.etag(), *vm, context)) return has_changed("VM", name);
  cluster::VmRecord record = vm->record;
  migration::withdraw_restart(record);
  record.set_restart_epoch(record.epoch());

  if (request.elsewhere()) parts.recovery_room.update();
  const absl::StatusOr<const Host*> destination = inquiry.find_host(*vm, request.elsewhere());
  if (!destination.ok()) return destination.status();
  if (const v1::Failure* defect = inquiry.defect(*vm)) {
    return refused("VM {} is left running, since it could not start again: {}; {}", name, defect->detail(),
                   defect->advice());
  }

  Calls::Write write{.transaction = {.conditions = {context.store.in_this_timeline()}},
                     .names = {name},
                     .vm_ids = {record.id()},
                     .ended = present_process_of(record)};
  if (request.elsewhere()) {
    record.set_restart_elsewhere(true);
    record.set_restart_host((*destination)->name);
    write.detail = "elsewhere";
    take_room(parts, *vm, **destination, write);
  }
  swap_in(write.transaction, vm->record, vm->revision, record);
  return write;
}

}  // namespace

void Api::restart_vm(const Caller& caller, v1::RestartVmRequest request, Reply<v1::Vm> reply) {
  const Vm* vm = parts_.context.fleet.vm(request.name());
  const bool inspects = !vm || hypervisor::is_real_guest(vm->record.spec());
  const auto inquiry = std::make_shared<RestartInquiry>(parts_.restart_inquiries.helpers(), request.name(), inspects);
  parts_.calls.change(
      {caller, "RestartVm", request}, std::move(reply),
      [this, request, inquiry] { return plan_restart(parts_, request, *inquiry); },
      [this](const auto&, const cluster::Receipt& receipt) {
        v1::Vm view = parts_.views.of_vm_in(receipt);
        if (receipt.has_ended()) *view.mutable_ended() = receipt.ended();
        return view;
      });
}

}  // namespace baton::control
