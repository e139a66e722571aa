// SetVmSpec. A stopped guest has no process, and its host reads the spec from the same record that tells it to start.
#include <fmt/ranges.h>

#include "control/api/mac_addresses.h"
#include "control/api/policies.h"
#include "control/api/selection.h"
#include "control/guests/new_guests.h"
#include "control/parts.h"
#include "control/placement/booking.h"
#include "control/requests/checks.h"
#include "control/requests/etags.h"
#include "control/requests/validation.h"
#include "hypervisor/backends.h"
#include "migration/ownership/record.h"
#include "qemu/settings/changes.h"
#include "qemu/settings/settings.h"

namespace baton::control {
namespace {

absl::Status check_stopped(const cluster::VmRecord& record, const Context& context) {
  const std::string& name = record.name();
  if (!hypervisor::is_real_guest(record.spec()))
    return refused("VM {} is simulated, so only its policy can change", name);
  if (record.deleting()) return refused("VM {} is being deleted", name);
  if (!context.is_current(record)) return refused("VM {} has not been found since the store was restored", name);
  if (!migration::is_powered_off(record)) return refused("VM {0} has not stopped; run 'baton vm stop {0}' first", name);
  if (!record.migration().empty() || hosts_named(record).size() > 1)
    return refused("VM {} is on its way to another host; repeat this once it is there", name);
  return absl::OkStatus();
}

v1::VmSpec changed(v1::VmSpec spec, const v1::SetVmSpecRequest& request) {
  // What the guest has had by default must outlast a new default. Its machine type is marked afresh.
  v1::QemuSettings& settings = *spec.mutable_qemu();
  settings.set_cpu_model(qemu::cpu_model_of(settings));
  settings.set_machine_type(qemu::machine_type_of(settings));
  return qemu::with_changes(std::move(spec), request.spec(), {request.fields().begin(), request.fields().end()});
}

// What it needs beyond what it has.
Resources growth(const Resources& before, const Resources& after) {
  Resources more = after - before;
  for (int64_t* amount : {&more.devices, &more.memory_bytes}) *amount = std::max<int64_t>(*amount, 0);
  std::erase_if(more.of_model, [](const auto& model) { return model.second <= 0; });
  return more;
}

// As for a new VM.
absl::Status take_room(Parts& parts, const Host& host, const Need& more, Calls::Write& write) {
  parts.recovery_room.update();
  const absl::StatusOr<const Host*> usable =
      usable_host(host.name, {.need = more}, parts.context.fleet, parts.placement);
  if (!usable.ok()) return usable.status();
  const uint32_t reserve = parts.power.table.policy().reserve_percent();
  if (reserve > 0 && parts.spare_room.percent_without({}, more.resources) < reserve)
    return absl::ResourceExhaustedError(fmt::format("{}% of the fleet is kept free for restarts", reserve));
  book(write.transaction, host, parts.context);
  if (reserve > 0) parts.spare_room.book_for_vm(write.transaction);
  write.afterwards = [&parts, hold = parts.placement.set_aside(host, more.resources)](const store::Outcome& outcome) {
    after_creation(outcome, parts.context);
    parts.placement.release(hold);
  };
  return absl::OkStatus();
}

absl::Status check_host(Parts& parts, const Vm& vm, const v1::VmSpec& spec, Calls::Write& write) {
  Need need = Need::to_boot(spec);
  need.resources = growth(vm.resources, need.resources);
  absl::Status status;
  if (!need.requirements.met_by(Offer::of(*vm.owner))) {
    status = refusal_of(parts.placement.explain(*vm.owner, need));
  } else if (need.resources != Resources{}) {
    status = take_room(parts, *vm.owner, need, write);
  }
  if (status.ok()) return status;
  return {status.code(),
          fmt::format("{}. 'baton migrate {}' moves it while it is stopped", std::string(status.message()), vm.name)};
}

absl::StatusOr<Calls::Write> plan_spec(Parts& parts, const v1::SetVmSpecRequest& request) {
  const Context& context = parts.context;
  const Vm* vm = context.fleet.vm(request.name());
  if (!vm) return no_such_vm(request.name(), context);
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), *vm, context);
  absl::Status status = seen.status();
  status.Update(check_stopped(vm->record, context));
  // One of 0.3.0 counts on a VM's spec never changing.
  status.Update(require_of_controllers(parts, &cluster::MemberRecord::has_last_resorts, "a change of spec"));
  if (!status.ok()) return status;

  cluster::VmRecord record = vm->record;
  v1::VmSpec& spec = *record.mutable_spec() = changed(record.spec(), request);
  if (status = validate(spec, context.options); !status.ok()) return status;
  complete_guest(spec, *vm->owner, context.fleet);

  const Calls::Subjects subjects{"spec of " + vm->name, {request.fields().begin(), request.fields().end()}};
  Calls::Write write{
      .names = {vm->name},
      .vm_ids = {record.id()},
      .detail = fmt::format("{}", fmt::join(Names(request.fields().begin(), request.fields().end()), " ")),
      .decides = {subjects}};
  if (status = yield_to_later_calls(write, subjects, seen, context.fleet); !status.ok()) return status;
  if (status = reserve_mac_addresses(write.transaction, record, context.fleet); !status.ok()) return status;
  swap_in(write.transaction, vm->record, vm->revision, record);
  // This comes last, since it holds room until the write has an outcome.
  if (status = check_host(parts, *vm, spec, write); !status.ok()) return status;
  return write;
}

}  // namespace

void Api::set_vm_spec(const Caller& caller, v1::SetVmSpecRequest request, Reply<v1::Vm> reply) {
  Checks checks;
  checks.that(!request.fields().empty(), "there is nothing to change; name the spec's fields in `fields`");
  for (const std::string& field : request.fields()) {
    checks.that(qemu::is_changeable(field),
                fmt::format("a spec has no field named '{}' that can change", is_valid_name(field) ? field : "?"));
  }
  if (!checks.status().ok()) return reply(checks.status());
  parts_.calls.change(
      {caller, "SetVmSpec", request}, std::move(reply), [this, request] { return plan_spec(parts_, request); },
      [this](const auto&, const cluster::Receipt& receipt) { return parts_.views.of_vm_in(receipt); });
}

}  // namespace baton::control
