// The API's calls that stop and start a real guest. They only change its record's power, which its host then follows.
#include "control/api/selection.h"
#include "control/parts.h"
#include "control/requests/etags.h"
#include "hypervisor/backends.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

using Power = cluster::VmRecord::Power;

absl::StatusOr<Calls::Write> plan_power(const Context& context, const v1::PowerRequest& request, Power power) {
  const std::string& name = request.name();
  const Vm* vm = context.fleet.vm(name);
  if (!vm) return no_such_vm(name, context);
  cluster::VmRecord record = vm->record;
  if (!hypervisor::is_real_guest(record.spec()))
    return refused("VM {} is simulated, so it runs until it is deleted", name);
  if (record.deleting()) return refused("VM {} is being deleted", name);
  if (!context.is_current(record)) return refused("VM {} has not been found since the store was restored", name);
  // Since `vm recover`, its host has yet to say whether it is still stopped. A new epoch voids that report.
  if (record.first_epoch() == 0 && record.backed_up().stopped() && record.epoch_run() == 0) {
    record.set_power(cluster::VmRecord::OFF);
    record.set_epoch(record.epoch() + 1);
  }
  if (power == cluster::VmRecord::ON && !migration::is_powered_off(record)) {
    return refused("VM {} has not stopped; 'baton vm show {}' says what it is doing", name, name);
  }
  // A request to shut down does not take back a cut of the power.
  record.set_power(power == cluster::VmRecord::ON ? power : std::max(power, record.power()));
  record.clear_start_failures();
  // A drain that is restarting the guest now leaves it stopped.
  if (migration::is_asked_to_shut_down(record)) migration::withdraw_restart(record);
  // Its host does this as it reports the stop, but a fence or a restore may have come first.
  if (power == cluster::VmRecord::ON) record.set_first_epoch(record.epoch());
  const Calls::Subjects subject{"power of VM " + name};
  Calls::Write write{.names = {name}, .vm_ids = {record.id()}, .decides = {subject}};
  if (power != cluster::VmRecord::ON) write.ended = present_process_of(record);
  swap_in(write.transaction, vm->record, vm->revision, record);
  return unless_overtaken(std::move(write), subject, revision_seen(request.etag(), *vm, context), context.fleet);
}

void change_power(Parts& parts, const Caller& caller, const char* call, const v1::PowerRequest& request, Power power,
                  Reply<v1::Vm> reply) {
  parts.calls.change(
      {caller, call, request}, std::move(reply),
      [&parts, request, power] { return plan_power(parts.context, request, power); },
      [&parts](const auto&, const cluster::Receipt& receipt) {
        v1::Vm view = parts.views.of_vm_in(receipt);
        // Only a guest that has stopped can be switched on again.
        const Vm* vm = vm_of(receipt, 0, parts.context.fleet);
        const bool has_stopped =
            vm && (migration::is_powered_off(vm->record) || vm->record.power() == cluster::VmRecord::ON);
        if (receipt.has_ended() && has_stopped) *view.mutable_ended() = receipt.ended();
        return view;
      });
}

// A disk that has failed is logged, and holds up no stop: the other controllers keep it too, and so does the storage.
Reply<v1::Vm> once_kept(KeptStops& kept, Reply<v1::Vm> reply) {
  return [&kept, reply = std::move(reply)](const absl::StatusOr<v1::Vm>& result) {
    if (!result.ok()) return reply(result);
    kept.when_saved([reply, result](const std::string& /*error*/) { reply(result); });
  };
}

}  // namespace

void Api::stop_vm(const Caller& caller, v1::PowerRequest request, Reply<v1::Vm> reply) {
  const Power power = request.force() ? cluster::VmRecord::OFF : cluster::VmRecord::SHUT_DOWN;
  change_power(parts_, caller, "StopVm", request, power, once_kept(parts_.kept_stops, std::move(reply)));
}

void Api::start_vm(const Caller& caller, v1::PowerRequest request, Reply<v1::Vm> reply) {
  change_power(parts_, caller, "StartVm", request, cluster::VmRecord::ON, std::move(reply));
}

}  // namespace baton::control
