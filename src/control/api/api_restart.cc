// RestartVm. It only marks the epoch whose process is to end. The host ends that, and recovers the VM as after a crash.
#include "control/api/selection.h"
#include "control/parts.h"
#include "control/requests/etags.h"

namespace baton::control {
namespace {

absl::StatusOr<Calls::Write> plan_restart(const Parts& parts, const v1::RestartVmRequest& request) {
  const Context& context = parts.context;
  const std::string& name = request.name();
  const Vm* vm = context.fleet.vm(name);
  if (!vm) return no_such_vm(name, context);
  if (!vm->record.migration().empty())
    return refused("VM {} is migrating; wait for migration {} or cancel it", name, vm->record.migration());
  if (parts.views.state_of(*vm) != v1::Vm::RUNNING)
    return refused("VM {0} is not running; `baton vm show {0}` says what it waits for", name);
  if (request.elsewhere() && !parts.can_start_elsewhere(*vm))
    return refused("no other sound host has room for VM {}, so it is left running", name);
  if (request.etag() != etag_of(*vm, context)) return has_changed("VM", name);
  cluster::VmRecord record = vm->record;
  record.set_restart_epoch(record.epoch());
  record.set_restart_elsewhere(request.elsewhere());
  Calls::Write write{.names = {name}, .vm_ids = {record.id()}, .detail = request.elsewhere() ? "elsewhere" : ""};
  swap_in(write.transaction, vm->record, vm->revision, record);
  return write;
}

}  // namespace

void Api::restart_vm(const Caller& caller, v1::RestartVmRequest request, Reply<v1::Vm> reply) {
  parts_.calls.change(
      {caller, "RestartVm", request}, std::move(reply), [this, request] { return plan_restart(parts_, request); },
      [this](const auto& names, const cluster::Receipt& receipt) -> absl::StatusOr<v1::Vm> {
        const Vm* vm = vm_of(receipt, 0, parts_.context.fleet);
        if (!vm) return no_such_vm(names[0], parts_.context);
        return parts_.views.of(*vm);
      });
}

}  // namespace baton::control
