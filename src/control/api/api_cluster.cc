// The API's calls on the cluster as a whole, and those by which an operator settles what a restore has left open.
#include <fmt/ranges.h>

#include <ranges>

#include "control/api/mac_addresses.h"
#include "control/api/policies.h"
#include "control/migrations/recovery.h"
#include "control/parts.h"
#include "control/renaming/renaming.h"
#include "control/requests/etags.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"
#include "hypervisor/backends.h"
#include "migration/ownership/generations.h"

namespace baton::control {
namespace {

// They are one write.
constexpr int kMostRecoveries = 25;

absl::StatusOr<const cluster::Copy*> unrecorded_copy(const Context& context, const v1::UnrecordedVmRequest& request) {
  absl::Status status = validate_name("VM", request.name());
  status.Update(validate_name("host", request.host()));
  if (!status.ok()) return status;
  const auto copies = unrecorded_copies_of(request.name(), context);
  const auto* copy = find(copies, request.host());
  if (!copy)
    return absl::NotFoundError("that host has no unrecorded VM of that name; see `baton vm list --state unrecorded`");
  if ((*copy)->silent()) return refused("that process does not answer; if it is stopped, continue or kill it");
  return *copy;
}

// Absent unless the copy is unrecorded only because its host has been renamed.
std::optional<cluster::VmRecord> record_after_rename(const Parts& parts, const std::string& name,
                                                     const cluster::Copy& copy) {
  const Fleet& fleet = parts.context.fleet;
  const Host* host = fleet.host(name);
  const Vm* vm = fleet.vm(copy.vm());
  if (!vm) return std::nullopt;
  for (const Host* former : {fleet.host(vm->record.owner()), fleet.host(vm->record.attempt().destination())}) {
    if (!former || parts.power.table.machines().later_name_of(*former) != host) continue;
    if (cluster::VmRecord record = vm->record; follow_rename(record, *former, *host, copy, parts.context))
      return record;
  }
  return std::nullopt;
}

absl::Status check_adoptable(const Parts& parts, const std::string& host, const cluster::Copy& copy) {
  const Context& context = parts.context;
  if (!context.options.cluster.is(copy.cluster_id())) {
    return refused("that copy belongs to cluster '{}', and cannot join this one", copy.cluster_id());
  }
  if (copy.end()) return refused("that copy is being ended");
  if (record_after_rename(parts, host, copy)) return absl::OkStatus();
  if (copy.given_up()) {
    if (const std::string other = holder_of_newer_copy(host, copy, context); !other.empty()) {
      return refused("that copy gave the VM up, and host {} may hold a newer one; see to that one first", other);
    }
    if (absl::Status status = check_all_reported(/*for_a_name=*/false, context, host); !status.ok()) return status;
  }
  const Vm* vm = context.fleet.vm(copy.vm());
  if (!vm) return absl::OkStatus();
  if (vm->record.id() != copy.vm_id()) {
    return refused("there is another VM named {}; to keep this copy instead, delete that VM first", vm->name);
  }
  // A rollback could bring the first choice back, and a host that never heard of the second would resume its copy too.
  const cluster::Copy* chosen = chosen_copy(vm->record, context);
  if (chosen && copy.given_up() && vm->owner->name != host && !vm->owner->up() &&
      still_counts(vm->owner->name, *chosen, context)) {
    return refused("the copy on host {} has been adopted; bring that host back, or if it is powered off, fence it",
                   vm->owner->name);
  }
  if (!context.is_current(vm->record)) return absl::OkStatus();
  // The list is then out of date, and a journal that began from it again would lack the writes confirmed since.
  if (vm->owner->name == host && migration::describes(vm->record, host, copy) && copy.epoch() <= vm->record.epoch()) {
    return refused("that copy has been adopted already");
  }
  // The recorded owner cannot run the VM, since this copy holds its claim.
  const cluster::ClaimObstacle* obstacle = parts.reports.claim_obstacle(*vm);
  if (obstacle && obstacle->claimed_by().host() == host && !vm->record.has_attempt()) return absl::OkStatus();
  if (vm->owner->name != host && copy.given_up()) {
    if (vm->owner->up() && !is_superseded(host, copy, context))
      return refused("host {} seems to be {} renamed; repeat this once the old name is unreachable", host,
                     vm->owner->name);
    return refused("that copy gave the VM up, which is now on host {}; `baton vm end` it", vm->owner->name);
  }
  const bool owner_waits = !vm->record.has_attempt() && !wait_to_start_adopted(vm->record, context).empty();
  if (vm->owner->name != host && vm->owner->up() && !owner_waits) {
    return refused(
        "{0} is recorded on host {1}, which is up. If that has just gone, repeat this once it is unreachable. If it "
        "runs another copy, either end this one, or delete {0} and then adopt this one",
        vm->name, vm->owner->name);
  }
  // An attempt to move some other copy must not stand in the way, since a host that claimed the record can arm one.
  if (vm->record.has_attempt() && migration::describes(vm->record, host, copy)) {
    return refused("a migration of {} has yet to settle; see `baton migration explain {}`", vm->name, vm->name);
  }
  return absl::OkStatus();
}

// The record then follows the copy as after a restore, once its host has confirmed that it still holds it.
absl::StatusOr<Calls::Write> plan_adopt(Parts& parts, const v1::UnrecordedVmRequest& request) {
  Context& context = parts.context;
  const absl::StatusOr<const cluster::Copy*> copy = unrecorded_copy(context, request);
  if (!copy.ok()) return copy.status();
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), request.host(), **copy, context);
  if (!seen.ok()) return seen.status();
  if (absl::Status status = check_adoptable(parts, request.host(), **copy); !status.ok()) return status;
  const Vm* vm = context.fleet.vm(request.name());
  const cluster::VmRecord& before = vm ? vm->record : cluster::VmRecord::default_instance();
  const std::optional<cluster::VmRecord> renamed = record_after_rename(parts, request.host(), **copy);
  cluster::VmRecord record = renamed.value_or(before);
  record.set_name(request.name());
  record.set_id((*copy)->vm_id());
  record.set_adoption(context.new_id());
  if (!vm) *record.mutable_spec() = (*copy)->spec();
  if (!vm && (*copy)->policy().ByteSizeLong() > 0 && validate((*copy)->policy()).ok()) {
    *record.mutable_policy() = (*copy)->policy();
    record.mutable_policy()->DiscardUnknownFields();
  }
  if (before.owner() != request.host()) context.renew_notice(record);
  if (!renamed) migration::choose_copy(record, context.store.position(), request.host());
  Calls::Write write{.names = {request.name()}, .vm_ids = {record.id()}, .about = {request.host()}};
  const Host& host = *context.fleet.host(request.host());
  write.transaction.conditions.push_back({.key = keys::kUnrecorded + host.name, .revision = host.unrecorded_revision});
  swap_in(write.transaction, before, vm ? vm->revision : 0, record);
  return unless_overtaken(std::move(write), existence_of(request.name()), seen, context.fleet);
}

// A copy stays listed until its host has heard.
bool is_adopted(const cluster::Copy& copy, const std::string& host, const cluster::VmRecord& record,
                const Context& context) {
  if (record.owner() != host || record.id() != copy.vm_id() || record.deleting()) return false;
  if (context.is_current(record)) return migration::describes(record, host, copy) && copy.epoch() == record.epoch();
  return record.chosen_host() == host &&
         (chosen_copy(record, context) || migration::may_adopt(record, context.store.position(), host, copy));
}

// The host's controller passes the order on with each heartbeat, until the copy has left the list.
absl::StatusOr<Calls::Write> plan_end(Context& context, const v1::UnrecordedVmRequest& request) {
  const absl::StatusOr<const cluster::Copy*> copy = unrecorded_copy(context, request);
  if (!copy.ok()) return copy.status();
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), request.host(), **copy, context);
  if (!seen.ok()) return seen.status();
  const Vm* vm = context.fleet.vm(request.name());
  if (vm && !(*copy)->end() && is_adopted(**copy, request.host(), vm->record, context)) {
    return refused("that copy has been adopted; to end it, `baton vm delete {}`", vm->name);
  }
  const Host& host = *context.fleet.host(request.host());
  cluster::UnrecordedCopies record = host.unrecorded;
  std::ranges::find(*record.mutable_copies(), request.name(), &cluster::Copy::vm)->set_end(true);
  if (!(*copy)->end()) add_order_to_end(record, **copy);
  Calls::Write write{.names = {request.name()}, .about = {host.name}, .decides = {existence_of(request.name())}};
  if (vm) {
    // This chooses the recorded copy, so a deletion from before must not end that too.
    cluster::VmRecord chosen = vm->record;
    chosen.set_adoption(context.new_id());
    swap_in(write.transaction, vm->record, vm->revision, chosen);
  } else {
    write.transaction.conditions.push_back({.key = keys::kVm + request.name()});
  }
  swap_in(write.transaction, keys::kUnrecorded + host.name, host.unrecorded_revision, record);
  return unless_overtaken(std::move(write), existence_of(request.name()), seen, context.fleet);
}

// A VM that ends during a rename leaves no copy to adopt. Null unless its owner has such a new name.
const Host* new_name_of_owner(const Parts& parts, const Vm& vm) {
  if (vm.owner->up() || !vm.owner->in_service() || !parts.context.is_current(vm.record)) return nullptr;
  const Host* host = parts.power.table.machines().later_name_of(*vm.owner);
  return host && host->up() && !host->vms.contains(&vm) ? host : nullptr;
}

// Baton cannot check an operator's word, but it refuses one that it knows of a reason to doubt.
absl::Status check_recoverable(const Parts& parts, const Vm& vm, bool earlier_journal) {
  const cluster::VmRecord& record = vm.record;
  if (absl::Status status = check_unlisted(vm.name, absl::StatusCode::kFailedPrecondition, parts.context); !status.ok())
    return status;
  const bool current = parts.context.is_current(record);
  if (!current && parts.views.state_of(vm) != v1::Vm::MISSING) {
    return refused("{} may be running: {}", vm.name, parts.views.of(vm).waiting_for());
  }
  if (!current) {
    absl::Status status = check_all_reported(/*for_a_name=*/false, parts.context);
    if (!status.ok()) return status;
  }
  // Since the backup, its address may have been given to another VM.
  if (const std::string clash = current ? "" : clash_of_addresses(record, parts.context.fleet); !clash.empty())
    return refused("{0} cannot be recovered, since {1}; give that VM another, or delete {0}", vm.name, clash);
  if (!earlier_journal) {
    if (new_name_of_owner(parts, vm)) return absl::OkStatus();
    return current && !parts.context.holds_start(vm) ? refused("{} is not waiting to be recovered", vm.name)
                                                     : absl::OkStatus();
  }
  if (hypervisor::is_real_guest(record.spec()))
    return refused("{} is a real guest, which has no journal to go back to; its data is on its disks", vm.name);
  if (record.earlier_journals().empty()) return refused("no journal of {} has been set aside", vm.name);
  // One that is queued has done nothing yet, and may be waiting for this very recovery.
  const Migration* migration = parts.context.fleet.migration(record.migration());
  const bool is_queued = migration && migration->stored().state() == v1::Migration::QUEUED && !record.has_attempt();
  return record.migration().empty() || is_queued ? absl::OkStatus()
                                                 : refused("{} is migrating; wait for that, or cancel it", vm.name);
}

absl::StatusOr<Calls::Write> plan_recover(Parts& parts, const v1::RecoverVmsRequest& request) {
  Calls::Write write{.detail = request.earlier_journal() ? "from an earlier journal" : ""};
  for (const std::string& name : Names{request.names().begin(), request.names().end()}) {
    const Vm* vm = parts.context.fleet.vm(name);
    if (!vm) return no_such_vm(name, parts.context);
    if (absl::Status status = check_recoverable(parts, *vm, request.earlier_journal()); !status.ok()) return status;
    if (std::ranges::count(request.etags(), etag_of(*vm, parts.context)) == 0) return has_changed("VM", name);
    cluster::VmRecord record = vm->record;
    const cluster::StorePosition& present = parts.context.store.position();
    if (!parts.context.is_current(record)) {
      const bool has_host = vm->owner->up() || parts.placement.choose(wish_to_recover(record, parts.context)).host;
      parts.kept_stops.add_to(record);
      migration::recover_from_backup(record, present, parts.context.new_id(), has_host);
    }
    if (const Host* host = new_name_of_owner(parts, *vm)) rename_owner(record, *host);
    record.set_timeline(present.timeline());
    record.clear_newly_placed();
    record.set_adoption(parts.context.new_id());
    if (request.earlier_journal()) migration::return_to_earlier_journal(record);
    swap_in(write.transaction, vm->record, vm->revision, record);
    write.names.push_back(name);
    write.vm_ids.push_back(record.id());
  }
  return write;
}

v1::Vm bare_view(const v1::UnrecordedVmRequest& request, v1::Vm::State state) {
  v1::Vm view;
  view.set_name(request.name());
  view.set_host(request.host());
  view.set_state(state);
  return view;
}

}  // namespace

v1::Cluster Parts::cluster_view() const {
  const uint64_t generation = context.store.position().generation();
  v1::Cluster view;
  view.set_id(context.options.cluster.value);
  *view.mutable_now() = instant_now(context);
  view.set_state(context.store.state());
  view.set_advice(context.store.advice());
  if (view.state() != v1::Cluster::READY) return view;
  view.set_etag(etag_of_cluster(context));
  if (context.store.record().restored_at() != 0) view.set_restore(generation);
  view.set_hosts_awaited(quorum.awaited());
  view.set_vms_not_found(context.fleet.vms().size() - context.fleet.vms_of(generation));
  view.set_missing_vms(context.fleet.vms_missing_in(generation));
  for (const auto& [name, hosts] : context.fleet.hosts_by_unrecorded_vm().groups()) {
    view.set_unrecorded_vms(view.unrecorded_vms() + (unrecorded_copies_of(name, context).empty() ? 0 : 1));
  }
  if (view.vms_not_found() > 0) view.set_state(v1::Cluster::RESTORING);
  // The most pressing advice comes last.
  if (std::string clash = membership.describe_shared_address(); !clash.empty()) view.set_advice(std::move(clash));
  view.set_vms_down(down_vms.all().size());
  if (view.vms_down() > 0) view.set_advice("some VMs are down, or not known to run; see `baton vm list --down`");
  if (view.hosts_awaited() > 0)
    view.set_advice(
        fmt::format("VMs that are down or migrating wait for a majority of these hosts: {}; see \"Hosts are awaited\" "
                    "in the runbook",
                    quorum.describe_voters()));
  if (view.missing_vms() > 0) view.set_advice("some VMs wait for an operator; see `baton vm list --state missing`");
  return view;
}

// It needs no receipt: it can take effect only once, and repeating it gives the same answer. The cluster's record has
// its entry for the audit trail.
void Api::create_cluster(const Caller& caller, v1::ChangeRequest request, Reply<v1::Cluster> reply) {
  if (absl::Status status = validate_name("cluster", request.name()); !status.ok()) return reply(status);
  Context& context = parts_.context;
  if (!context.options.cluster.is(request.name())) {
    return reply(refused("this controller was started for cluster '{}'; give that id, or correct its --cluster-id",
                         context.options.cluster.value));
  }
  v1::AuditEntry call;
  call.set_at(context.wall_ms());
  call.set_caller(caller.value);
  call.set_call("CreateCluster");
  call.set_subject(request.name());
  context.store.create(call, [this, &context, reply = std::move(reply)](bool answered) {
    if (!answered) return reply(absl::UnavailableError("this controller cannot reach the store; repeat the call"));
    if (context.store.state() != v1::Cluster::READY) return reply(refused("{}", context.store.advice()));
    reply(parts_.cluster_view());
  });
}

void Api::get_cluster(v1::GetRequest request, Reply<v1::Cluster> reply) {
  if (parts_.context.store.state() != v1::Cluster::READY) return reply(parts_.cluster_view());
  parts_.calls.read(request, std::move(reply), [this, request]() -> absl::StatusOr<v1::Cluster> {
    const absl::StatusOr<Duration> waited = waited_for(request, parts_.context);
    if (!waited.ok()) return waited.status();
    v1::Cluster view = parts_.cluster_view();
    if (!view.etag().empty()) view.set_etag(etag_of_cluster(parts_.context, *waited));
    return view;
  });
}

void Api::adopt_vm(const Caller& caller, v1::UnrecordedVmRequest request, Reply<v1::Vm> reply) {
  parts_.calls.change(
      {caller, "AdoptVm", request}, std::move(reply), [this, request] { return plan_adopt(parts_, request); },
      [this](const auto&, const cluster::Receipt& receipt) { return parts_.views.of_vm_in(receipt); });
}

void Api::end_unrecorded_vm(const Caller& caller, v1::UnrecordedVmRequest request, Reply<v1::Vm> reply) {
  parts_.calls.change(
      {caller, "EndUnrecordedVm", request}, std::move(reply),
      [this, request] { return plan_end(parts_.context, request); },
      [request](const auto&) { return bare_view(request, v1::Vm::DELETING); });
}

void Api::recover_vms(const Caller& caller, v1::RecoverVmsRequest request, Reply<v1::ListVmsResponse> reply) {
  if (request.names().empty() || request.names_size() > kMostRecoveries) {
    return reply(absl::InvalidArgumentError(fmt::format("name from 1 to {} VMs in one call", kMostRecoveries)));
  }
  parts_.calls.change(
      {caller, "RecoverVms", request}, std::move(reply), [this, request] { return plan_recover(parts_, request); },
      [this](const auto& names, const cluster::Receipt& receipt) {
        v1::ListVmsResponse response;
        for (int index = 0; index < names.size(); ++index) {
          if (const Vm* vm = vm_of(receipt, index, parts_.context.fleet)) *response.add_vms() = parts_.views.of(*vm);
        }
        return response;
      });
}

}  // namespace baton::control
